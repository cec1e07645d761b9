package dev.currant.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.time.Times;
import java.util.function.LongBinaryOperator;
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

    assertThat(baseline.convertToLocalNanos(OFFSET + 10 * SECOND)).hasValue(9_995_000_000L);
    assertThat(baseline.convertToLocalNanos(OFFSET - SECOND)).isEmpty();
  }

  @Test
  void firstRequestIsAsOldAsTheWallClockAndTheProbesAllow() {
    baseline.recordProbe(0);
    baseline.recordProbe(2 * SECOND);
    baseline.measureQueuedNanos(2 * SECOND, OFFSET);
    assertThat(baseline.deductProvenSkew(2 * SECOND, SECOND)).isEqualTo(SECOND);
    assertThat(baseline.deductProvenSkew(2 * SECOND, 60 * SECOND)).isEqualTo(2 * SECOND);
    baseline.recordProbe(2 * SECOND);
    assertThat(baseline.deductProvenSkew(2 * SECOND, 60 * SECOND)).isZero();
  }

  /** Bug 223. */
  @Test
  void slewIsNoQueue() {
    assertThat(measureAfterSlowRise(this::measureWithoutBacklog)).isZero();
  }

  @Test
  void slowRiseBesideABacklogIsAQueue() {
    assertThat(
            measureAfterSlowRise(
                (arrivalNanos, clockNanos) ->
                    baseline.measureQueuedBeyondSlewNanos(arrivalNanos, clockNanos, arrivalNanos)))
        .isEqualTo(8 * (SECOND / 12));
  }

  @Test
  void pauseIsNoSlew() {
    measureWithoutBacklog(0, OFFSET);
    assertThat(measureWithoutBacklog(60 * SECOND, OFFSET)).isEqualTo(60 * SECOND);
    assertThat(measureWithoutBacklog(60 * SECOND, OFFSET + 58 * SECOND)).isEqualTo(2 * SECOND);
  }

  /** An expected failure: see journal/bug-219-leading-wall-clock-refuses-writes.md. */
  @Test
  void knownIssueClientSlewAgesWritesWithoutBefore() {
    assertThat(measureAfterSlowRise(baseline::measureQueuedNanos)).isGreaterThan(SECOND / 2);
  }

  private long measureWithoutBacklog(long arrivalNanos, long clientClockNanos) {
    return baseline.measureQueuedBeyondSlewNanos(
        arrivalNanos, clientClockNanos, Times.DISTANT_PAST);
  }

  /** Returns the last measurement of 8 s in which the client's clock loses a twelfth. */
  private static long measureAfterSlowRise(LongBinaryOperator measurement) {
    long queuedNanos = 0;
    for (long second = 0; second <= 8; second++) {
      queuedNanos =
          measurement.applyAsLong(second * (SECOND + SECOND / 12), OFFSET + second * SECOND);
    }
    return queuedNanos;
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
