package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every voter finds a key missing from its deadline on and not before, by the true time, whatever
 * error the shard's time or one voter's has.
 */
class ExpiryInstantTest {
  private static final long HOUR = 3600 * SECOND;

  /** The default clock error, and the rounding of a lead to milliseconds. */
  private static final long TOLERANCE_NANOS = 3 * MILLISECOND;

  private static final long JITTER_PERIOD_MILLIS = 60;
  private static final Update CREATION =
      new Update.Replace(
          new byte[1],
          Update.Condition.ABSENT,
          /* expectedValue= */ null,
          /* returnsValue= */ false,
          Expiry.NONE);

  private final Scenario scenario = new Scenario(1, 3, 2);
  private ScriptedShard shard;

  /** The links to these voters have jitter, which keeps them from being measured. */
  private List<Integer> jitteredNodeIndexes = List.of();

  /** The time that a majority of the wall clocks shows, minus the simulation's. */
  private long wallOffsetNanos = MachineClock.EPOCH_NANOS;

  /** Bug 1911. The restarted voter's time lags by one link's delay. Voter 1 is the sequencer. */
  @ParameterizedTest
  @CsvSource({
    "0, 100, 0",
    "1, 100, 0",
    "2, 100, 0",
    "0, 34, 0",
    "1, 34, 0",
    "1, 100, 45",
    "1, 100, 1000",
    "1, 100, -1000"
  })
  void voterWithUnmeasuredLinksMovesNoDeadline(
      int nodeIndex, double roundTripMillis, long leadMillis) {
    startShard(roundTripMillis);
    stepWallClocks(-leadMillis * MILLISECOND);
    jitteredNodeIndexes = List.of(nodeIndex);
    restartVoters(nodeIndex);

    assertExpiryAt(writeKey(2000));
  }

  /** Bug 1911. */
  @Test
  void votersThatRestartInTurnLoseTheirLagOnceTheLinksAreMeasured() {
    startShard(100);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      jitteredNodeIndexes = List.of(nodeIndex);
      restartVoters(nodeIndex);
      jitteredNodeIndexes = List.of();
      runFor(2000);
    }

    assertShardTimesAreTrue();
    assertExpiryAt(writeKey(2000));
  }

  @Test
  void votersThatRestartTogetherLoseTheirLagOnceTheLinksAreMeasured() {
    startShard(100);
    jitteredNodeIndexes = List.of(0, 1, 2);
    restartVoters(0, 1, 2);
    assertExpiryAt(writeKey(2000));
    jitteredNodeIndexes = List.of();
    runFor(2000);

    assertShardTimesAreTrue();
  }

  /** Bug 1911. The whole shard lags by a link's delay, which counts as no lead. */
  @Test
  void shardWithOnlyUnmeasuredLinksReturnsNoValueLate() {
    startShard(30);
    jitteredNodeIndexes = List.of(0, 1, 2);
    restartVoters(0, 1, 2);

    assertExpiryAt(writeKey(2000));
  }

  /**
   * Bugs 1911 and 2404. The error is below a link's delay, so no packet contradicts the wrong
   * clock. Voter 1 is the sequencer.
   */
  @ParameterizedTest
  @CsvSource({
    "0, -30, false, true",
    "2, -45, false, true",
    "1, 30, false, true",
    "1, -30, true, true",
    "1, 45, true, true",
    "1, 30, false, false",
    "1, 45, true, false",
    "1, -30, true, false"
  })
  void restartBesideASlightlyWrongWallClockMovesNoDeadline(
      int nodeIndex, long errorMillis, boolean restartsAllVoters, boolean hasJitter) {
    startShard(100);
    shard.getNode(nodeIndex).getClock().stepWallClock(errorMillis * MILLISECOND);
    List<Integer> restartedIndexes = restartsAllVoters ? List.of(0, 1, 2) : List.of(nodeIndex);
    jitteredNodeIndexes = hasJitter ? restartedIndexes : List.of();
    restartVoters(restartedIndexes.stream().mapToInt(Integer::intValue).toArray());

    assertExpiryAt(writeKey(2000));
    jitteredNodeIndexes = List.of();
    assertExpiryAt(writeKey(2000));
  }

  /** An expected failure: see journal/bug-2405-two-voters-follow-a-lagging-clock.md. */
  @Test
  void knownIssueTwoVotersFollowALaggingWallClock() {
    startShard(100);
    shard.killNode(2, /* downMillis= */ 120_000);
    shard.getNode(0).getClock().stepWallClock(-SECOND);
    shard.runFor(60_000);
    long deadlineMillis = writeKey(1000);
    runFor(deadlineMillis + 15 - getWallMillis());

    assertThat(shard.awaitSuccess(new ScriptedCounter(shard).startPlainRead(1)).row.copyValue())
        .isNotNull();
  }

  /** The deadline clock counts such a lead as none. */
  @ParameterizedTest
  @ValueSource(longs = {-15, 15})
  void smallStepOfTheWallClocksMovesTheExpiry(long stepMillis) {
    startShard(100);
    stepWallClocks(stepMillis * MILLISECOND);
    runFor(2000);

    assertExpiryAt(writeKey(2000));
  }

  /** Bug 1301. The voter resumes 1 s past its durable clock, and its peers follow. */
  @ParameterizedTest
  @CsvSource({"2, 50", "3, 50", "2, 400", "3, 400"})
  void quickRestartExpiresNoFinalRowEarly(int featureLevel, long maxHoldMillis) {
    scenario.initialFeatureLevel = featureLevel;
    scenario.maxHoldNanos = maxHoldMillis * MILLISECOND;
    scenario.setRoundTripsMillis(12, 400, 400);
    shard = new ScriptedShard(scenario);
    runFor(3000);
    long deadlineMillis = writeKey(3000);
    runFor(deadlineMillis - 700 - getWallMillis());

    shard.killNode(2, /* downMillis= */ 10);

    assertExpiryAt(deadlineMillis);
  }

  /** Bug 1301. The first status of the move's source steps the time of shard 0 by an hour. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveFromALeadingShardExpiresNoFinalRowEarly(boolean probesByUpdate) {
    scenario.initialFeatureLevel = FeatureLevel.RELEASE_0_3;
    scenario.setRoundTripsMillis(12, 400, 400);
    startShardBeforeAMoveFromALeadingOne();
    long deadlineMillis = (wallOffsetNanos + 41 * SECOND) / MILLISECOND;
    runFor(deadlineMillis - 4000 - getWallMillis());
    writeKey(4000);
    shard.runUntil(() -> shard.getClockLeadNanos(0) > HOUR / 2);
    assertThat(new ScriptedCounter(shard).getRow(0).getAttributes().isDeadlineFinal()).isTrue();
    assertThat(deadlineMillis - getWallMillis()).isGreaterThan(600);

    if (probesByUpdate) {
      assertThat(shard.awaitSuccess(startCreation(0)).isApplied()).isTrue();
      assertThat(getWallMillis()).isGreaterThanOrEqualTo(deadlineMillis);
    } else {
      assertExpiryAt(deadlineMillis);
    }
  }

  /** Bug 2001. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void crashJustAfterAStepOfTheShardTimeExpiresNoKey(int nodeIndex) {
    scenario.setRoundTripsMillis(12, 70, 62);
    startShardBeforeAMoveFromALeadingOne();
    writeKey(HOUR / 2 / MILLISECOND);
    runFor((wallOffsetNanos + 39 * SECOND) / MILLISECOND - getWallMillis());
    shard.runUntil(() -> shard.getClockLeadNanos(nodeIndex) > HOUR / 2);
    runFor(30);

    shard.killNode(nodeIndex, /* downMillis= */ 2000);
    runFor(10_000);

    assertThat(shard.awaitSuccess(startCreation(0)).isApplied()).isFalse();
  }

  /** Bug 1302. Neither voter can tell which of the two wall clocks is wrong. */
  @ParameterizedTest
  @CsvSource({"3600000, 4000", "3600000, 300", "0, 4000", "0, -4000", "0, -300"})
  void votersThatStartTogetherFollowNoWrongClock(long leadMillis, long errorMillis) {
    shard = new ScriptedShard(scenario);
    CorrectedClockExpiryTest.restartWithCorrectedClocks(shard, 0, leadMillis * MILLISECOND);
    shard.getNode(0).getClock().stepWallClock(errorMillis * MILLISECOND);
    shard.killNode(2, /* downMillis= */ 60_000);
    shard.killNode(0, /* downMillis= */ 6000);
    shard.killNode(1, /* downMillis= */ 6000);
    runFor(12_000);
    long deadlineMillis = writeKey(6000);

    assertExpiryAt(deadlineMillis);
  }

  /** Bug 1302. */
  @ParameterizedTest
  @ValueSource(longs = {-4000, 4000})
  void lockThatIsTakenBesideAWrongClockKeepsItsTtlWhenTheThirdVoterReturns(long errorMillis) {
    shard = new ScriptedShard(scenario);
    shard.getNode(0).getClock().stepWallClock(errorMillis * MILLISECOND);
    shard.killNode(2, /* downMillis= */ 13_000);
    shard.killNode(0, /* downMillis= */ 6000);
    shard.killNode(1, /* downMillis= */ 6000);
    runFor(12_000);
    RequestOptions options = new RequestOptions();
    options.ttlMillis = 6000;
    shard.awaitSuccess(shard.startWrite(1, 0, new byte[1], options));
    runFor(5000);

    assertThat(shard.awaitSuccess(startCreation(1)).isApplied()).isFalse();
  }

  /** An expected failure: see journal/narrowed-promises.md. The read should return the value. */
  @Test
  void knownIssueOneWrongClockFailsAReadAfterTwoVotersStartTogether() {
    shard = new ScriptedShard(scenario);
    shard.getNode(0).getClock().stepWallClock(4 * SECOND);
    shard.killNode(2, /* downMillis= */ 60_000);
    shard.killNode(0, /* downMillis= */ 6000);
    shard.killNode(1, /* downMillis= */ 6000);
    runFor(12_000);
    writeKey(6000);
    runFor(2500);

    var read = new ScriptedCounter(shard).startPlainRead(1);
    shard.runUntil(read::isDone);

    assertThat(read.exceptionNow()).hasMessageStartingWith("DEADLINE");
  }

  /** Bug 1302. Only the wall clock of voter 0 has passed the new deadline. */
  @Test
  void absoluteDeadlineThatOneWrongClockHasPassedDeletesNoKey() {
    shard = new ScriptedShard(scenario);
    shard.getNode(0).getClock().stepWallClock(4 * SECOND);
    shard.killNode(2, /* downMillis= */ 60_000);
    shard.killNode(0, /* downMillis= */ 6000);
    shard.killNode(1, /* downMillis= */ 6000);
    runFor(12_000);
    writeKey(60_000);
    long deadlineMillis = getWallMillis() + 2000;
    Update expire = new Update.Expire(new Expiry(Expiry.Kind.ABSOLUTE, deadlineMillis), 0, false);

    shard.awaitSuccess(
        new ScriptedCounter(shard).startUpdates(0, List.of(expire), new RequestOptions()));

    assertExpiryAt(deadlineMillis);
  }

  private void startShard(double roundTripMillis) {
    scenario.setRoundTripsMillis(roundTripMillis, roundTripMillis * 1.4, roundTripMillis * 1.2);
    shard = new ScriptedShard(scenario);
    runFor(3000);
    writeKey(600_000);
    runFor(2000);
  }

  /**
   * Shard 1 leads by an hour. At 40 s, it starts to move a slot other than the key's to shard 0.
   */
  private void startShardBeforeAMoveFromALeadingOne() {
    BitSet slots = new BitSet();
    int keySlot = Slots.computeSlot(new ScriptedShard(scenario).getKey(0));
    slots.set((keySlot + 1) % Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(15 * SECOND, new SlotMove(1, 0, 1, slots)));
    scenario.moves.add(new ScheduledMove(40 * SECOND, new SlotMove(2, 1, 0, slots)));
    shard = new ScriptedShard(scenario);
    CorrectedClockExpiryTest.restartWithCorrectedClocks(shard, 1, HOUR);
  }

  private void restartVoters(int... nodeIndexes) {
    for (int nodeIndex : nodeIndexes) {
      shard.killNode(nodeIndex, /* downMillis= */ 5000);
    }
    runFor(10_000);
    shard.runUntilServing();
  }

  private void stepWallClocks(long stepNanos) {
    wallOffsetNanos += stepNanos;
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      shard.getNode(nodeIndex).getClock().stepWallClock(stepNanos);
    }
  }

  private void runFor(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      long delayNanos = getWallMillis() / JITTER_PERIOD_MILLIS % 4 * 5 * MILLISECOND;
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        boolean hasJitter = jitteredNodeIndexes.contains(nodeIndex);
        shard.changeLinksTo(nodeIndex, link -> link.extraDelayNanos = hasJitter ? delayNanos : 0);
      }
      shard.runFor(1);
    }
  }

  /** Returns the deadline. */
  private long writeKey(long ttlMillis) {
    long deadlineMillis = getWallMillis() + ttlMillis;
    RequestOptions options = new RequestOptions();
    options.attributes = options.attributes.withDeadline(deadlineMillis);
    CompletableFuture<Long> write = shard.startWrite(0, 0, new byte[1], options);
    runFor(500);
    assertThat(write).isCompleted();
    return deadlineMillis;
  }

  private CompletableFuture<UpdateReply> startCreation(int nodeIndex) {
    return new ScriptedCounter(shard)
        .startUpdates(nodeIndex, List.of(CREATION), ScriptedCounter.createLongDeadlineOptions())
        .thenApply(List::getFirst);
  }

  /** Reads the key at every serving voter every 2 ms, until 100 ms after its deadline. */
  private void assertExpiryAt(long deadlineMillis) {
    long deadlineNanos = deadlineMillis * MILLISECOND;
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    while (getWallMillis() < deadlineMillis + 100) {
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        if (shard.getNode(nodeIndex).isServing()) {
          checks.add(startCheckedRead(nodeIndex, /* confidence= */ 0, deadlineNanos));
          checks.add(startCheckedRead(nodeIndex, /* confidence= */ 1, deadlineNanos));
        }
      }
      runFor(2);
    }
    for (int count = 0;
        count < 80 && !checks.stream().allMatch(CompletableFuture::isDone);
        count++) {
      runFor(100);
    }
    checks.forEach(shard::awaitSuccess);
  }

  private CompletableFuture<Void> startCheckedRead(
      int nodeIndex, double confidence, long deadlineNanos) {
    RequestOptions options = ScriptedCounter.createLongDeadlineOptions();
    options.confidence = confidence;
    long startNanos = getWallNanos();
    return shard
        .startRead(nodeIndex, 0, shard.getProcess(nodeIndex).getReplicaThread(), options)
        .thenAccept(
            result -> {
              boolean isMissing = result.row.copyValue() == null;
              long errorNanos =
                  isMissing ? deadlineNanos - getWallNanos() : startNanos - deadlineNanos;
              assertThat(errorNanos)
                  .as("%s at voter %d", isMissing ? "early expiry" : "late value", nodeIndex)
                  .isLessThanOrEqualTo(TOLERANCE_NANOS);
            });
  }

  private void assertShardTimesAreTrue() {
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      assertThat(shard.getClockLeadNanos(nodeIndex)).isBetween(-8 * MILLISECOND, TOLERANCE_NANOS);
    }
  }

  private long getWallMillis() {
    return getWallNanos() / MILLISECOND;
  }

  private long getWallNanos() {
    return wallOffsetNanos + shard.getCluster().getShard(0).getContext().getNowNanos();
  }
}
