package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatPolicyTest {
  private static final byte[] READ_KEY = {1};
  private static final byte[] WRITTEN_KEY = {2};
  private static final double HEARTBEAT_MILLIS = 2;

  private int packetCount;
  private int blockedReadCount;

  @Test
  void distantReplicasSendFewerPacketsAndNoReadWaits() {
    MemoryShard shard = startShard(AckHold.ALWAYS, 60);
    blockedReadCount = 0;
    shard.packetFilter =
        packet -> {
          packetCount++;
          return packet;
        };

    runTraffic(shard, 1_000);

    assertThat(getIntervalMillis(shard)).isEqualTo(8);
    assertThat(packetCount / 6).as("packets per link and second").isBetween(100, 170);
    assertThat(blockedReadCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"ALWAYS, 5", "ADAPTIVE, 60", "OFF, 60"})
  void fastWritesAreNotDelayed(AckHold ackHold, int oneWayMillis) {
    assertThat(getIntervalMillis(startShard(ackHold, oneWayMillis))).isEqualTo(HEARTBEAT_MILLIS);
  }

  @Test
  void waitingReadsAtAPeerRestoreTheShortIntervalWhileTheyLast() {
    MemoryShard shard = startShard(AckHold.ALWAYS, 60);
    blockedReadCount = 0;

    for (int count = 0; count < 100; count++) {
      shard.hosts.getLast().startRequests(WRITTEN_KEY, WRITTEN_KEY);
      runTraffic(shard, 10);
    }
    assertThat(getIntervalMillis(shard)).isEqualTo(HEARTBEAT_MILLIS);

    runTraffic(shard, 3_000);
    assertThat(getIntervalMillis(shard)).isEqualTo(8);
    assertThat(blockedReadCount).as("reads that waited in either transition").isZero();
  }

  @Test
  void deadPeerRestoresTheShortInterval() {
    MemoryShard shard = startShard(AckHold.ALWAYS, 60);

    shard.hosts.getLast().threadStalled = true;
    runTraffic(shard, 1_000);

    assertThat(getIntervalMillis(shard)).isEqualTo(HEARTBEAT_MILLIS);
  }

  private MemoryShard startShard(AckHold ackHold, int oneWayMillis) {
    MemoryShard shard = new MemoryShard(2, ackHold, oneWayMillis, new SplittableRandom(1));
    shard.runUntilServing();
    shard.runSteps(1_000);
    runTraffic(shard, 3_000);
    return shard;
  }

  /** Each millisecond, the first replica coordinates a write and the second one reads. */
  private void runTraffic(MemoryShard shard, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      shard.hosts.getFirst().startWrite(WRITTEN_KEY, WRITTEN_KEY, _ -> {});
      shard.runStep();
      blockedReadCount += shard.hosts.get(1).tryRead(READ_KEY) == null ? 1 : 0;
    }
  }

  private static double getIntervalMillis(MemoryShard shard) {
    return Double.parseDouble(
        shard.hosts.getFirst().replica.describeStatus().get("batch_interval_ms"));
  }
}
