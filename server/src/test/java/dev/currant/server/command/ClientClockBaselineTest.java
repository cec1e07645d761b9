package dev.currant.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ClientClockBaselineTest {
  private static final long SECOND = 1_000_000_000;
  private static final long OFFSET = 1_800_000_000 * SECOND;

  private final ClientClockBaseline baseline = new ClientClockBaseline();

  @Test
  void requestsThatWaitedThroughALongPauseAreOld() {
    assertThat(baseline.measureQueuedNanos(0, OFFSET)).isZero();
    assertThat(baseline.measureQueuedNanos(60 * SECOND, OFFSET + SECOND)).isEqualTo(59 * SECOND);
    assertThat(baseline.measureQueuedNanos(60 * SECOND, OFFSET + 58 * SECOND))
        .isEqualTo(2 * SECOND);
    assertThat(baseline.measureQueuedNanos(61 * SECOND, OFFSET + 61 * SECOND)).isZero();
  }

  @Test
  void sendTimeIsKnownOnlyFromAReferenceAndChargedWithDrift() {
    baseline.measureQueuedNanos(0, OFFSET);
    assertThat(baseline.convertToLocalNanos(OFFSET + SECOND)).isEmpty();

    baseline.setReference(0, OFFSET);
    baseline.measureQueuedNanos(60 * SECOND, OFFSET + SECOND);
    baseline.measureQueuedNanos(120 * SECOND, OFFSET + 2 * SECOND);

    assertThat(baseline.convertToLocalNanos(OFFSET + 10 * SECOND)).hasValue(9_999_000_000L);
    assertThat(baseline.convertToLocalNanos(OFFSET - SECOND)).isEmpty();
  }

  @Test
  void firstRequestIsAsOldAsTheWallClockAndTheProbesAllow() {
    baseline.recordProbe(0);
    baseline.recordProbe(2 * SECOND);
    baseline.measureQueuedNanos(2 * SECOND, OFFSET);
    assertThat(baseline.measureInitialAgeNanos(2 * SECOND, OFFSET, OFFSET + SECOND))
        .isEqualTo(SECOND);
    assertThat(baseline.measureInitialAgeNanos(2 * SECOND, OFFSET, OFFSET + 60 * SECOND))
        .isEqualTo(2 * SECOND);
    baseline.recordProbe(2 * SECOND);
    assertThat(baseline.measureInitialAgeNanos(2 * SECOND, OFFSET, OFFSET + 60 * SECOND)).isZero();
  }

  @Test
  void baselineFollowsAClientClockThatLostTime() {
    baseline.measureQueuedNanos(0, OFFSET);
    long queuedNanos = 0;
    for (long second = 1; second <= 13; second++) {
      queuedNanos = baseline.measureQueuedNanos(second * SECOND, OFFSET + (second - 30) * SECOND);
    }
    assertThat(queuedNanos).isZero();
  }
}
