package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportedCongestionTest {
  private static final int DURATION_MILLIS = 300_000;

  /** Bug 1931. */
  @ParameterizedTest
  @CsvSource({"1000, 0", "4600, 400", "2000, 600", "3000, 2000"})
  void reportsThatRarelyPauseLeaveTheTransferHalfOfTheTime(int reportMillis, int pauseMillis) {
    assertThat(measureSignalShare(reportMillis, pauseMillis)).isBetween(0.1, 0.5);
  }

  @Test
  void reportsThatStopDuringTheSignalAlwaysCount() {
    assertThat(measureSignalShare(301, 699)).isEqualTo(0.4);
  }

  private static double measureSignalShare(int reportMillis, int pauseMillis) {
    ReportedCongestion congestion = new ReportedCongestion(100 * MILLISECOND);
    int signalMillis = 0;
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      if (millis % (reportMillis + pauseMillis) < reportMillis) {
        congestion.recordReport(millis * MILLISECOND);
      }
      signalMillis += millis * MILLISECOND < congestion.getEndNanos() ? 1 : 0;
    }
    return (double) signalMillis / DURATION_MILLIS;
  }
}
