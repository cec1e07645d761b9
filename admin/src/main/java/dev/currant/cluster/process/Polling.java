package dev.currant.cluster.process;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a change in another process, which offers no notification. */
public final class Polling {
  private static final long MAX_INTERVAL_MILLIS = 100;

  /** A predicate that may perform I/O. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
    return waitUntil(condition, timeout, /* minIntervalMillis= */ 1);
  }

  /** As {@link #waitUntil(Condition, Duration)}, for a condition that is costly to check. */
  public static boolean waitUntil(Condition condition, Duration timeout, long minIntervalMillis)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long intervalMillis = minIntervalMillis;
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        Thread.sleep(intervalMillis);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for another process");
      }
      intervalMillis =
          Math.max(minIntervalMillis, Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS));
    }
    return true;
  }
}
