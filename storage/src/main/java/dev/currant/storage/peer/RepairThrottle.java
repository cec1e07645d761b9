package dev.currant.storage.peer;

import dev.currant.storage.io.StorageThreads;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;

/**
 * Delays the scans of drift repair, on both sides, while the node is saturated or in a bulk load,
 * whose buffers each scan would write as small files. Thread-safe.
 */
record RepairThrottle(
    ReplicaAccess replica, BooleanSupplier loadingSignal, StorageThreads threads) {
  /** Leaves a tenth of the default pace, and stays within the donor's progress timeout. */
  private static final long MAX_DELAY_NANOS = 9_000_000_000L;

  private static final long CHECK_INTERVAL_NANOS = 500_000_000;

  void waitWhileSaturated() throws InterruptedIOException {
    for (long delayNanos = 0;
        delayNanos < MAX_DELAY_NANOS && (replica.isSaturated() || loadingSignal.getAsBoolean());
        delayNanos += CHECK_INTERVAL_NANOS) {
      if (!threads.sleepUnlessStopping(CHECK_INTERVAL_NANOS)) {
        return;
      }
    }
  }
}
