package dev.currant.storage.log;

import dev.currant.core.spi.LogBatch;

/** The fields of a {@link LogBatch} other than its entries. */
public record LogBatchHeader(
    long clock, long visibleThrough, long oldestPendingClock, boolean diskComplete) {
  static final LogBatchHeader NONE = new LogBatchHeader(0, 0, 0, false);

  static LogBatchHeader fromBatch(LogBatch batch) {
    return new LogBatchHeader(
        batch.clock(), batch.visibleThrough(), batch.oldestPendingClock(), batch.diskComplete());
  }
}
