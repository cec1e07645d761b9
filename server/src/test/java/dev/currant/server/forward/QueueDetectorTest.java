package dev.currant.server.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class QueueDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  /** Bug 1461. */
  @Test
  void onlyConsecutiveProbesBeyondARetransmissionShowAQueue() {
    QueueDetector detector = new QueueDetector();

    assertThat(
            LongStream.of(60, 185, 190, 400, 60, 220, 300, 60)
                .map(millis -> detector.recordProbe(millis * MILLISECOND, 60 * MILLISECOND))
                .map(nanos -> nanos / MILLISECOND))
        .containsExactly(0L, 0L, 0L, 0L, 0L, 0L, 450L, 0L);
  }
}
