package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static dev.currant.protocol.routing.Times.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.HealthReply;
import dev.currant.protocol.HealthState;
import dev.currant.protocol.WriteFence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class ShardRouterTest {
  private static final long TIMEOUT_NANOS = 1000 * NANOS_PER_MILLI;

  private long nowNanos = TIMEOUT_NANOS;
  private final TimerWheel timers = new TimerWheel(nowNanos);
  private final WriteFence fence = new WriteFence();
  private final ShardRouter<TestRequest, TestTarget> router =
      new ShardRouter<>(new TestSender(), timers, fence, ReadPolicy.DEFAULT);
  private final TestTarget far = new TestTarget("far", 1, 70);
  private final TestTarget near = new TestTarget("near", 2, 12);
  private final TestTarget voter = new TestTarget("voter", 4, 0);
  private final TestTarget readReplica = new TestTarget("readReplica", 8, 0);
  private final List<String> attempts = new ArrayList<>();

  @BeforeEach
  void connectTargets() {
    router.selector.setTargets(List.of(far, readReplica, near, voter));
    answerProbe(voter);
  }

  @Test
  void readPrefersReadyThenLocalThenNearCopies() {
    voter.degraded = true;
    TestRequest read = startRequest("read");
    List.of(readReplica, near, far, voter).forEach(target -> refuseAttempt(read, target));

    assertThat(attempts)
        .containsExactly("read at readReplica", "read at near", "read at far", "read at voter");
  }

  @Test
  void suspicionMovesAReadButNoSentWrite() {
    startRequest("read");
    startRequest("write");
    suspectTarget(voter);
    advanceTime(2 * ShardRouter.WRITE_GRACE_NANOS);

    assertThat(attempts).containsExactly("read at voter", "write at voter", "read at readReplica");
  }

  @Test
  void unsentWriteWaitsBrieflyForASuspectedLocalVoter() {
    suspectTarget(voter);
    startRequest("write");
    advanceTime(ShardRouter.WRITE_GRACE_NANOS - 1);
    assertThat(attempts).isEmpty();

    advanceTime(NANOS_PER_MILLI);
    assertThat(attempts).containsExactly("write at near");
  }

  @Test
  void writeWaitsForARecentClockOfAVoter() {
    advanceTime(12_000 * NANOS_PER_MILLI);
    startRequest("write");
    startRequest("read");
    answerProbe(readReplica);
    assertThat(attempts).containsExactly("read at voter");

    answerProbe(far);
    assertThat(attempts).containsExactly("read at voter", "write at voter");
  }

  @Test
  void writeFollowsAnAbandonedOneOnlyAfterItsExpiry() {
    TestRequest first = startRequest("first");
    first.endAttempt(voter);
    assertThat(router.abandonWrite(first, nowNanos)).isFalse();
    TestRequest second = startRequest("second");
    advanceTime(first.expiryNanos - nowNanos - 1);
    assertThat(router.hasAbandonedWriteInLane(second)).isTrue();
    assertThat(attempts).containsExactly("first at voter");

    advanceTime(NANOS_PER_MILLI);
    assertThat(attempts).containsExactly("first at voter", "second at voter");
    assertThat(router.hasAbandonedWriteInLane(second)).isFalse();
    assertThat(fence.getAfterClock()).isEqualTo(first.beforeClock);
  }

  @Test
  void refusedWriteIsSupersededByALaterOneThatSucceeds() {
    TestRequest first = startRequest("first");
    TestRequest second = startRequest("second");
    refuseAttempt(first, voter);
    assertThat(router.isSuperseded(first)).isFalse();

    finishRequest(second, null);
    assertThat(router.isSuperseded(first)).isTrue();
    assertThat(attempts).containsExactly("first at voter", "second at voter");
  }

  /** Bug 1504. */
  @ParameterizedTest
  @CsvSource({"CONFLICT, true", "WRONGTYPE, true", "ERR, true", "BUSY, false", "NOPERM, false"})
  void refusedWriteIsNotSentAgainAfterALaterUpdateWasEvaluated(
      ErrorCode errorCode, boolean isEvaluated) {
    TestRequest first = startRequest("first");
    TestRequest second = startRequest("second");
    refuseAttempt(first, voter);

    finishRequest(second, errorCode);
    assertThat(router.isSuperseded(first)).isEqualTo(isEvaluated);
    assertThat(attempts.contains("first at near")).isEqualTo(!isEvaluated);
  }

  /** Bug 1505. The shard's clock has lost 30 ms, and the probe took 70 ms. */
  @ParameterizedTest
  @EnumSource(names = {"READY", "DEGRADED"})
  void firstReplyOfARestartedVoterReplacesTheClockEstimate(HealthState state) {
    long sentNanos = nowNanos;
    advanceTime(far.getRoundTripNanos());
    long shardClock = nowNanos - (35 + 30) * NANOS_PER_MILLI;
    router.recordHealthReply(
        far,
        HealthReply.parseText(state + " " + shardClock),
        /* wasServing= */ false,
        sentNanos,
        nowNanos);

    assertThat(fence.computeBeforeClock(nowNanos, nowNanos)).isEqualTo(shardClock);
  }

  @Test
  void refusedWritesMoveInOrderWhateverTheOrderOfTheRefusals() {
    TestRequest first = startRequest("first");
    TestRequest second = startRequest("second");
    refuseAttempt(second, voter);
    refuseAttempt(first, voter);

    assertThat(attempts)
        .containsExactly("first at voter", "second at voter", "first at near", "second at near");
  }

  @ParameterizedTest
  @CsvSource({"0.1, true", "7, true", "10, false"})
  void requestsReturnFromAnEquallyNearRegionUnlessTheLocalCopyIsSlow(
      double localDelayMillis, boolean expectsReturn) {
    TestTarget zone = new TestTarget("zone", 16, 1);
    router.selector.setTargets(List.of(zone, voter));
    for (int index = 0; index < 5; index++) {
      suspectTarget(voter);
      answerRead(startRequest("read"), zone);
      voter.suspectedNanos = NEVER;
      advanceTime(20 * NANOS_PER_MILLI);
    }
    assertThat(router.selectReadTarget(nowNanos)).isSameAs(zone);

    // The other region wins every race.
    for (int index = 0; index < 500 && router.selectReadTarget(nowNanos) == zone; index++) {
      TestRequest read = startRequest("read");
      answerRead(read, zone);
      advanceTime((long) (localDelayMillis * NANOS_PER_MILLI));
      if ((read.attemptMask & voter.bit) != 0) {
        answerRead(read, voter);
      }
      advanceTime(10 * NANOS_PER_MILLI);
    }
    assertThat(router.selectReadTarget(nowNanos)).isSameAs(expectsReturn ? voter : zone);
  }

  private void answerRead(TestRequest read, TestTarget target) {
    router.recordReply(read, target, /* succeeded= */ true, nowNanos);
    if (read.endAttempt(target)) {
      finishRequest(read, null);
    }
  }

  /** Every request that is not named "read" is a write of the same key. */
  private TestRequest startRequest(String name) {
    TestRequest request = new TestRequest(name);
    request.deadlineNanos = nowNanos + TIMEOUT_NANOS;
    router.addRequest(request, request.isRead() ? null : "key");
    router.routeRequest(request, nowNanos);
    return request;
  }

  private void refuseAttempt(TestRequest request, TestTarget target) {
    request.endAttempt(target);
    request.refusedMask |= target.bit;
    router.routeRequest(request, nowNanos);
    router.resumeWrites(request, nowNanos);
  }

  private void finishRequest(TestRequest request, ErrorCode errorCode) {
    router.removeRequest(request, errorCode);
    router.resumeWrites(request, nowNanos);
  }

  private void suspectTarget(TestTarget target) {
    target.suspectedNanos = nowNanos;
    router.rerouteRequests(nowNanos);
  }

  private void answerProbe(TestTarget target) {
    router.recordHealthReply(
        target,
        HealthReply.parseText("READY " + nowNanos),
        /* wasServing= */ true,
        nowNanos,
        nowNanos);
  }

  private void advanceTime(long durationNanos) {
    nowNanos += durationNanos;
    timers.expireTimers(nowNanos);
  }

  private final class TestSender implements ShardRouter.Sender<TestRequest, TestTarget> {
    @Override
    public void sendDuplicate(TestRequest read, TestTarget target, long timeNanos) {
      ensureAttempt(read, target, timeNanos);
    }

    @Override
    public long findStartNanos(TestRequest request, TestTarget target, long timeNanos) {
      return timeNanos;
    }

    @Override
    public void ensureAttempt(TestRequest request, TestTarget target, long timeNanos) {
      if ((request.attemptMask & target.bit) == 0) {
        request.attemptMask |= target.bit;
        request.sentMask |= target.bit;
        router.setExpiry(request, target, TIMEOUT_NANOS, /* isLastAttempt= */ false, timeNanos);
        attempts.add(request.name + " at " + target.name);
      }
    }

    @Override
    public long handleMissingTarget(TestRequest request, long timeNanos) {
      return NEVER;
    }
  }

  private final class TestRequest extends RoutedRequest<TestRequest> {
    final String name;

    TestRequest(String name) {
      this.name = name;
    }

    @Override
    public boolean isRead() {
      return name.equals("read");
    }

    @Override
    public boolean allowsReadReplica() {
      return isRead();
    }

    @Override
    public boolean expectsImmediateReply() {
      return isRead();
    }

    @Override
    public boolean checksVersions() {
      return false;
    }

    @Override
    public void handleTimer(long timeNanos) {
      if (!abandoned) {
        router.startDueHedges(this, timeNanos);
        router.routeRequest(this, timeNanos);
      } else if (router.abandonWrite(this, timeNanos)) {
        finishRequest(this, ErrorCode.UNKNOWN);
      }
    }
  }

  /** A copy without a round trip is local. */
  private static final class TestTarget implements Target {
    final String name;
    final int bit;
    final long roundTripMillis;
    boolean degraded;
    boolean slowWrites;
    long suspectedNanos = NEVER;

    TestTarget(String name, int bit, long roundTripMillis) {
      this.name = name;
      this.bit = bit;
      this.roundTripMillis = roundTripMillis;
    }

    @Override
    public int getAttemptBit() {
      return bit;
    }

    @Override
    public boolean isLocal() {
      return roundTripMillis == 0;
    }

    @Override
    public boolean isVoter() {
      return !name.equals("readReplica");
    }

    @Override
    public boolean isHealthy() {
      return suspectedNanos == NEVER;
    }

    @Override
    public boolean isReady() {
      return isHealthy() && !degraded;
    }

    @Override
    public boolean hasSlowWrites() {
      return slowWrites;
    }

    @Override
    public long getRoundTripNanos() {
      return roundTripMillis * NANOS_PER_MILLI;
    }

    @Override
    public long getSuspectedNanos() {
      return suspectedNanos;
    }
  }
}
