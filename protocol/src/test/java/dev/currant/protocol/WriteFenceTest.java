package dev.currant.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WriteFenceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long OFFSET = 1_800_000_000 * SECOND;

  private final WriteFence fence = new WriteFence();

  @Test
  void delayedProbeReplyKeepsTheEstimateJustBelowTheShardClock() {
    fence.recordProbe(0, 2 * MILLISECOND, OFFSET + MILLISECOND);
    fence.recordProbe(SECOND, 3 * SECOND, OFFSET + SECOND + MILLISECOND);
    assertThat(OFFSET + 4 * SECOND - fence.computeBeforeClock(3 * SECOND, 4 * SECOND))
        .isBetween(4 * MILLISECOND, 5 * MILLISECOND);
  }

  @Test
  void estimateFollowsAShardClockThatJumpsInEitherDirection() {
    fence.recordProbe(0, 0, OFFSET);
    fence.recordProbe(SECOND, SECOND, OFFSET + 60 * SECOND);
    assertThat(fence.computeBeforeClock(SECOND, SECOND)).isEqualTo(OFFSET + 60 * SECOND);
    fence.recordProbe(2 * SECOND, 2 * SECOND, OFFSET);
    assertThat(fence.computeBeforeClock(2 * SECOND, 2 * SECOND)).isEqualTo(OFFSET);
  }

  /** Bug 1505. */
  @Test
  void slowReplyThatShowsALossOfTimeLeavesALowerBound() {
    fence.recordProbe(0, 0, OFFSET + 60 * SECOND);
    fence.recordProbe(SECOND, SECOND + 100 * MILLISECOND, OFFSET);
    long nowNanos = SECOND + 100 * MILLISECOND;
    assertThat(fence.computeBeforeClock(nowNanos, nowNanos)).isEqualTo(OFFSET);
    assertThat(fence.computeSlewedExpiryNanos(OFFSET)).isEqualTo(nowNanos);
  }

  @Test
  void degradedReplicaReplacesNoRecentSampleOfAHealthyOne() {
    fence.recordHealthReply(0, 0, OFFSET + 60 * SECOND, false);
    fence.recordHealthReply(SECOND, SECOND, OFFSET, true);
    assertThat(fence.computeBeforeClock(SECOND, SECOND)).isGreaterThan(OFFSET + 60 * SECOND);
    fence.recordHealthReply(3 * SECOND, 3 * SECOND, OFFSET, true);
    assertThat(fence.computeBeforeClock(3 * SECOND, 3 * SECOND)).isEqualTo(OFFSET);
  }

  @Test
  void oldSampleIsNotExtrapolatedThroughAPossibleOutage() {
    fence.recordProbe(0, 0, OFFSET);
    assertThat(fence.computeBeforeClock(3600 * SECOND, 3601 * SECOND))
        .isLessThan(OFFSET + 12 * SECOND);
  }

  @Test
  void attemptExpiresByItsDeadline() {
    assertThat(WriteFence.computeExpiryNanos(0, SECOND, 70 * MILLISECOND))
        .isEqualTo(570 * MILLISECOND);
    assertThat(WriteFence.computeExpiryNanos(0, 100 * MILLISECOND, 70 * MILLISECOND))
        .isEqualTo(100 * MILLISECOND);
  }

  @Test
  void afterClockIsTheHighestBoundOfAnAbandonedWrite() {
    fence.recordAbandonedWrite(OFFSET);
    fence.recordAbandonedWrite(OFFSET - SECOND);
    fence.recordAbandonedWrite(WriteFence.NO_BEFORE_CLOCK);
    assertThat(fence.getAfterClock()).isEqualTo(OFFSET);
  }
}
