package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.time.VoterWallClocks;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica estimates the age of a connection's first write, although wall clocks are wrong. */
class WriteAgeTest {
  private static final int FAR_NODE = 2;

  private final Scenario scenario = new Scenario(1, 3, 2);
  private ScriptedShard shard;

  /** Bugs 219 and 381. The connection is new, as it is behind a proxy. */
  @ParameterizedTest
  @CsvSource({"30, 0", "30, 3", "-30, 0", "-30, 3", "-3, 3"})
  void oneWrongWallClockChangesNoAge(int skewSeconds, int delaySeconds) {
    startShard(0, 0, skewSeconds);

    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      assertTrueAge(nodeIndex, delaySeconds, /* connectionAgeSeconds= */ 0);
    }
  }

  /** Bug 380. */
  @Test
  void laggingMajorityHidesNoDelay() {
    startShard(-3, -3, 0);

    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      assertTrueAge(nodeIndex, /* delaySeconds= */ 3, /* connectionAgeSeconds= */ 3);
    }
  }

  /** Bug 381. */
  @ParameterizedTest
  @CsvSource({"-3, 3", "3600, 3", "1199, 3", "500, 800"})
  void wrongWallClockBesideADeadVoterHidesNoDelay(int skewSeconds, int delaySeconds) {
    startShard(0, 0, skewSeconds);
    shard.killNode(1, 60_000);
    shard.runFor(2000);

    assertTrueAge(0, delaySeconds, /* connectionAgeSeconds= */ 0);
    assertTrueAge(FAR_NODE, delaySeconds, /* connectionAgeSeconds= */ 0);
  }

  /** Bug 381. */
  @Test
  void stepOfAnIsolatedNodeHidesNoDelay() {
    startShard(0, 0, 0);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    shard.runFor(2000);
    shard.getNode(FAR_NODE).getClock().stepWallClock(-3 * SECOND);

    assertTrueAge(FAR_NODE, /* delaySeconds= */ 3, /* connectionAgeSeconds= */ 0);
  }

  /** The wall clock seems to lead until a peer has echoed a packet from after the stop. */
  @Test
  void stopOfTheMonotonicClockHidesNoDelay() {
    startShard(0, 0, 0);
    shard.suspendNode(FAR_NODE, 3000, /* stopsWallClock= */ false);
    shard.runFor(3000);

    for (int elapsedMillis = 0; elapsedMillis < 200; elapsedMillis++) {
      shard.runFor(1);
      assertTrueAge(FAR_NODE, /* delaySeconds= */ 3, /* connectionAgeSeconds= */ 0);
    }
  }

  private void startShard(int... skewSeconds) {
    scenario.setRoundTripsMillis(12, 70, 62);
    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      scenario.wallSkewNanos[nodeIndex] = skewSeconds[nodeIndex] * SECOND;
    }
    shard = new ScriptedShard(scenario);
    shard.runFor(2000);
  }

  private void assertTrueAge(int nodeIndex, int delaySeconds, int connectionAgeSeconds) {
    long delayNanos = delaySeconds * SECOND;
    assertThat(estimateAgeNanos(nodeIndex, delaySeconds, connectionAgeSeconds))
        .as("age at node %d", nodeIndex)
        .isBetween(delayNanos - 5 * MILLISECOND, delayNanos + 40 * MILLISECOND);
  }

  private long estimateAgeNanos(int nodeIndex, int delaySeconds, int connectionAgeSeconds) {
    long trueNanos =
        MachineClock.EPOCH_NANOS + shard.getCluster().getShard(0).getContext().getNowNanos();
    var write =
        new VoterWallClocks.TimedWrite(
            trueNanos - delaySeconds * SECOND, 2 * SECOND, connectionAgeSeconds * SECOND);
    return shard.getReplica(nodeIndex).estimateWriteAgeNanos(write);
  }
}
