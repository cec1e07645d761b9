package dev.currant.core.peer;

import dev.currant.core.spi.Row;
import java.util.function.Consumer;

/** Looks up visible rows for the replica thread without waiting for the disk. */
public final class RowLookup {
  private final LocalReplica local;
  private final Row cachedRow;

  /** See {@link Row#maxValueBytes}. */
  public RowLookup(LocalReplica local, int maxValueBytes) {
    this.local = local;
    this.cachedRow = createRow(maxValueBytes);
  }

  private static Row createRow(int maxValueBytes) {
    Row row = new Row();
    row.maxValueBytes = maxValueBytes;
    return row;
  }

  /** Returns whether the visible row is cached, and has at least {@code version}. */
  public boolean hasCachedVersionFrom(byte[] key, long version) {
    return local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)
        && cachedRow.version >= version;
  }

  /** As the other overload, for a caller with a timeout. */
  public void lookUpRow(byte[] key, Consumer<Row> consumer) {
    lookUpRow(key, consumer, () -> {});
  }

  /**
   * Passes the row to {@code consumer} on the replica thread, at once or later, or runs {@code
   * onRefusal} there if the store refuses the load. The consumer must not keep the row.
   */
  public void lookUpRow(byte[] key, Consumer<Row> consumer, Runnable onRefusal) {
    if (local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)) {
      consumer.accept(cachedRow);
      return;
    }
    local
        .environment
        .rowStore()
        .loadRow(
            key,
            createRow(cachedRow.maxValueBytes),
            row ->
                local.executeUnlessStopped(row == null ? onRefusal : () -> consumer.accept(row)));
  }
}
