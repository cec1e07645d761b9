package dev.currant.simulation.node;

import static dev.currant.simulation.node.VersionOrderTest.startShard;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator's peer stops for as long as the coordinator did, which restores their offset. */
class SuccessiveSuspendsTest {
  private static final int FAR_NODE = 2;
  private static final byte[] VALUE = {1};

  /** Bug 300. */
  @ParameterizedTest
  @CsvSource({
    "OFF, 4, 20",
    "OFF, 4, 40",
    "OFF, 62, 28",
    "OFF, 62, 56",
    "ADAPTIVE, 4, 40",
    "ADAPTIVE, 62, 60"
  })
  void suspendsLoseNoAcknowledgedWrite(AckHold ackHold, int roundTripMillis, long stopMillis) {
    assertThat(losesAcknowledgedWrite(ackHold, roundTripMillis, stopMillis)).isFalse();
  }

  /** {@code roundTripMillis} is that of the far node's links. */
  private static boolean losesAcknowledgedWrite(
      AckHold ackHold, int roundTripMillis, long stopMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(4, roundTripMillis, roundTripMillis);
    scenario.ackHold = ackHold;
    ScriptedShard shard = startShard(scenario);
    endIdleMode(shard);
    long delayMillis = roundTripMillis / 2;
    changeCutCounts(shard, FAR_NODE, 1);
    shard.runFor(delayMillis + 1);
    shard.suspendNode(FAR_NODE, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(6);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(stopMillis - 9);
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.runFor(3);
    assertThat(first).isCompleted();

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.suspendNode(1, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(Math.max(0, stopMillis - delayMillis));
    changeCutCounts(shard, FAR_NODE, -1);
    shard.runUntil(second::isDone);
    return second.exceptionally(_ -> Long.MAX_VALUE).join() < first.join();
  }

  /** Bug 215. */
  @ParameterizedTest
  @CsvSource({"70, 15", "70, 30", "4, 20"})
  void suspendsAtFullQuorumLoseNoWriteToAnUnknownOne(int roundTripMillis, long stopMillis) {
    assertThat(losesWriteAtFullQuorum(roundTripMillis, stopMillis)).isFalse();
  }

  private static boolean losesWriteAtFullQuorum(int roundTripMillis, long stopMillis) {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(roundTripMillis);
    ScriptedShard shard = startShard(scenario);
    endIdleMode(shard);
    long delayMillis = roundTripMillis / 2;
    changeCutCounts(shard, 1, 1);
    shard.runFor(delayMillis);
    shard.suspendNode(1, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(stopMillis - 10);
    VersionOrderTest.runWriteUntilTimeout(shard);

    CompletableFuture<Long> second = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.suspendNode(0, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(Math.max(0, stopMillis - delayMillis));
    changeCutCounts(shard, 1, -1);
    shard.runFor(4000);
    return second.exceptionally(_ -> Long.MAX_VALUE).resultNow()
        < shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0).getVersion();
  }

  /** The longer heartbeat interval of an idle shard would widen the gaps between packets. */
  private static void endIdleMode(ScriptedShard shard) {
    for (int index = 0; index < 10; index++) {
      shard.awaitSuccess(shard.startWrite(index % 2, 1, VALUE, new RequestOptions()));
    }
  }

  private static void changeCutCounts(ScriptedShard shard, int nodeIndex, int change) {
    shard.changeLinksFrom(nodeIndex, link -> link.cutCount += change);
    shard.changeLinksTo(nodeIndex, link -> link.cutCount += change);
  }
}
