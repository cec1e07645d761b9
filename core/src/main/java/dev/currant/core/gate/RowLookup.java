package dev.currant.core.gate;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.spi.Row;
import dev.currant.core.wire.PacketWriter;
import java.util.function.Consumer;

/** Looks up visible rows for the replica thread without waiting for the disk. */
final class RowLookup {
  private final LocalReplica local;
  private final Row cachedRow = createRow();

  RowLookup(LocalReplica local) {
    this.local = local;
  }

  /** No value that exceeds a packet is sent in a quorum reply. */
  private static Row createRow() {
    Row row = new Row();
    row.maxValueBytes = PacketWriter.MAX_SECTION_BYTES;
    return row;
  }

  /** Returns whether the visible row is cached, and has at least {@code version}. */
  boolean hasCachedVersionFrom(byte[] key, long version) {
    return local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)
        && cachedRow.version >= version;
  }

  /**
   * Passes the row to {@code consumer} on the replica thread, at once or later, or never if the
   * store refuses the load. The consumer must not keep the row.
   */
  void lookUpRow(byte[] key, Consumer<Row> consumer) {
    if (local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)) {
      consumer.accept(cachedRow);
      return;
    }
    local
        .environment
        .rowStore()
        .loadRow(
            key,
            createRow(),
            row -> {
              if (row != null) {
                local.executeUnlessStopped(() -> consumer.accept(row));
              }
            });
  }
}
