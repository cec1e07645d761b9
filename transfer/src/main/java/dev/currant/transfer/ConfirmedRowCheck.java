package dev.currant.transfer;

import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.transfer.ClusterReader.KeyState;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the cluster still has the rows that a checkpoint confirms. A shard that was erased
 * has lost all of its earlier rows, so the first row of each slot is enough. Not thread-safe.
 */
final class ConfirmedRowCheck {
  private final ClusterReader reader;
  private final NavigableMap<Integer, Long> versionBounds;
  private final List<Row> unreadRows = new ArrayList<>();
  private long unreadBytes;
  private final BitSet sampledSlots = new BitSet();

  /** The slots whose sampled row, or a write from before the checkpoint, is still there. */
  private final BitSet intactSlots = new BitSet();

  /** The sampled keys that are missing and have a purge bound. */
  private final NavigableMap<Integer, byte[]> purgedKeysBySlot = new TreeMap<>();

  ConfirmedRowCheck(ClusterReader reader, NavigableMap<Integer, Long> versionBounds) {
    this.reader = reader;
    this.versionBounds = versionBounds;
  }

  void addRow(Row row) throws IOException, InterruptedException {
    int slot = Slots.computeSlot(row.key());
    if (!sampledSlots.get(slot)) {
      sampledSlots.set(slot);
      unreadRows.add(row);
      unreadBytes += row.getSizeBytes();
      if (unreadBytes >= RowReader.MAX_BATCH_BYTES) {
        readRows();
      }
    }
  }

  /**
   * Returns a missing key of a shard that has either purged or lost all of its sampled rows, or
   * null. Throws {@link IllegalStateException} if a shard has certainly lost a row.
   */
  byte @Nullable [] finishCheck() throws IOException, InterruptedException {
    readRows();
    if (purgedKeysBySlot.isEmpty()) {
      return null;
    }
    // A purged key may have been deleted by a client, if its shard has kept another row.
    int endSlot = Slots.SLOT_COUNT;
    for (int firstSlot : reader.fetchVersionBounds().descendingKeySet()) {
      var purged = purgedKeysBySlot.subMap(firstSlot, true, endSlot, false).firstEntry();
      if (purged != null && intactSlots.get(firstSlot, endSlot).isEmpty()) {
        return purged.getValue();
      }
      endSlot = firstSlot;
    }
    return null;
  }

  private void readRows() throws IOException, InterruptedException {
    List<KeyState> states = reader.readKeysByQuorum(unreadRows);
    for (int index = 0; index < states.size(); index++) {
      byte[] key = unreadRows.get(index).key();
      int slot = Slots.computeSlot(key);
      KeyState state = states.get(index);
      if (Versions.isPurgeBound(state.version())) {
        purgedKeysBySlot.put(slot, key);
      } else if (!Versions.isWritten(state.version())) {
        throw new IllegalStateException(
            "the checkpoint confirms the key %s, but the cluster has no write of it: the cluster or a shard was erased since. Pass --restart, which starts at the first row and overwrites later writes"
                .formatted(Cells.quoteBytes(key)));
      } else if (state.equalsRow()
          || Versions.getStamp(state.version()) <= versionBounds.floorEntry(slot).getValue()) {
        intactSlots.set(slot);
      }
    }
    unreadRows.clear();
    unreadBytes = 0;
  }
}
