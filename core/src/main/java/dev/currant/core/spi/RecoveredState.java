package dev.currant.core.spi;

import java.util.List;

/**
 * What a replica finds on its disk at start. Every committed entry of the log is already visible in
 * the {@link RowStore}.
 *
 * @param clock the {@code clock} of the last durable batch, or 0
 * @param visibleThrough the {@code visibleThrough} of the last durable batch, or 0
 * @param diskComplete true only with proof that the disk is neither old, empty nor damaged, and
 *     that its last batch had {@code diskComplete} set
 * @param pendingEntries entries logged as pending at or after the last batch's {@code
 *     oldestPendingClock} and not logged as committed afterwards; the replica logs them again in
 *     its first batch
 * @param purgeState merged from all durable batches and {@link RowStore#discardDisk}
 * @param hasShardData whether the disk has created its shard, or has ever caught up from one with
 *     the shard's data. It may be old or damaged.
 * @param isolationClock if not 0, the disk is complete and holds exactly the rows that the replica
 *     can have returned, all of which this session clock covers
 */
public record RecoveredState(
    long clock,
    long visibleThrough,
    boolean diskComplete,
    List<Entry> pendingEntries,
    PurgeState purgeState,
    boolean hasShardData,
    long isolationClock) {

  /** Describes a disk without damage. */
  public RecoveredState(
      long clock,
      long visibleThrough,
      boolean diskComplete,
      List<Entry> pendingEntries,
      PurgeState purgeState) {
    this(
        clock,
        visibleThrough,
        diskComplete,
        pendingEntries,
        purgeState,
        diskComplete || visibleThrough > 0,
        /* isolationClock= */ 0);
  }

  /** Describes a disk that knows of no purge, and of no identity except that of an upgrade. */
  public RecoveredState(
      long clock, long visibleThrough, boolean diskComplete, List<Entry> pendingEntries) {
    this(
        clock,
        visibleThrough,
        diskComplete,
        pendingEntries,
        PurgeState.NONE.replaceIdentity(Generation.UPGRADED_IDENTITY));
  }
}
