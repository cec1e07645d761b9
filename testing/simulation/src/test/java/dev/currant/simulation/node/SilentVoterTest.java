package dev.currant.simulation.node;

import static dev.currant.simulation.node.VersionOrderTest.startShard;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes keep their order, and succeed, while the coordinator does not hear one of the voters. */
class SilentVoterTest {
  private static final int FAR_NODE = 2;
  private static final int MAX_SLEW_PPM = 83_333;
  private static final byte[] VALUE = {1};

  /** Bug 220. A cut or a pause of node 1 hides the slew that cancels the stop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeBeforeAHiddenSlewDoesNotLoseToAnUnknownOne(boolean pausesPeer) {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    int cutCount = pausesPeer ? 0 : 1;
    shard.getLink(1, FAR_NODE).cutCount += cutCount;
    shard.getLink(FAR_NODE, 1).cutCount += cutCount;
    shard.pauseReplicaThread(1, pausesPeer ? 35 + 13 * 110 : 0);
    CompletableFuture<Long> write = startWriteAfterSuspend(shard, 110);
    shard.getNode(FAR_NODE).getClock().changeSlew(MAX_SLEW_PPM);
    shard.runFor(12 * 110);
    shard.getNode(FAR_NODE).getClock().changeSlew(-MAX_SLEW_PPM);
    shard.getLink(1, FAR_NODE).cutCount -= cutCount;
    shard.getLink(FAR_NODE, 1).cutCount -= cutCount;

    assertWinsIfAcknowledged(shard, write);
  }

  /** Bug 220, without a gap between the packets of node 1. */
  @ParameterizedTest
  @CsvSource({"25, 0", "25, 83333", "60, 0", "60, 83333", "200, 0", "200, 83333"})
  void writeAfterAStopThatADelayHidesDoesNotLoseToAnUnknownOne(long stopMillis, int slewPpm) {
    ScriptedShard shard = startShard();

    assertWinsIfAcknowledged(shard, startWriteAfterHiddenStop(shard, stopMillis, slewPpm));
  }

  /** Cuts the links from node 0. A slower link from node 1 hides the far node's stop. */
  private static CompletableFuture<Long> startWriteAfterHiddenStop(
      ScriptedShard shard, long stopMillis, int slewPpm) {
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.getLink(1, FAR_NODE).extraDelayNanos = stopMillis * MILLISECOND;
    CompletableFuture<Long> write = startWriteAfterSuspend(shard, stopMillis);
    shard.getNode(FAR_NODE).getClock().changeSlew(slewPpm);
    shard.runFor(12 * stopMillis);
    shard.getNode(FAR_NODE).getClock().changeSlew(-slewPpm);
    return write;
  }

  /** Bug 360. Node 0 is heard, but its stream lacks the write until its flush ends. */
  @Test
  void writeAfterAHiddenStopDoesNotLoseToAnUnflushedOne() {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 100 * MILLISECOND);
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, 100, /* stopsWallClock= */ true);
    shard.runFor(90);
    shard.getNode(0).getDiskConditions().throttleNanos = 800 * MILLISECOND;
    VersionOrderTest.runWriteUntilTimeout(shard);

    VersionOrderTest.assertWinsIfAcknowledged(shard, startWrite(shard, FAR_NODE, 3000));
  }

  @Test
  void voterThatNoPeerHearsReplicatesNoWrite() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.runFor(600);
    CompletableFuture<Long> refusedWrite = startWrite(shard, 0, 100);
    shard.runUntil(refusedWrite::isDone);
    assertThat(refusedWrite.exceptionNow()).hasMessageStartingWith("UNAVAILABLE");

    CompletableFuture<Long> waitingWrite = startWrite(shard, 0, 1000);
    shard.runFor(100);
    shard.changeLinksFrom(0, link -> link.cutCount--);
    shard.awaitSuccess(waitingWrite);
  }

  /** Bug 361. */
  @ParameterizedTest
  @CsvSource({"10, 50", "10, 250", "10, 600", "600, 600"})
  void pauseOfAPeerBesideADeadVoterFailsNoWrite(long downMillis, long pauseMillis) {
    ScriptedShard shard = startShard();
    shard.killNode(0, 60_000);
    shard.runFor(downMillis);
    shard.pauseReplicaThread(1, pauseMillis);

    shard.awaitSuccess(startWrite(shard, FAR_NODE, 1000));
  }

  /** Bug 361. */
  @ParameterizedTest
  @ValueSource(longs = {45, 100})
  void slowerLinkInAPartialPartitionFailsNoWrite(long extraDelayMillis) {
    ScriptedShard shard = startShard();
    shard.getLink(0, FAR_NODE).cutCount++;
    shard.getLink(FAR_NODE, 0).cutCount++;
    shard.runFor(2000);
    shard.getLink(FAR_NODE, 1).extraDelayNanos = extraDelayMillis * MILLISECOND;

    shard.awaitSuccess(startWrite(shard, FAR_NODE, 1000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedVoterReservesStampsAgain(boolean wipesDisk) {
    ScriptedShard shard = startShard();
    if (wipesDisk) {
      shard.restartWithDisk(1, new Disk(new Scenario(1, 3, 2).keyCount));
    } else {
      shard.killNode(1, 1);
    }
    shard.runUntilServing();
    shard.killNode(0, 60_000);
    shard.runFor(2000);

    shard.awaitSuccess(startWrite(shard, FAR_NODE, 1000));
    shard.awaitSuccess(startWrite(shard, 1, 1000));
  }

  /** Bug 224. */
  @Test
  void slowerLinkBesideADeadVoterFailsNoWriteOfAContendedKey() {
    ScriptedShard shard = startShard();
    shard.killNode(1, 60_000);
    shard.runFor(2000);
    shard.getLink(FAR_NODE, 0).extraDelayNanos = 30 * MILLISECOND;
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(20);
    shard.writeKey(0, VALUE);

    shard.awaitSuccess(write);
  }

  /** A write at node 0 times out while the far node is suspended. */
  private static CompletableFuture<Long> startWriteAfterSuspend(
      ScriptedShard shard, long stopMillis) {
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(stopMillis - 10);
    VersionOrderTest.runWriteUntilTimeout(shard);
    return startWrite(shard, FAR_NODE, 3000);
  }

  private static CompletableFuture<Long> startWrite(
      ScriptedShard shard, int nodeIndex, long timeoutMillis) {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = timeoutMillis * MILLISECOND;
    return shard.startWrite(nodeIndex, 0, VALUE, options);
  }

  /** Restores the links from node 0 once {@code write} has an outcome. */
  private static void assertWinsIfAcknowledged(ScriptedShard shard, CompletableFuture<Long> write) {
    shard.runUntil(write::isDone);
    shard.changeLinksFrom(0, link -> link.cutCount--);
    VersionOrderTest.assertWinsIfAcknowledged(shard, write);
  }
}
