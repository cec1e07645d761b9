package dev.currant.storage.rows;

import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts compactions before they fill the disk. The size of an output is unknown in advance, and a
 * compaction whose input exceeds the free space may be the one that frees it. One thread owns it.
 */
final class CompactionLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionLimiter.class);

  /** An upper bound of the disk's write rate, from which the time of the next check follows. */
  private static final long MAX_BYTES_PER_NANO = 8;

  private static final long MIN_CHECK_INTERVAL_NANOS = 1_000_000;
  static final long MAX_CHECK_INTERVAL_NANOS = 1_000_000_000;
  private static final long MIN_BACKOFF_NANOS = 1_000_000_000;
  private static final long MAX_BACKOFF_NANOS = 60_000_000_000L;

  private final RowDatabase database;
  private final StorageThreads threads;
  private long backoffNanos;
  private long lastResumeNanos = System.nanoTime();

  CompactionLimiter(RowDatabase database, StorageThreads threads) {
    this.database = database;
    this.threads = threads;
  }

  void runCheckLoop() throws IOException {
    threads.startThread(
        "large-value-compactor", new LargeValueCompactor(database, threads)::runCheckLoop);
    long reserveBytes = 0;
    long intervalNanos = 0;
    while (threads.sleepUnlessStopping(intervalNanos)) {
      long usableBytes = database.getDiskSpace().getUsableBytes();
      long newReserveBytes = DiskSpace.computeReserveBytes(usableBytes);
      if (newReserveBytes >= reserveBytes || !database.isCompacting()) {
        reserveBytes = newReserveBytes;
      } else if (usableBytes < reserveBytes) {
        suspendCompactions(usableBytes);
      }
      intervalNanos = computeCheckIntervalNanos(usableBytes - reserveBytes);
    }
  }

  /** Returns a time in which the disk cannot write {@code slackBytes}. */
  static long computeCheckIntervalNanos(long slackBytes) {
    return Math.clamp(
        slackBytes / MAX_BYTES_PER_NANO, MIN_CHECK_INTERVAL_NANOS, MAX_CHECK_INTERVAL_NANOS);
  }

  private void suspendCompactions(long usableBytes) throws IOException {
    boolean isRepeated = System.nanoTime() - lastResumeNanos < MAX_BACKOFF_NANOS;
    backoffNanos =
        Math.clamp(isRepeated ? 2 * backoffNanos : 0, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    database.runWithoutCompactions(
        () -> {
          LOG.warn(
              "A compaction was aborted at {} MiB of free disk space; the next starts in {} s at the earliest",
              usableBytes >> 20,
              backoffNanos / 1_000_000_000);
          threads.sleepUnlessStopping(backoffNanos);
        });
    lastResumeNanos = System.nanoTime();
  }
}
