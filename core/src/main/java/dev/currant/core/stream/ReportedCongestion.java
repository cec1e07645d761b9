package dev.currant.core.stream;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * Turns reports of a backlog into a signal for bulk transfers. They nearly stop during the signal,
 * so reports that keep it on for 5 s longer than off have another cause. Those are ignored for 25
 * s. Thread-safe.
 */
public final class ReportedCongestion {
  private static final long MAX_EXCESS_NANOS = 5 * SECOND;
  private static final long IGNORED_NANOS = 25 * SECOND;

  private final long signalNanos;

  /** By how much the signal's recent time on exceeds its time off. */
  private long excessNanos;

  private long ignoredUntilNanos = Times.DISTANT_PAST;
  private volatile long endNanos = Times.DISTANT_PAST;

  /** Each report counts for {@code signalNanos}. */
  public ReportedCongestion(long signalNanos) {
    this.signalNanos = signalNanos;
  }

  /** Returns the time until which transfers should yield. */
  public long getEndNanos() {
    return endNanos;
  }

  public synchronized void recordReport(long nowNanos) {
    if (nowNanos < ignoredUntilNanos) {
      return;
    }
    long offNanos = Math.max(0, nowNanos - endNanos);
    long addedNanos = nowNanos + signalNanos - Math.max(nowNanos, endNanos);
    excessNanos = Math.max(0, excessNanos - offNanos) + addedNanos;
    endNanos = nowNanos + signalNanos;
    if (excessNanos > MAX_EXCESS_NANOS) {
      ignoredUntilNanos = endNanos + IGNORED_NANOS;
    }
  }
}
