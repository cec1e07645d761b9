package dev.currant.server.io;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StalledInputTest {
  private static final long STALL_END_NANOS = 8_000 * MILLISECOND;

  /** The socket is never empty and no tick runs, as on a thread with a long backlog. */
  @ParameterizedTest
  @CsvSource({
    "0, 100, true",
    "240, 100, true",
    "260, 100, false",
    "7000, 100, false",
    "0, 99, false"
  })
  void sendTimeNearTheEndOfAStallEndsTheRefusal(
      long waitMillis, long elapsedMillis, boolean expectedAccepted) {
    StallDetector detector = new StallDetector(0, () -> {});
    StalledInput input = new StalledInput(detector, 0);
    detector.countStalls(STALL_END_NANOS);
    input.observeSendTime(STALL_END_NANOS - waitMillis * MILLISECOND);

    long stallCount = detector.countStalls(STALL_END_NANOS + elapsedMillis * MILLISECOND);

    assertThat(input.getDrainedStallCount() == stallCount).isEqualTo(expectedAccepted);
  }
}
