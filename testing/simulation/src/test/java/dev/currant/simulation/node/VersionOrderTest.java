package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes without {@code CLOCK}, {@code BEFORE} and {@code AFTER} keep their real-time order. */
class VersionOrderTest {
  private static final int FAR_NODE = 2;
  private static final byte[] VALUE = {1};

  static Scenario createScenario() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    return scenario;
  }

  static ScriptedShard startShard() {
    return startShard(createScenario());
  }

  static ScriptedShard startShardOfTwo() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(70);
    return startShard(scenario);
  }

  static ScriptedShard startShard(Scenario scenario) {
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

  /** Bug 118. */
  @Test
  void writeOfTwoResumedVotersDoesNotLoseToAnEarlierOne() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount++);
    shard.suspendNode(0, 400, true);
    shard.suspendNode(1, 400, true);
    shard.runFor(200);
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<Long> first = shard.startWrite(FAR_NODE, 0, VALUE, options);
    shard.runFor(200);
    assertThat(first).isCompletedExceptionally();

    CompletableFuture<Long> second = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.awaitSuccess(second);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount--);

    assertWinsIfAcknowledged(shard, second);
  }

  /** Bug 215. The clock steps by less than the stop, or not at all if the peer stops next. */
  @ParameterizedTest
  @CsvSource({"20, 0", "50, 0", "400, 400"})
  void stopWithoutAClockStepLosesNoWriteAtFullQuorum(long stopMillis, long peerStopMillis) {
    ScriptedShard shard = startShardOfTwo();
    shard.getLink(0, 1).cutCount++;
    shard.runFor(35);
    shard.suspendNode(1, stopMillis, true);
    shard.runFor(stopMillis - 10);
    runWriteUntilTimeout(shard);

    CompletableFuture<Long> second = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.suspendNode(0, peerStopMillis, true);
    shard.getLink(0, 1).cutCount--;

    assertWinsIfAcknowledged(shard, second);
  }

  @Test
  void timeoutsAtAPeerFailNoWriteAtFullQuorum() {
    ScriptedShard shard = startShardOfTwo();
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      writes.add(shard.startWrite(1, 0, VALUE, new RequestOptions()));
      runWriteUntilTimeout(shard);
    }

    writes.forEach(shard::awaitSuccess);
  }

  @Test
  void stopBesideAPeersTimeoutFailsNoWriteOfAnotherKeyAtFullQuorum() {
    ScriptedShard shard = startShardOfTwo();
    shard.suspendNode(1, 100, true);
    shard.runFor(90);
    runWriteUntilTimeout(shard);

    shard.awaitSuccess(shard.startWrite(1, 1, VALUE, new RequestOptions()));
  }

  /** Bug 218. Node 1's stream cannot bring the write of the isolated node 0. */
  @ParameterizedTest
  @ValueSource(longs = {20, 30})
  void resumedNodeAcknowledgesNoWriteBelowAnIsolatedPeersUnknownOne(long stopMillis) {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, stopMillis, true);
    shard.runFor(stopMillis - 10);
    runWriteUntilTimeout(shard);

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runUntil(second::isDone);
    shard.changeLinksFrom(0, link -> link.cutCount--);

    assertWinsIfAcknowledged(shard, second);
  }

  /** Bug 222. A slew during the 350 ms without packets would shift the offset as the stop does. */
  @Test
  void packetGapDoesNotHideAShortStop() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.getLink(1, FAR_NODE).cutCount++;
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, 30, true);
    shard.runFor(20);
    runWriteUntilTimeout(shard);

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(350);
    shard.getLink(1, FAR_NODE).cutCount--;
    shard.runUntil(second::isDone);
    shard.changeLinksFrom(0, link -> link.cutCount--);

    assertWinsIfAcknowledged(shard, second);
  }

  /** Bug 220. Key 0 is written during node 1's stop. Node 1 then writes, and slews by the stop. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, true"})
  void slewAfterAStopDoesNotConfirmALowStamp(int keyIndex, boolean isolatesNode) {
    ScriptedShard shard = startShard();
    long firstVersion = writeDuringSuspend(shard, 1);
    int cutCount = isolatesNode ? 1 : 0;
    shard.changeLinksFrom(1, link -> link.cutCount += cutCount);
    shard.changeLinksTo(1, link -> link.cutCount += cutCount);
    CompletableFuture<Long> second = startWriteWithLongTimeout(shard, 1, keyIndex);
    shard.getNode(1).getClock().changeSlew(83_333);
    shard.runFor(3600);
    shard.getNode(1).getClock().changeSlew(-83_333);
    shard.changeLinksFrom(1, link -> link.cutCount -= cutCount);
    shard.changeLinksTo(1, link -> link.cutCount -= cutCount);
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(firstVersion);
  }

  /** Bug 221. The restarted node 1 hears only the node whose clocks lag. */
  @Test
  void restartOfAPeerDoesNotConfirmALowStamp() {
    ScriptedShard shard = startShard();
    long firstVersion = writeDuringSuspend(shard, FAR_NODE);
    shard.changeLinksFrom(0, link -> link.cutCount++);
    shard.changeLinksTo(0, link -> link.cutCount++);
    shard.killNode(1, 3000);
    CompletableFuture<Long> second = startWriteWithLongTimeout(shard, FAR_NODE, 0);
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(firstVersion);
  }

  private static CompletableFuture<Long> startWriteWithLongTimeout(
      ScriptedShard shard, int nodeIndex, int keyIndex) {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 12_000 * MILLISECOND;
    return shard.startWrite(nodeIndex, keyIndex, VALUE, options);
  }

  /** A pause above 250 ms refuses a write that is not logged yet, since its client may be gone. */
  @ParameterizedTest
  @CsvSource({"20, 250", "80, 250", "80, 800"})
  void pauseOfTheCoordinatorFailsNoWriteOfAContendedKey(long startMillis, long pauseMillis) {
    ScriptedShard shard = startShard();
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(startMillis);
    shard.pauseReplicaThread(FAR_NODE, pauseMillis);
    shard.writeKey(0, VALUE);

    shard.awaitSuccess(write);
  }

  /** Bug 224. */
  @ParameterizedTest
  @ValueSource(longs = {20, 30, 40})
  void jitterFailsNoWriteOfAContendedKey(long jitterMillis) {
    ScriptedShard shard = startShard();
    SplittableRandom random = new SplittableRandom(1);
    Runnable delayUpdater =
        () -> {
          for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
            shard.changeLinksFrom(
                nodeIndex,
                link ->
                    link.extraDelayNanos =
                        Math.max(
                            link.extraDelayNanos - 2 * MILLISECOND,
                            random.nextLong(jitterMillis * MILLISECOND)));
          }
        };

    assertThat(runContendedWrites(shard, delayUpdater))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isEmpty();
  }

  /** Bug 127. A delay that grows by as much can hide the stop. */
  @ParameterizedTest
  @CsvSource({"25, false", "45, false", "25, true", "45, true"})
  void shortStopKeepsTheOrderAcrossKeys(long stopMillis, boolean hidesStop) {
    Scenario scenario = createScenario();
    scenario.setRoundTripsMillis(6, 70, 64);
    scenario.ackHold = AckHold.OFF;
    ScriptedShard shard = startShard(scenario);
    long extraDelayNanos = hidesStop ? stopMillis * MILLISECOND : 0;
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = extraDelayNanos);
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, stopMillis, true);
    shard.runFor(stopMillis - 25);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(25);
    assertThat(first).isCompleted();

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 1, VALUE, new RequestOptions());
    shard.runUntil(second::isDone);

    assertThat(second.exceptionally(_ -> Long.MAX_VALUE).join()).isGreaterThan(first.join());
  }

  /** Bug 217. After both stops, the offset between nodes 1 and 2 is what it was before. */
  @ParameterizedTest
  @ValueSource(longs = {800, 2000})
  void earlierStopOfAPeerDoesNotConfirmALowStamp(long stopMillis) {
    ScriptedShard shard = startShard();
    shard.getLink(1, FAR_NODE).cutCount++;
    shard.getLink(FAR_NODE, 1).cutCount++;
    shard.runFor(35);
    shard.suspendNode(1, stopMillis, true);
    shard.runFor(stopMillis - 35);
    shard.getLink(0, FAR_NODE).cutCount++;
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, stopMillis, true);
    shard.runFor(stopMillis - 100);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(100);
    assertThat(first).isCompleted();

    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.getLink(1, FAR_NODE).cutCount--;
    shard.getLink(FAR_NODE, 1).cutCount--;

    assertWinsIfAcknowledged(shard, second);
  }

  /** Bug 216. The restart steps the shard's clock between the echoes of nodes 1 and 2. */
  @Test
  void clockStepBetweenTwoPeersEchoesFailsNoWrite() {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(20, 120, 300, 300, 100, 300, 20, 300, 300, 300);
    ScriptedShard shard = startShard(scenario);
    shard.killNode(3, 60_000);
    RequestOptions options = new RequestOptions();
    options.timeoutNanos += 300 * MILLISECOND; // The round trip before the stamp.

    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      if (index == 100) {
        shard.killNode(4, 1);
      }
      writes.add(shard.startWrite(index % 2, 0, VALUE, options));
      shard.runFor(5);
    }

    writes.forEach(shard::awaitSuccess);
  }

  /** Bug 138. */
  @ParameterizedTest
  @CsvSource({"0, 83333", "0, -83333", "1, 83333", "1, -83333", "2, 83333", "2, -83333"})
  void slewFailsNoWriteOfAContendedKey(int nodeIndex, int slewPpm) {
    ScriptedShard shard = startShard();
    shard.getNode(nodeIndex).getClock().changeSlew(slewPpm);

    assertThat(runContendedWrites(shard))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isEmpty();
  }

  /** Writes one key through three voters for 2 s, and returns the finished writes. */
  static List<CompletableFuture<Long>> runContendedWrites(ScriptedShard shard) {
    return runContendedWrites(shard, () -> {});
  }

  static List<CompletableFuture<Long>> runContendedWrites(
      ScriptedShard shard, Runnable beforeWrite) {
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      beforeWrite.run();
      writes.add(shard.startWrite(index % 3, 0, VALUE, new RequestOptions()));
      shard.runFor(2);
    }
    writes.forEach(write -> shard.runUntil(write::isDone));
    return writes;
  }

  /**
   * Writes through node 0, and takes 10 ms. A coordinator that logged at once would say UNKNOWN.
   */
  static void runWriteUntilTimeout(ScriptedShard shard) {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 9 * MILLISECOND;
    CompletableFuture<Long> write = shard.startWrite(0, 0, VALUE, options);
    shard.runFor(10);
    assertThat(write).isCompletedExceptionally();
  }

  static void assertWinsIfAcknowledged(ScriptedShard shard, CompletableFuture<Long> write) {
    shard.runFor(4000);
    assertThat(
            shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0).getVersion())
        .isLessThanOrEqualTo(write.exceptionally(_ -> Long.MAX_VALUE).resultNow());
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
