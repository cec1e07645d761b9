package dev.currant.storage.peer;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Keeps the sum of one donor's bulk transfers below the rate at which its links congest. TCP alone
 * would fill their queues, in which watermarks and forwarded requests wait too.
 *
 * <p>During congestion the transfers always send at the minimum rate, so the queue drains. Their
 * rate at other times falls in proportion to the congested time, and grows in proportion to the
 * rest. It thus settles where the links are congested for a fixed share of the time. If even the
 * minimum rate exceeds that share, the transfers are not the cause, and the share is raised. See
 * journal/bug-1461-rebuild-overloads-its-shard.md. Thread-safe.
 */
final class TransferPacer {
  private static final double INITIAL_BYTES_PER_SECOND = 4e6;
  private static final double MIN_BYTES_PER_SECOND = 1e6;

  // The growth is slow after congestion, since the queue that ends it is in proportion to it.
  private static final double MIN_GROWTH_PER_SECOND = 0.15;
  private static final double GROWTH_PER_CUBIC_SECOND = 0.1;
  private static final double MAX_GROWTH_PER_SECOND = 2;

  // With MIN_GROWTH_PER_SECOND, these give congested shares of 13% and 88%.
  private static final double MAX_REDUCTION_PER_SECOND = 1;
  private static final double MIN_REDUCTION_PER_SECOND = 0.02;

  /** A lowered reduction doubles in about two minutes, which tests the signal again. */
  private static final double REDUCTION_GROWTH_PER_SECOND = 0.006;

  /** The rest of a longer congestion says nothing more about the rate that preceded it. */
  private static final long MAX_REDUCTION_NANOS = 500 * MILLISECOND;

  /** A sender that wakes this late loses none of its allowance. */
  private static final long BURST_NANOS = 2 * MILLISECOND;

  /** A waiting sender reads the signal at least this often. */
  private static final long MAX_WAIT_NANOS = 5 * MILLISECOND;

  /** The rate of an earlier transfer says nothing about the next one's link. */
  private static final long IDLE_TIMEOUT_NANOS = 10 * SECOND;

  /** Fair, so that no connection waits until its receiver times out. */
  private final ReentrantLock senderLock = new ReentrantLock(true);

  private double bytesPerSecond;
  private double reductionPerSecond;
  private double availableBytes;
  private long lastWaitNanos;
  private long lastUpdateNanos;
  private long lastCongestedNanos;
  private long lastUncongestedNanos;

  TransferPacer(long nowNanos) {
    resetRate(nowNanos);
  }

  private void resetRate(long nowNanos) {
    bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    reductionPerSecond = MAX_REDUCTION_PER_SECOND;
    availableBytes = 0;
    lastUpdateNanos = nowNanos;
    lastCongestedNanos = nowNanos - IDLE_TIMEOUT_NANOS;
    lastUncongestedNanos = nowNanos;
  }

  /** Returns the size of a frame that delays other packets only briefly at the current rate. */
  synchronized long getBurstBytes() {
    return (long) (bytesPerSecond * BURST_NANOS / SECOND);
  }

  /** Blocks until the caller may send {@code byteCount}. */
  void acquireBytes(int byteCount, BooleanSupplier congestionSignal) {
    senderLock.lock();
    try {
      for (long waitNanos;
          (waitNanos =
                  tryAcquireBytes(byteCount, congestionSignal.getAsBoolean(), System.nanoTime()))
              > 0; ) {
        LockSupport.parkNanos(waitNanos);
      }
    } finally {
      senderLock.unlock();
    }
  }

  /** Returns 0 if the caller may send {@code byteCount}, or else the delay before its next try. */
  synchronized long tryAcquireBytes(int byteCount, boolean isCongested, long nowNanos) {
    if (nowNanos - lastUpdateNanos > IDLE_TIMEOUT_NANOS) {
      resetRate(nowNanos);
    }
    double elapsedSeconds = (double) (nowNanos - lastUpdateNanos) / SECOND;
    lastUpdateNanos = nowNanos;
    double currentBytesPerSecond = isCongested ? MIN_BYTES_PER_SECOND : bytesPerSecond;
    // Time in which the rate did not limit the senders has not tested it against the link.
    double limitedSeconds = Math.min(elapsedSeconds, (double) lastWaitNanos / SECOND);
    availableBytes =
        Math.min(
            availableBytes + currentBytesPerSecond * elapsedSeconds,
            currentBytesPerSecond * BURST_NANOS / SECOND);
    if (isCongested) {
      reduceRate(limitedSeconds, nowNanos);
    } else {
      increaseRate(limitedSeconds, nowNanos);
    }
    lastWaitNanos =
        Math.clamp((long) (-availableBytes / currentBytesPerSecond * SECOND), 0, MAX_WAIT_NANOS);
    if (lastWaitNanos == 0) {
      availableBytes -= byteCount;
    }
    return lastWaitNanos;
  }

  private void reduceRate(double elapsedSeconds, long nowNanos) {
    lastCongestedNanos = nowNanos;
    if (nowNanos - lastUncongestedNanos <= MAX_REDUCTION_NANOS) {
      bytesPerSecond *= Math.exp(-reductionPerSecond * elapsedSeconds);
    }
    if (bytesPerSecond < MIN_BYTES_PER_SECOND) {
      bytesPerSecond = INITIAL_BYTES_PER_SECOND;
      reductionPerSecond = Math.max(MIN_REDUCTION_PER_SECOND, reductionPerSecond / 4);
    }
  }

  private void increaseRate(double elapsedSeconds, long nowNanos) {
    lastUncongestedNanos = nowNanos;
    double uncongestedSeconds = (double) (nowNanos - lastCongestedNanos) / SECOND;
    double growthPerSecond =
        Math.min(
            MAX_GROWTH_PER_SECOND,
            MIN_GROWTH_PER_SECOND
                + GROWTH_PER_CUBIC_SECOND * uncongestedSeconds * uncongestedSeconds);
    bytesPerSecond *= Math.exp(growthPerSecond * elapsedSeconds);
    reductionPerSecond =
        Math.min(
            MAX_REDUCTION_PER_SECOND,
            reductionPerSecond * Math.exp(REDUCTION_GROWTH_PER_SECOND * elapsedSeconds));
  }
}
