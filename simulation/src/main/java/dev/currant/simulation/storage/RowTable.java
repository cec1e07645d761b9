package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Versions;
import org.jspecify.annotations.Nullable;

/** The highest version of each key. */
public final class RowTable {
  private final @Nullable Entry[] rows;

  RowTable(int keyCount) {
    this.rows = new Entry[keyCount];
  }

  RowTable(RowTable original) {
    this.rows = original.rows.clone();
  }

  /** Stores {@code entry} and returns true, unless its key has the same or a higher version. */
  boolean mergeRow(Entry entry) {
    int keyIndex = KeySpace.decodeKeyIndex(entry.getKey());
    if (getVersion(keyIndex) >= entry.getVersion()) {
      return false;
    }
    rows[keyIndex] = entry;
    return true;
  }

  public @Nullable Entry getRow(int keyIndex) {
    return rows[keyIndex];
  }

  public long getVersion(int keyIndex) {
    Entry row = rows[keyIndex];
    return row == null ? Versions.NEVER_WRITTEN : row.getVersion();
  }

  public int getKeyCount() {
    return rows.length;
  }
}
