package dev.currant.storage.log;

import dev.currant.core.spi.LogBatch;

/** The fields of a {@link LogBatch} other than its entries. */
public record BatchHeader(
    long clock, long visibleThrough, long oldestPendingClock, boolean diskComplete) {
  static final BatchHeader NONE = new BatchHeader(0, 0, 0, false);

  static BatchHeader fromBatch(LogBatch batch) {
    return new BatchHeader(
        batch.clock(), batch.visibleThrough(), batch.oldestPendingClock(), batch.diskComplete());
  }
}
