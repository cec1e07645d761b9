package dev.currant.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.forward.Forwarder;
import org.junit.jupiter.api.Test;

class HandbackFenceTest {
  private static final long STEP_NANOS = 25_000_000;

  private final HandbackFence fence = new HandbackFence();
  private long nowNanos = -5_000_000_000L;

  @Test
  void requiresQuorumAfterStart() {
    fence.setEnabled(true, false, nowNanos);
    assertThat(fence.isStarting()).isTrue();
    assertFenceLastsItsDuration();
    assertThat(fence.isStarting()).isFalse();
  }

  @Test
  void requiresQuorumAfterPauseBeforeAnyCheckRuns() {
    fence.setEnabled(true, true, nowNanos);
    assertThat(fence.requiresQuorum(nowNanos)).isFalse();
    nowNanos += Forwarder.TAKEOVER_SILENCE_NANOS;
    assertThat(fence.requiresQuorum(nowNanos)).isTrue();
    fence.recordCheck(true, nowNanos, nowNanos);
    assertThat(fence.isStarting()).isFalse();
    assertFenceLastsItsDuration();
  }

  @Test
  void requiresQuorumAfterReportedAbsence() {
    fence.setEnabled(true, true, nowNanos);
    fence.recordAbsence(nowNanos);
    assertFenceLastsItsDuration();
  }

  @Test
  void hasNoEffectWithoutReadReplicas() {
    fence.recordAbsence(nowNanos);
    assertThat(fence.requiresQuorum(nowNanos)).isFalse();
  }

  private void assertFenceLastsItsDuration() {
    for (long elapsedNanos = 0;
        elapsedNanos < HandbackFence.FENCE_NANOS;
        elapsedNanos += STEP_NANOS) {
      assertThat(fence.requiresQuorum(nowNanos)).isTrue();
      nowNanos += STEP_NANOS;
      fence.recordCheck(true, nowNanos, nowNanos);
    }
    assertThat(fence.requiresQuorum(nowNanos)).isFalse();
  }
}
