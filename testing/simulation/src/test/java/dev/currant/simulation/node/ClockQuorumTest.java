package dev.currant.simulation.node;

import static dev.currant.simulation.node.VersionOrderTest.assertWinsIfAcknowledged;
import static dev.currant.simulation.node.VersionOrderTest.startShard;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The floor and the reserved clock order writes, also when clocks stop and no packet shows it. */
class ClockQuorumTest {
  private static final byte[] VALUE = {1};
  private static final int SHORT_TIMEOUT_MILLIS = 30;

  /** Bugs 127, 220 and 300. A delay that grows by as much hides the stop of node 2. */
  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "12, false", "12, true"})
  void writeAfterAHiddenStopIsAboveAnAcknowledgedOne(int nearRoundTripMillis, boolean stopsPeer) {
    for (int stopMillis = 40; stopMillis <= 200; stopMillis += 20) {
      Scenario scenario = new Scenario(1, 3, 2);
      scenario.ackHold = AckHold.OFF;
      scenario.setRoundTripsMillis(nearRoundTripMillis, 70, 62);
      ScriptedShard shard = startShard(scenario);
      long extraDelayNanos = stopMillis * MILLISECOND;
      shard.changeLinksTo(2, link -> link.extraDelayNanos = extraDelayNanos);
      shard.runFor(35);
      shard.suspendNode(2, stopMillis, /* stopsWallClock= */ true);
      shard.runFor(stopMillis - 40);
      CompletableFuture<Long> first = startWrite(shard, 0, 1000);
      shard.runFor(40);
      assertThat(first).isCompleted();

      CompletableFuture<Long> second = shard.startWrite(2, 1, VALUE, new RequestOptions());
      shard.suspendNode(1, stopsPeer ? stopMillis : 0, /* stopsWallClock= */ true);

      assertThat(shard.awaitSuccess(second))
          .as("stopMillis=%d", stopMillis)
          .isGreaterThan(first.join());
    }
  }

  /**
   * Bugs 5, 118 and 215. The last voter writes until its deadline or its crash, while a cut and a
   * suspend of all its peers interrupt each step of a write. Voter 0 then writes the same key.
   */
  @ParameterizedTest
  @CsvSource({
    "2, 2, false",
    "3, 2, false",
    "3, 2, true",
    "3, 3, false",
    "4, 3, true",
    "5, 3, true"
  })
  void unconfirmedWriteNeverReplacesALaterOne(int replicaCount, int writeQuorum, boolean crashes) {
    for (int stopMillis = 5; stopMillis <= 135; stopMillis *= 3) {
      Scenario scenario = new Scenario(1, replicaCount, writeQuorum);
      scenario.setRoundTripsMillis(DoubleStream.generate(() -> 4).limit(10).toArray());
      ScriptedShard shard = startShard(scenario);
      int lastIndex = replicaCount - 1;
      runWrites(shard, lastIndex, 30);
      shard.changeLinksFrom(lastIndex, link -> link.cutCount++);
      for (int index = 0; index < lastIndex; index++) {
        shard.suspendNode(index, stopMillis + SHORT_TIMEOUT_MILLIS, /* stopsWallClock= */ true);
      }
      runWrites(shard, lastIndex, stopMillis);
      assertThat(shard.getPendingCount(lastIndex)).as("writes that may appear").isPositive();
      if (crashes) {
        shard.killNode(lastIndex, 100);
      }
      shard.runFor(SHORT_TIMEOUT_MILLIS);

      CompletableFuture<Long> write = startWrite(shard, 0, 5000);
      shard.changeLinksFrom(lastIndex, link -> link.cutCount--);
      shard.awaitSuccess(write);

      assertWinsIfAcknowledged(shard, write);
    }
  }

  /** Bug 702. The client gives the first write up during the pause, and writes at another node. */
  @ParameterizedTest
  @CsvSource({"25, 70", "60, 10"})
  void writeThatWaitedInAPauseIsStampedAtItsFirstEcho(int startMillis, int pausedMillis) {
    ScriptedShard shard = startShard();
    shard.writeKey(0, VALUE);
    CompletableFuture<Long> first = startWrite(shard, 2, 1000);
    shard.runFor(startMillis);
    shard.pauseReplicaThread(2, 150);
    shard.runFor(pausedMillis);

    long secondVersion = shard.writeKey(0, VALUE);

    assertThat(shard.awaitSuccess(first)).isLessThan(secondVersion);
  }

  /** The wiped node 1 hears only node 2, whose clocks have lost the time of the first write. */
  @Test
  void recoveringVoterGivesNoFloor() {
    ScriptedShard shard = startShardWithSuspendedFarNode(5000);
    shard.runFor(4700);
    CompletableFuture<Long> first = startWrite(shard, 0, 1000);
    shard.runFor(200);
    assertThat(first).isCompleted();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.runFor(100);
    shard.restartWithDisk(1, new Disk(VersionOrderTest.createScenario().keyCount));

    shard.changeLinksTo(2, link -> link.cutCount--);
    CompletableFuture<Long> second = startWrite(shard, 2, 15_000);
    shard.runFor(1000);
    shard.changeLinksFrom(0, link -> link.cutCount--);
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(first.join());
  }

  /** Node 1 cannot save its clock, and hears only the lagging node 2 after its restart. */
  @Test
  void voterReservesNoStampThatItsRestartWouldForget() {
    ScriptedShard shard = startShardWithSuspendedFarNode(8000);
    shard.getNode(1).getDiskConditions().throttleNanos = 20_000 * MILLISECOND;
    shard.runFor(7800);
    CompletableFuture<Long> first = startWrite(shard, 0, 90);
    shard.runFor(100);
    assertThat(first).isCompletedExceptionally();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.runFor(100);
    shard.getNode(1).getDiskConditions().throttleNanos = 0;
    shard.killNode(1, 1);
    // Otherwise node 2's lagging wall clock would make node 1 wait for node 0.
    shard.getNode(1).getClock().stepWallClock(-8000 * MILLISECOND);

    shard.changeLinksTo(2, link -> link.cutCount--);
    shard.runUntilServing();
    CompletableFuture<Long> second = startWrite(shard, 2, 1000);
    shard.awaitSuccess(second);
    shard.changeLinksFrom(0, link -> link.cutCount--);

    assertWinsIfAcknowledged(shard, second);
  }

  /** The nearest peer's later echoes must not raise the floor above the second's reserved clock. */
  @Test
  void writeAtThreeOfFiveTakesTwoRoundTripsToTheSecondPeer() {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.ackHold = AckHold.OFF;
    scenario.setRoundTripsMillis(4, 100, 100, 100, 100, 100, 100, 100, 100, 100);
    ScriptedShard shard = startShard(scenario);

    shard.awaitSuccess(startWrite(shard, 0, 220));
  }

  private static ScriptedShard startShardWithSuspendedFarNode(long stopMillis) {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(2, link -> link.cutCount++);
    shard.runFor(40);
    shard.suspendNode(2, stopMillis, /* stopsWallClock= */ true);
    return shard;
  }

  private static void runWrites(ScriptedShard shard, int nodeIndex, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      var _ = startWrite(shard, nodeIndex, SHORT_TIMEOUT_MILLIS);
      shard.runFor(1);
    }
  }

  private static CompletableFuture<Long> startWrite(
      ScriptedShard shard, int nodeIndex, long timeoutMillis) {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = timeoutMillis * MILLISECOND;
    return shard.startWrite(nodeIndex, 0, VALUE, options);
  }
}
