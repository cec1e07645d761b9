package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Row;
import dev.currant.simulation.check.LinearizabilityCheck;
import dev.currant.simulation.check.LinearizabilityCheck.Position;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads without a token of a key that was just written, at round trips of 12, 70 and 62 ms. */
class DueTimeTest {
  private static final int KEY_INDEX = 0;
  private static final byte[] VALUE = {1};
  private static final int[] VOTERS = {0, 1, 2};
  private static final int MAX_READ_MILLIS = 6;

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final LinearizabilityCheck linearizability = new LinearizabilityCheck();
  private final List<CompletableFuture<Void>> reads = new ArrayList<>();
  private int immediateReadCount;

  DueTimeTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
  }

  @Test
  void constantlyWrittenKeyIsReadQuicklyAtEveryCopy() {
    scenario.addReadReplica(2);
    ScriptedShard shard = startShard();

    assertThat(countSlowReads(shard, 400, VOTERS, new int[] {0, 1, 2, 3})).isZero();
    checkAllReads(shard);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void constantlyWrittenKeyIsReadQuicklyBesideADeadVoter(int deadIndex) {
    ScriptedShard shard = startShard();
    int[] liveIndexes = IntStream.of(VOTERS).filter(index -> index != deadIndex).toArray();
    shard.killNode(deadIndex, 60_000);
    shard.runFor(200);

    assertThat(countSlowReads(shard, 400, liveIndexes, liveIndexes)).isZero();
    checkAllReads(shard);
  }

  /** Voter 0 does not hear voter 2, whose vote then commits each write long before voter 1's. */
  @Test
  void deferredVoteMakesAWriteTakeEffectAtOneInstantAtEveryCopy() {
    ScriptedShard shard = startShard();
    countSlowReads(shard, 200, new int[] {0}, VOTERS);
    shard.getLink(2, 0).cutCount++;
    countSlowReads(shard, 400, new int[] {0}, VOTERS);
    shard.getNode(1).getDiskConditions().throttleNanos = 100 * MILLISECOND;

    assertThat(countSlowReads(shard, 600, new int[] {0}, new int[] {0, 1})).isZero();
    countSlowReads(shard, 600, new int[] {0}, VOTERS);

    checkAllReads(shard);
  }

  /** An expected failure of bug 1746: no read should be slow. */
  @Test
  void knownIssueWallClockThatIsWrongByLessThanALinksDelaySlowsReads() {
    ScriptedShard shard = startShard();
    shard.getNode(2).getClock().stepWallClock(-25 * MILLISECOND);
    shard.runFor(5000);

    assertThat(countSlowReads(shard, 400, VOTERS, VOTERS)).isPositive();
    checkAllReads(shard);
  }

  @Test
  void mostReadsFallBetweenTheSharedDueTimes() {
    ScriptedShard shard = startShard();

    countSlowReads(shard, 1000, VOTERS, new int[] {2});

    assertThat(immediateReadCount).isGreaterThan(650);
    checkAllReads(shard);
  }

  @Test
  void busyMarginDelaysAWriteOnlyByItsBasePart() {
    scenario.busyReadsPerSecond = 1;
    ScriptedShard shard = startShard();
    assertThat(countSlowReads(shard, 1500, VOTERS, VOTERS)).isZero();

    CompletableFuture<Long> write = shard.startWrite(0, KEY_INDEX, VALUE, new RequestOptions());
    shard.runFor(80);
    assertThat(write).isNotDone();
    shard.runFor(25);

    assertThat(write).isCompleted();
    checkAllReads(shard);
  }

  /** Writes take effect at the near voters while voter 2 still holds unexpired watermarks. */
  @Test
  void readWithoutATokenReliesOnlyOnTheBaseHold() {
    scenario.busyReadsPerSecond = 1;
    ScriptedShard shard = startShard();
    countSlowReads(shard, 1500, VOTERS, VOTERS);

    shard.changeLinksTo(2, link -> link.cutCount++);
    countSlowReads(shard, 200, new int[] {0}, VOTERS);
    shard.changeLinksTo(2, link -> link.cutCount--);

    checkAllReads(shard);
  }

  /** A stop of 5 ms voids no clock offset, and one of 20 ms does. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void stoppedClockDelaysNoDueTime(int stopMillis) {
    ScriptedShard shard = startShard();
    countSlowReads(shard, 300, VOTERS, VOTERS);

    shard.suspendNode(1, stopMillis, /* stopsWallClock= */ true);
    shard.runFor(stopMillis + 8);
    countSlowReads(shard, 100, VOTERS, VOTERS);

    checkAllReads(shard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowThatIsNotDueIsAwaitedOnlyByASessionThatMayHaveSeenIt(boolean seenInOtherRegion) {
    ScriptedShard shard = startShard();
    long oldVersion = shard.writeKey(KEY_INDEX, VALUE);
    CompletableFuture<Long> write =
        shard.startPendingWrite(0, KEY_INDEX, VALUE, new RequestOptions());
    shard.runUntil(() -> shard.getPendingCount(0) == 0);
    RequestOptions seenOptions = createReadOptions();
    if (seenInOtherRegion) {
      seenOptions.sessionClock = shard.getReplica(1).getSessionClock();
    } else {
      seenOptions.seenClock = shard.getReplica(0).getSessionClock();
    }

    var plainRead = shard.startRead(0, KEY_INDEX, Runnable::run, createReadOptions());
    var sessionRead = shard.startRead(0, KEY_INDEX, Runnable::run, seenOptions);

    assertThat(plainRead).isCompletedWithValueMatching(read -> read.row.version == oldVersion);
    assertThat(shard.awaitSuccess(sessionRead).row.version).isEqualTo(shard.awaitSuccess(write));
    assertThat(sessionRead.join().waitReason).isEqualTo(WaitReason.DUE_TIME);
  }

  @Test
  void replacedRowThatWasNotCachedIsReadFromTheDisk() {
    ScriptedShard shard = startShard();
    var _ = shard.startPendingWrite(0, KEY_INDEX, VALUE, new RequestOptions());
    shard.runUntil(() -> shard.getPendingCount(0) == 0);

    var read = shard.startRead(0, KEY_INDEX, Runnable::run, createReadOptions());
    shard.runFor(MAX_READ_MILLIS);

    assertThat(read).isCompletedWithValueMatching(result -> result.row.version == 0);
  }

  private ScriptedShard startShard() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(1500);
    return shard;
  }

  /**
   * Sends one write, and one read to each reader, in every millisecond. Every third write of a node
   * is a delete.
   */
  private int countSlowReads(
      ScriptedShard shard, int durationMillis, int[] writerIndexes, int[] readerIndexes) {
    int slowReadCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      byte[] value = step / writerIndexes.length % 3 == 2 ? null : VALUE;
      var _ =
          shard
              .startWrite(
                  writerIndexes[step % writerIndexes.length],
                  KEY_INDEX,
                  value,
                  new RequestOptions())
              .thenAccept(version -> linearizability.recordReply(KEY_INDEX, version));
      for (int nodeIndex : readerIndexes) {
        if (step >= MAX_READ_MILLIS
            && !reads.get(reads.size() - MAX_READ_MILLIS * readerIndexes.length).isDone()) {
          slowReadCount++;
        }
        reads.add(startCheckedRead(shard, nodeIndex));
        immediateReadCount += reads.getLast().isDone() ? 1 : 0;
      }
      shard.runFor(1);
    }
    return slowReadCount;
  }

  private CompletableFuture<Void> startCheckedRead(ScriptedShard shard, int nodeIndex) {
    Position start = linearizability.getPosition(KEY_INDEX);
    return shard
        .startRead(nodeIndex, KEY_INDEX, Runnable::run, createReadOptions())
        .thenAccept(
            result -> {
              Row row = result.row;
              LinearizabilityCheck.checkRead(
                  start, row.version, row.valueLength != Row.NO_VALUE, "node " + nodeIndex);
              linearizability.recordReply(KEY_INDEX, row.version);
            });
  }

  private void checkAllReads(ScriptedShard shard) {
    reads.forEach(shard::awaitSuccess);
    assertThat(linearizability.getPosition(KEY_INDEX).version()).isPositive();
  }

  private static RequestOptions createReadOptions() {
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.tokenless = true;
    return options;
  }
}
