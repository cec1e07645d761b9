package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes without {@code CLOCK}, {@code BEFORE} and {@code AFTER} keep their real-time order. */
class VersionOrderTest {
  private static final int FAR_NODE = 2;
  private static final byte[] VALUE = {1};

  private static ScriptedShard startShard() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    return shard;
  }

  private static ScriptedShard startShardWithSlowLinksFromFarNode() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.extraDelayNanos = 270 * MILLISECOND);
    shard.runFor(4000);
    return shard;
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 130, 137, 140, 200})
  void timedOutWriteDoesNotReplaceALaterOne(long timeoutMillis) {
    ScriptedShard shard = startShardWithSlowLinksFromFarNode();
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = timeoutMillis * MILLISECOND;
    CompletableFuture<Long> first = shard.startWrite(FAR_NODE, 0, VALUE, options);
    shard.runUntil(first::isDone);

    assertThat(first).isCompletedExceptionally();
    assertNextWriteWins(shard);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 150})
  void writeOfACrashedNodeDoesNotReplaceALaterOne(long crashDelayMillis) {
    ScriptedShard shard = startShardWithSlowLinksFromFarNode();
    var _ = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(crashDelayMillis);
    shard.killNode(FAR_NODE, 5000);

    assertNextWriteWins(shard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeStampedByAStoppedClockIsAcknowledgedOnlyIfItWins(boolean delayHidesStop) {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 300 * MILLISECOND);
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, 300, true);
    shard.runFor(100);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(200);
    assertThat(first).isCompleted();

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    if (!delayHidesStop) {
      shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 0);
    }
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(first.join());
  }

  @Test
  void laterStopOfAPeerDoesNotConfirmALowStamp() {
    ScriptedShard shard = startShard();
    long firstVersion = writeDuringSuspend(shard, 1);
    CompletableFuture<Long> second = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.suspendNode(FAR_NODE, 600, true);
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(firstVersion);
  }

  @Test
  void resumedNodeOfTwoDoesNotAcknowledgeAWriteBelowAnUnknownOne() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(70);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.getLink(0, 1).cutCount++;
    shard.suspendNode(1, 400, true);
    shard.runFor(200);
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, options);
    shard.runFor(200);
    assertThat(first).isCompletedExceptionally();

    CompletableFuture<Long> second = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.getLink(0, 1).cutCount--;
    shard.runFor(2000);

    assertThat(shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0))
        .matches(row -> row.getVersion() <= second.exceptionally(_ -> Long.MAX_VALUE).join());
  }

  /** A restart puts the shard's clock ahead, and it steps again once the link is measured. */
  @Test
  void clockStepWithoutAStopFailsNoWriteAtFullQuorum() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(170);
    scenario.heartbeatNanos = 20 * MILLISECOND;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.writeKey(0, VALUE);
    shard.killNode(0, 1);
    shard.runUntilServing();

    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      writes.add(shard.startWrite(index % 2, 0, VALUE, new RequestOptions()));
      shard.runFor(10);
    }

    writes.forEach(shard::awaitSuccess);
  }

  /** The packets that queued up during the stop reveal it only gradually. */
  @Test
  void stoppedClockKeepsTheOrderAcrossKeys() {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    shard.runFor(35);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 300 * MILLISECOND);
    shard.suspendNode(FAR_NODE, 300, true);
    CompletableFuture<Long> first = new CompletableFuture<>();
    for (int elapsedMillis = 0; elapsedMillis < 300; elapsedMillis++) {
      if (elapsedMillis == 100) {
        first = shard.startWrite(0, 0, VALUE, new RequestOptions());
      }
      shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos -= MILLISECOND * 9 / 10);
      shard.runFor(1);
    }
    assertThat(first).isCompleted();

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 1, VALUE, new RequestOptions());
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(first.join());
  }

  /** Returns the version of a write at node 0, just as the suspended node resumes. */
  private static long writeDuringSuspend(ScriptedShard shard, int nodeIndex) {
    shard.changeLinksTo(nodeIndex, link -> link.cutCount++);
    shard.runFor(35);
    shard.suspendNode(nodeIndex, 300, true);
    shard.runFor(100);
    CompletableFuture<Long> write = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(200);
    shard.changeLinksTo(nodeIndex, link -> link.cutCount--);
    assertThat(write).isCompleted();
    return write.join();
  }

  /** The peers' echoes look as they do after a stop, so only their streams verify the stamp. */
  @Test
  void writeOverLinksThatJustBecameSlowIsAcknowledged() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.extraDelayNanos = 200 * MILLISECOND);

    shard.awaitSuccess(shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions()));
  }

  private static void assertNextWriteWins(ScriptedShard shard) {
    long version = shard.writeKey(0, VALUE);
    shard.runFor(1000);
    assertThat(shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0))
        .extracting(Entry::getVersion)
        .isEqualTo(version);
  }
}
