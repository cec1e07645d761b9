package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * A client behind a slow link of its own has a reply backlog, which no pause of a transfer ends.
 */
class ReportedCongestionTest {
  private static final long SIGNAL_NANOS = 100 * MILLISECOND;
  private static final long REPORT_INTERVAL_NANOS = 50 * MILLISECOND;
  private static final long RUN_NANOS = 120 * SECOND;
  private static final double MAX_SIGNAL_SHARE = 0.25;

  @Test
  void continuousBacklogPausesTransfersOnlyBriefly() {
    assertThat(measureSignalShare(RUN_NANOS, 0)).isLessThan(MAX_SIGNAL_SHARE);
  }

  /** An expected failure: see journal/bug-1931-slow-reader-slows-a-rebuild.md. */
  @Test
  void knownIssueBurstsOfASlowClientPauseTransfersMostOfTheTime() {
    assertThat(measureSignalShare(4 * SECOND, 400 * MILLISECOND)).isGreaterThan(MAX_SIGNAL_SHARE);
  }

  /** Returns the share of the run in which transfers would yield. */
  private static double measureSignalShare(long burstNanos, long pauseNanos) {
    ReportedCongestion congestion = new ReportedCongestion(SIGNAL_NANOS);
    long signalNanos = 0;
    for (long nowNanos = 0; nowNanos < RUN_NANOS; nowNanos += REPORT_INTERVAL_NANOS) {
      if (nowNanos % (burstNanos + pauseNanos) < burstNanos) {
        congestion.recordReport(nowNanos);
      }
      signalNanos += congestion.getEndNanos() > nowNanos ? REPORT_INTERVAL_NANOS : 0;
    }
    return (double) signalNanos / RUN_NANOS;
  }
}
