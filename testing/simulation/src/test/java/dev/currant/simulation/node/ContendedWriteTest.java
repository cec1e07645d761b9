package dev.currant.simulation.node;

import static dev.currant.simulation.node.VersionOrderTest.runContendedWrites;
import static dev.currant.simulation.node.VersionOrderTest.startShard;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slews, changing delays, short cuts and pauses fail no write of a contended key. */
class ContendedWriteTest {
  private static final int VOTER_COUNT = 3;
  private static final int FAR_NODE = 2;
  private static final int PAUSE_MILLIS = 100;
  private static final int WRITES_PER_MILLISECOND = 5;
  private static final byte[] VALUE = {1};

  enum Pause {
    REPLICA_THREAD,
    MACHINE_WITH_CLOCKS,
    OUTGOING_DELAY,
    INCOMING_DELAY,
    OUTGOING_LOSS,
    INCOMING_LOSS
  }

  /** Bug 440. Each set of voters pauses in turn, under 5,000 writes/s from all regions. */
  @ParameterizedTest
  @EnumSource
  void pausesFailNoWriteOfAFlashSale(Pause pause) {
    ScriptedShard shard = startShard();
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    runSale(shard, 200, writes);
    for (int voterMask = 1; voterMask < 1 << VOTER_COUNT; voterMask++) {
      setPause(shard, pause, voterMask, PAUSE_MILLIS);
      runSale(shard, PAUSE_MILLIS, writes);
      setPause(shard, pause, voterMask, 0);
      runSale(shard, 200, writes);
    }

    writes.forEach(shard::awaitSuccess);
  }

  private static void runSale(
      ScriptedShard shard, int durationMillis, List<CompletableFuture<Long>> writes) {
    for (int millis = 0; millis < durationMillis; millis++) {
      for (int count = 0; count < WRITES_PER_MILLISECOND; count++) {
        writes.add(shard.startWrite(writes.size() % VOTER_COUNT, 0, VALUE, new RequestOptions()));
      }
      shard.runFor(1);
    }
  }

  /** A {@code durationMillis} of 0 ends the pause of a link. */
  private static void setPause(
      ScriptedShard shard, Pause pause, int voterMask, int durationMillis) {
    long delayNanos = durationMillis * MILLISECOND;
    int cutCount = Integer.signum(durationMillis);
    for (int index = 0; index < VOTER_COUNT; index++) {
      if ((voterMask & (1 << index)) != 0) {
        switch (pause) {
          case REPLICA_THREAD -> shard.pauseReplicaThread(index, durationMillis);
          case MACHINE_WITH_CLOCKS ->
              shard.suspendNode(index, durationMillis, /* stopsWallClock= */ true);
          case OUTGOING_DELAY ->
              shard.changeLinksFrom(index, link -> link.extraDelayNanos = delayNanos);
          case INCOMING_DELAY ->
              shard.changeLinksTo(index, link -> link.extraDelayNanos = delayNanos);
          case OUTGOING_LOSS -> shard.changeLinksFrom(index, link -> link.cutCount = cutCount);
          case INCOMING_LOSS -> shard.changeLinksTo(index, link -> link.cutCount = cutCount);
        }
      }
    }
  }

  /** Bug 138. */
  @Test
  void slewFailsNoUnheldWrite() {
    ScriptedShard shard = startShardWithoutHold();
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);

    runContendedWrites(shard).forEach(shard::awaitSuccess);
  }

  /** Bug 138, as in seed 9011555. A faster link voids the clock offsets. */
  @Test
  void fasterLinksFailNoUnheldWrite() {
    ScriptedShard shard = startShardWithoutHold();
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 40 * MILLISECOND);
    shard.runFor(2000);
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 0);

    runContendedWrites(shard).forEach(shard::awaitSuccess);
  }

  /** Bug 224. */
  @Test
  void slowerLinkJustAfterAVotersFailureFailsNoWrite() {
    ScriptedShard shard = startShard();
    shard.killNode(1, 60_000);
    shard.runFor(100);
    shard.getLink(FAR_NODE, 0).extraDelayNanos = 30 * MILLISECOND;

    shard.awaitSuccess(startOvertakenWrite(shard));
  }

  /** Bug 301. */
  @Test
  void shortCutFailsNoWrite() {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    CompletableFuture<Long> write = startOvertakenWrite(shard);
    shard.runFor(60);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);

    shard.awaitSuccess(write);
  }

  /** Bug 301, as in seed 9102879. */
  @Test
  void timeoutAtAPeerFailsNoWriteOverASlowerLinkAtFullQuorum() {
    ScriptedShard shard = VersionOrderTest.startShardOfTwo();
    shard.getLink(1, 0).extraDelayNanos = 5 * MILLISECOND;
    CompletableFuture<Long> write = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.runFor(10);
    VersionOrderTest.runWriteUntilTimeout(shard);

    shard.awaitSuccess(write);
  }

  /** Bug 440. */
  @Test
  void delayedPacketsFailNoWrite() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.extraDelayNanos = 150 * MILLISECOND);

    shard.awaitSuccess(startOvertakenWrite(shard));
  }

  /** Starts a write at the far node, and returns once a later one of its key is acknowledged. */
  private static CompletableFuture<Long> startOvertakenWrite(ScriptedShard shard) {
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(20);
    shard.writeKey(0, VALUE);
    return write;
  }

  private static ScriptedShard startShardWithoutHold() {
    Scenario scenario = VersionOrderTest.createScenario();
    scenario.ackHold = AckHold.OFF;
    return startShard(scenario);
  }
}
