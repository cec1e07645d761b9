package dev.currant.core.stream;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * Turns reports of a backlog into a signal for bulk transfers. They nearly stop during the signal,
 * so reports that outlast 5 s of it have another cause. Those count again after an interruption, or
 * after 30 s. Thread-safe.
 */
public final class ReportedCongestion {
  private static final long TEST_NANOS = 5 * SECOND;
  private static final long TEST_PERIOD_NANOS = 30 * SECOND;

  /** A gap of this many signal durations interrupts the reports. */
  private static final int INTERRUPTION_FACTOR = 3;

  private final long signalNanos;
  private long firstReportNanos;
  private long lastReportNanos = Times.DISTANT_PAST;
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
    if (nowNanos - lastReportNanos > INTERRUPTION_FACTOR * signalNanos) {
      firstReportNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
    if ((nowNanos - firstReportNanos) % TEST_PERIOD_NANOS < TEST_NANOS) {
      endNanos = nowNanos + signalNanos;
    }
  }
}
