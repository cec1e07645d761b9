package dev.currant.core.due;

import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import org.jspecify.annotations.Nullable;

/**
 * One installed row in a {@link KeyHistory}, which links them in order of installation. Up to
 * {@link #MAX_BLOCK_LENGTH} consecutive rows form a block. Each row summarizes its block up to
 * itself, so that a search can skip the block.
 */
final class RecentVersion {
  private static final int MAX_BLOCK_LENGTH = 32;

  /** The heap size of this object, and of its key's history and map entry. */
  private static final int OVERHEAD_BYTES = 256;

  final KeyHistory history;
  final Entry row;
  final long version;
  final long installNanos;
  final @Nullable DueTime dueTime;

  final long lowestBlockStamp;
  final long highestBlockVersion;

  /** The lowest {@link DueTime#getEarliestDueNanos} in the block. */
  final long earliestBlockDueNanos;

  private final int blockLength;

  volatile @Nullable RecentVersion previous;

  /** The last row of the previous block. */
  volatile @Nullable RecentVersion previousBlock;

  /** Owned by the replica thread. */
  @Nullable RecentVersion next;

  RecentVersion(
      KeyHistory history,
      Entry row,
      long installNanos,
      @Nullable DueTime dueTime,
      @Nullable RecentVersion previous) {
    this.history = history;
    this.row = row;
    this.version = row.getVersion();
    this.installNanos = installNanos;
    this.dueTime = dueTime;
    this.previous = previous;
    long earliestDueNanos = dueTime == null ? Times.DISTANT_PAST : dueTime.getEarliestDueNanos();
    if (previous == null || previous.blockLength == MAX_BLOCK_LENGTH) {
      previousBlock = previous;
      blockLength = 1;
      lowestBlockStamp = Versions.getStamp(version);
      highestBlockVersion = version;
      earliestBlockDueNanos = earliestDueNanos;
    } else {
      previousBlock = previous.previousBlock;
      blockLength = previous.blockLength + 1;
      lowestBlockStamp = Math.min(previous.lowestBlockStamp, Versions.getStamp(version));
      highestBlockVersion = Math.max(previous.highestBlockVersion, version);
      earliestBlockDueNanos = Math.min(previous.earliestBlockDueNanos, earliestDueNanos);
    }
  }

  long getSizeBytes() {
    return OVERHEAD_BYTES + (long) row.getSizeBytes();
  }

  boolean mayHaveTakenEffect(long nanos) {
    return dueTime == null || dueTime.mayHaveTakenEffect(nanos);
  }

  /** Later votes and hold reports change the result, so compute it again after a wait. */
  long computeSettleNanos(RecentInstalls installs) {
    long holdEndNanos = installs.computeSettleNanos(installNanos);
    return dueTime == null ? holdEndNanos : Math.min(holdEndNanos, dueTime.getSettleNanos());
  }
}
