package dev.currant.core.peer;

import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up visible rows for the replica thread without waiting for the disk. */
public final class RowLookup {
  /** Keeps the lookups of quorum reads out of the queue that writes and updates wait in. */
  private static final long QUORUM_READ_CLIENT_ID = -1;

  private static final long QUORUM_READ_TIMEOUT_NANOS = 500 * Times.MILLISECOND;

  private final LocalReplica local;
  private final Row cachedRow;
  private final boolean isForQuorumReads;

  /** See {@link Row#maxValueBytes}. */
  public RowLookup(LocalReplica local, int maxValueBytes) {
    this(local, maxValueBytes, /* isForQuorumReads= */ false);
  }

  private RowLookup(LocalReplica local, int maxValueBytes, boolean isForQuorumReads) {
    this.local = local;
    this.isForQuorumReads = isForQuorumReads;
    this.cachedRow = createRow(maxValueBytes);
  }

  /** A quorum read repeats its lookups while it has a reader, so those expire in the disk queue. */
  public static RowLookup createForQuorumReads(LocalReplica local, int maxValueBytes) {
    return new RowLookup(local, maxValueBytes, /* isForQuorumReads= */ true);
  }

  private Row createRow(int maxValueBytes) {
    Row row = new Row();
    row.maxValueBytes = maxValueBytes;
    row.clientId = isForQuorumReads ? QUORUM_READ_CLIENT_ID : 0;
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
            isForQuorumReads ? QUORUM_READ_TIMEOUT_NANOS : Long.MAX_VALUE,
            row ->
                local.executeUnlessStopped(row == null ? onRefusal : () -> consumer.accept(row)));
  }
}
