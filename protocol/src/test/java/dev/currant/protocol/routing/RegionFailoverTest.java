package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RegionFailoverTest {
  private final RegionFailover failover = new RegionFailover();
  private long nowNanos = 10_000 * NANOS_PER_MILLI;

  @Test
  void oneSlowReadOrASmallShareOfSlowReadsMovesNothing() {
    failover.recordOvertakenRead(nowNanos - 900 * NANOS_PER_MILLI, 0, 1, nowNanos);
    for (int count = 0; count < 100; count++) {
      overtakeRead(/* overdueReadCount= */ 1);
    }

    assertThat(failover.isActive(nowNanos)).isFalse();
  }

  @Test
  void onlyFrequentSuspicionsMoveRequests() {
    suspectRepeatedly(1_000);
    assertThat(failover.isActive(nowNanos)).isFalse();

    suspectRepeatedly(30);
    assertThat(failover.isActive(nowNanos)).isTrue();
  }

  @Test
  void slowCopyGetsFewTrialsAndAHealedOneMustCarryTheWholeLoad() {
    startFailover();

    assertThat(countTrials(20, /* localCopyWins= */ false)).isEqualTo(20);
    countTrials(200, /* localCopyWins= */ false);
    assertThat(countTrials(10_000, /* localCopyWins= */ false)).isLessThan(450);
    countTrials(60, /* localCopyWins= */ true);
    assertThat(countTrials(1_400, /* localCopyWins= */ true)).isEqualTo(1_400);
    assertThat(failover.isActive(nowNanos)).isTrue();
    countTrials(150, /* localCopyWins= */ true);
    assertThat(failover.isActive(nowNanos)).isFalse();
  }

  @Test
  void failoverAfterOneStallIsShortAndARepeatedOneIsLonger() {
    startFailover();
    countTrials(100, /* localCopyWins= */ true);
    assertThat(failover.isActive(nowNanos)).isFalse();

    nowNanos += 500 * NANOS_PER_MILLI;
    startFailover();
    countTrials(1_000, /* localCopyWins= */ true);
    assertThat(failover.isActive(nowNanos)).isTrue();
  }

  @Test
  void failoverEndsOnceReadsHaveStopped() {
    startFailover();

    assertThat(failover.isActive(nowNanos + 4_000 * NANOS_PER_MILLI)).isTrue();
    assertThat(failover.isActive(nowNanos + 6_000 * NANOS_PER_MILLI)).isFalse();
  }

  private void startFailover() {
    overtakeRead(/* overdueReadCount= */ 50);
    overtakeRead(/* overdueReadCount= */ 50);
  }

  private void overtakeRead(int overdueReadCount) {
    nowNanos += 30 * NANOS_PER_MILLI;
    failover.recordOvertakenRead(nowNanos - 30 * NANOS_PER_MILLI, 100, overdueReadCount, nowNanos);
  }

  private void suspectRepeatedly(long intervalMillis) {
    for (int count = 0; count < 4; count++) {
      nowNanos += intervalMillis * NANOS_PER_MILLI;
      failover.recordSuspicion(nowNanos - NANOS_PER_MILLI, nowNanos);
    }
  }

  /** Starts one read per millisecond. */
  private int countTrials(int readCount, boolean localCopyWins) {
    int trialCount = 0;
    for (int count = 0; count < readCount; count++) {
      nowNanos += NANOS_PER_MILLI;
      if (failover.selectTrial(nowNanos)) {
        trialCount++;
        failover.recordTrialResult(localCopyWins, nowNanos);
      }
    }
    return trialCount;
  }
}
