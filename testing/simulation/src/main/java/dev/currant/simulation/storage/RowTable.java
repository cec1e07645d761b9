package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.KeyDeadline;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The highest version of each key. */
public final class RowTable {
  private final @Nullable Entry[] rows;

  /** Includes every key whose row has a deadline. */
  private final BitSet expiringKeyIndexes = new BitSet();

  RowTable(int keyCount) {
    this.rows = new Entry[keyCount];
  }

  RowTable(RowTable original) {
    this.rows = original.rows.clone();
    expiringKeyIndexes.or(original.expiringKeyIndexes);
  }

  /** Stores {@code entry} and returns true, unless its key has the same or a higher version. */
  boolean mergeRow(Entry entry) {
    int keyIndex = KeySpace.decodeKeyIndex(entry.getKey());
    if (getVersion(keyIndex) >= entry.getVersion()) {
      return false;
    }
    rows[keyIndex] = entry;
    expiringKeyIndexes.set(keyIndex, entry.getAttributes().hasDeadline());
    return true;
  }

  public @Nullable Entry getRow(int keyIndex) {
    return rows[keyIndex];
  }

  public long getVersion(int keyIndex) {
    Entry row = rows[keyIndex];
    return row == null ? Versions.NEVER_WRITTEN : row.getVersion();
  }

  /** Removes the tombstones up to {@code bound} for which {@code selector} returns true. */
  void removeTombstones(long bound, BooleanSupplier selector) {
    for (int keyIndex = 0; keyIndex < rows.length; keyIndex++) {
      if (isTombstoneBetween(rows[keyIndex], 0, bound) && selector.getAsBoolean()) {
        rows[keyIndex] = null;
      }
    }
  }

  public long findOldestTombstoneAbove(long version) {
    return Arrays.stream(rows)
        .filter(row -> isTombstoneBetween(row, version, Long.MAX_VALUE))
        .mapToLong(Entry::getVersion)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean isTombstoneBetween(
      @Nullable Entry row, long lowVersion, long highVersion) {
    return row != null
        && row.isPurgeable()
        && row.getVersion() > lowVersion
        && row.getVersion() <= highVersion;
  }

  public List<KeyDeadline> listDeadlines() {
    return expiringKeyIndexes.stream()
        .mapToObj(this::getRow)
        .filter(row -> row != null && row.getAttributes().hasDeadline())
        .map(row -> new KeyDeadline(row.getAttributes().deadlineMillis(), row.getKey()))
        .sorted()
        .toList();
  }

  public List<Entry> listRows(BitSet slots) {
    List<Entry> selectedRows = new ArrayList<>();
    for (Entry row : rows) {
      if (row != null && row.hasRowIn(slots)) {
        selectedRows.add(row);
      }
    }
    return selectedRows;
  }

  void deleteRows(BitSet slots) {
    if (!slots.isEmpty()) {
      listRows(slots).forEach(row -> rows[KeySpace.decodeKeyIndex(row.getKey())] = null);
    }
  }

  public int getKeyCount() {
    return rows.length;
  }
}
