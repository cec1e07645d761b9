package dev.currant.core.peer;

import dev.currant.core.spi.Row;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    Row row = findCachedRow(key);
    return row != null && row.version >= version;
  }

  /** Returns the visible row, which is valid until the next lookup, or null if it is not cached. */
  public @Nullable Row findCachedRow(byte[] key) {
    return local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)
        ? cachedRow
        : null;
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
    if (findCachedRow(key) != null) {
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
