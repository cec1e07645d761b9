package dev.currant.core.gate;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.spi.Row;
import java.util.function.Consumer;

/** Looks up visible rows for the replica thread without waiting for the disk. */
final class RowLookup {
  private final LocalReplica local;
  private final Row cachedRow = new Row();

  RowLookup(LocalReplica local) {
    this.local = local;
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
            row -> {
              if (row != null) {
                local.executeUnlessStopped(() -> consumer.accept(row));
              }
            });
  }
}
