package dev.currant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollBatchingTest {
  private static final long HEARTBEAT_NANOS = 2_000_000;

  private boolean saturated = true;
  private final PollBatching batching = new PollBatching(HEARTBEAT_NANOS, () -> saturated);

  @Test
  void sleepEndsWithSaturation() {
    assertThat(batching.takeSleepNanos()).isEqualTo(HEARTBEAT_NANOS);
    saturated = false;

    assertThat(batching.takeSleepNanos()).isZero();
    assertThat(batching.isActive()).isFalse();
  }

  @Test
  void regularIntervalsStayAwakeToTimePackets() {
    for (int cycle = 0; cycle < 3; cycle++) {
      for (int sleep = 0; sleep < PollBatching.MAX_CONSECUTIVE_SLEEPS; sleep++) {
        assertThat(batching.takeSleepNanos()).isEqualTo(HEARTBEAT_NANOS);
      }
      assertThat(batching.takeSleepNanos()).isZero();
      assertThat(batching.isActive()).isTrue();
    }
  }

  @Test
  void manyPacketsSuspendBatchingForOneInterval() {
    for (int index = 0; index <= PollBatching.MAX_PACKETS_PER_INTERVAL; index++) {
      batching.countPacket();
    }

    assertThat(batching.takeSleepNanos()).isZero();
    assertThat(batching.isActive()).isFalse();
    assertThat(batching.takeSleepNanos()).isEqualTo(HEARTBEAT_NANOS);
  }
}
