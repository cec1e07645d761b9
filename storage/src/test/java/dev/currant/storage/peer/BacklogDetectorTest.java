package dev.currant.storage.peer;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1461. */
class BacklogDetectorTest {
  private static final long DONOR_CLOCK_OFFSET = 1L << 60;

  @ParameterizedTest
  @CsvSource({"4, 5, true", "3, 5, false", "4, 0, false"})
  void backlogNeedsEveryConnectionToWaitForLateFrames(
      int lateConnectionCount, long receiveMillis, boolean expectsBacklog) {
    AtomicInteger reportCount = new AtomicInteger();
    BacklogDetector detector = new BacklogDetector(reportCount::incrementAndGet);

    for (int frameIndex = 0; frameIndex < 1000; frameIndex++) {
      long nowNanos = frameIndex * 2L * MILLISECOND;
      long delayNanos = frameIndex % 4 < lateConnectionCount ? nowNanos / 2 : 0;
      detector.recordFrame(
          DONOR_CLOCK_OFFSET + nowNanos - delayNanos, receiveMillis * MILLISECOND, nowNanos);
    }

    assertThat(reportCount.get() > 0).isEqualTo(expectsBacklog);
  }
}
