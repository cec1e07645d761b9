package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ShardCreation;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries ask the voters below W and exclude the others. The last node does not vote. */
class ExcludedSurvivorTest {
  private static final int OLD_KEY = 0;
  private static final int LOST_KEY = 1;
  private static final int NEW_KEY = 2;
  private static final byte[] VALUE = {1};

  private Scenario scenario;
  private ScriptedShard shard;
  private int readReplicaIndex;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void survivorsKeepTheirDisksIfEmptyVotersLearnTheRecordFromAReadReplica(int voterCount) {
    startShard(voterCount);
    excludeVoters(2);
    listAskedVoters().forEach(this::disconnectNode);
    listAskedVoters().forEach(this::eraseDisk);
    listAskedVoters().forEach(this::reconnectNode);
    shard.runFor(1000);

    listExcludedVoters().forEach(this::reconnectNode);

    assertOnlyOldRowRemains();
    assertThat(listExcludedVoters().map(index -> shard.getNode(index).getDiscardCount()))
        .containsOnly(0);
  }

  @Test
  void survivorKeepsItsDiskIfTheDonorOfAnEmptyVoterIsLost() {
    startShard(3);
    excludeVoters(2);
    disconnectNode(readReplicaIndex);
    interruptRebuild();
    eraseDisk(1);
    reconnectNode(2);
    shard.runFor(1000);

    reconnectNode(1);
    shard.runUntil(() -> shard.getNode(0).isServing());
    reconnectNode(readReplicaIndex);

    assertOnlyOldRowRemains();
  }

  @Test
  void excludedVoterIsRebuiltOnlyOnceItHearsAVoterWithTheKeptEntries() {
    startShard(3);
    excludeVoters(2);
    interruptRebuild();

    reconnectNode(2);
    shard.runFor(5000);
    assertThat(shard.getNode(2).getDiscardCount()).isZero();
    reconnectNode(1);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.getNode(2).getDiscardCount()).isOne();
  }

  @Test
  void pausedSurvivorKeepsItsDiskIfTheSenderOfAQueuedRecordIsGone() {
    startShard(3);
    excludeVoters(2);
    shard.pauseReplicaThread(2, 2000);
    reconnectNode(2);
    shard.runFor(100);
    listAskedVoters().forEach(index -> shard.killNode(index, 4000));
    shard.runFor(3000);

    // Neither voter may restart with its rows while the other's disk is being erased.
    listAskedVoters().forEach(index -> shard.restartWithDisk(index, new Disk(scenario.keyCount)));
    listAskedVoters().forEach(this::markDiskLost);

    assertOnlyOldRowRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWaitsForTheOperatorIfAllDonorsAreLostDuringARebuild(boolean restoresDisk) {
    startShard(3);
    excludeVoters(2);
    Disk discardedDisk = new Disk(shard.getNode(2).getDisk());
    reconnectNode(2);
    shard.runUntil(() -> shard.getNode(2).getDiscardCount() == 1);

    listAskedVoters().forEach(this::eraseDisk);
    shard.runFor(10_000);
    assertThat(IntStream.range(0, 3)).noneMatch(index -> shard.getNode(index).isServing());

    if (restoresDisk) {
      shard.restartWithDisk(2, discardedDisk);
      assertOnlyOldRowRemains();
    } else {
      assertThat(shard.getReplica(0).forceRecovery()).isFalse();
      assertThat(shard.getReplica(2).forceRecovery()).isFalse();
      startShardEmpty();
      assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).isEmpty();
    }
  }

  @Test
  void recordOfAReadReplicaDoesNotBlockAnEmptiedShard() {
    startShard(3);
    excludeVoters(1);

    IntStream.range(0, 3).forEach(this::disconnectNode);
    IntStream.range(0, 3).forEach(this::eraseDisk);
    IntStream.range(0, 3).forEach(this::reconnectNode);
    shard.runFor(1000);
    reconnectNode(2);
    startShardEmpty();

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 4"})
  void readReplicaThatKnowsMoreRecordsThanTheSurvivorsIsRebuilt(int voterCount, int recoveryCount) {
    startShard(voterCount);
    excludeVoters(recoveryCount);
    disconnectNode(readReplicaIndex);
    listAskedVoters().forEach(this::disconnectNode);
    listAskedVoters().forEach(this::eraseDisk);
    IntStream.range(0, voterCount).forEach(this::reconnectNode);
    shard.runUntil(() -> shard.getNode(0).isServing());

    reconnectNode(readReplicaIndex);

    assertOnlyOldRowRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readReplicaIsRebuiltAfterASecondLossWithEarlierClocks(int erasedCount) {
    assertThat(listHoldersAfterTwoLosses(erasedCount, -60)).isEmpty();
    assertWriteReachesAllMembers();
  }

  /** The forced recoveries before and after the loss of two disks reuse sequences. */
  @ParameterizedTest
  @CsvSource({"2, 1", "1, 1", "1, 2"})
  void readReplicaIsRebuiltAfterForcedRecoveriesFromAnExcludedSurvivor(
      int missedRecoveryCount, int laterRecoveryCount) {
    startShard(3);
    excludeVoters(missedRecoveryCount);
    disconnectNode(readReplicaIndex);
    disconnectNode(1);
    eraseDisk(0);
    reconnectNode(2);
    for (int count = 0; count < laterRecoveryCount; count++) {
      shard.getNode(0).rebootMachine();
      forceRecovery();
    }

    eraseDisk(1);
    reconnectNode(1);
    reconnectNode(readReplicaIndex);

    assertOnlyOldRowRemains();
  }

  /** The read replica hears both sides, and only voter 0 has the last record. */
  @Test
  void partitionedVotersWithDifferentRecordsDoNotRebuildAReadReplicaRepeatedly() {
    startShard(3);
    List<Disk> oldDisks =
        IntStream.range(0, 3).mapToObj(index -> new Disk(shard.getNode(index).getDisk())).toList();
    eraseVoters(2);
    shard.runUntilServing();
    shard.runFor(2000);
    for (int index : List.of(1, 2)) {
      shard.getLink(0, index).cutCount++;
      shard.getLink(index, 0).cutCount++;
    }
    IntStream.of(1, 2).forEach(this::disconnectNode);
    IntStream.of(1, 2).forEach(index -> shard.restartWithDisk(index, oldDisks.get(index)));
    IntStream.of(1, 2).forEach(this::reconnectNode);
    shard.runFor(2000);
    int discardCount = shard.getNode(readReplicaIndex).getDiscardCount();

    shard.getReplica(1).forceRecovery();
    shard.runFor(2000);
    shard.getReplica(2).forceRecovery();
    shard.runFor(20_000);

    assertThat(shard.getNode(readReplicaIndex).isServing()).isTrue();
    assertThat(shard.getNode(readReplicaIndex).getDiscardCount()).isEqualTo(discardCount + 1);
  }

  @Test
  void isolatedVoterThatMissedARecordDoesNotRebuildAReadReplica() {
    startShard(3);
    excludeVoters(1);
    int discardCount = shard.getNode(readReplicaIndex).getDiscardCount();

    shard.getLink(2, readReplicaIndex).cutCount--;
    shard.getLink(readReplicaIndex, 2).cutCount--;
    shard.runFor(10_000);

    assertThat(shard.getNode(readReplicaIndex).isServing()).isTrue();
    assertThat(shard.getNode(readReplicaIndex).getDiscardCount()).isEqualTo(discardCount);
  }

  /** The read replica discards its disk only once a voter has heard its incarnation. */
  @Test
  void emptiedShardAdoptsNoPurgeBoundFromAReadReplica() {
    startPurgedShard();
    disconnectNode(readReplicaIndex);
    eraseVoters(3);
    startShardEmpty();
    shard.runUntil(() -> shard.getNode(0).isServing());

    shard.changeLinksTo(readReplicaIndex, link -> link.cutCount--);
    shard.runFor(2000);
    shard.changeLinksFrom(readReplicaIndex, link -> link.cutCount--);

    assertWriteReachesAllMembers();
    assertThat(shard.getReplica(0).getPurgeBound()).isZero();
  }

  /** The purge bound that the read replica knows is above the versions of the emptied shard. */
  @Test
  void rebuiltReadReplicaDropsAPurgeBoundFromLeadingClocks() {
    startShard(3);
    scenario.purgePolicy = new PurgePolicy(true, SECOND);
    IntStream.range(0, 3)
        .forEach(index -> shard.getNode(index).getClock().stepWallClock(600 * SECOND));
    IntStream.range(0, 3).forEach(index -> shard.killNode(index, 0));
    shard.runUntilServing();
    long version = shard.writeKey(LOST_KEY, null);
    shard.runUntil(() -> shard.getReplica(readReplicaIndex).getPurgeBound() >= version);
    disconnectNode(readReplicaIndex);
    IntStream.range(0, 3)
        .forEach(index -> shard.getNode(index).getClock().stepWallClock(-600 * SECOND));
    eraseVoters(3);
    startShardEmpty();
    shard.runUntil(() -> shard.getNode(0).isServing());

    reconnectNode(readReplicaIndex);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).isEmpty();
    assertWriteReachesAllMembers();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readReplicaIsRebuiltAfterASecondLossWithLaterClocks(int erasedCount) {
    assertThat(listHoldersAfterTwoLosses(erasedCount, 0)).isEmpty();
  }

  /** Voters 1 and 2 accept the record concurrently, and the read replica hears both. */
  @Test
  void readReplicaThatHearsEveryAcceptanceIsRebuilt() {
    startShard(5);
    IntStream.of(1, 2).forEach(this::disconnectNode);
    shard.writeKey(LOST_KEY, VALUE);
    shard.runFor(2000);
    listExcludedVoters().forEach(this::disconnectNode);
    eraseDisk(0);
    IntStream.of(1, 2).forEach(this::reconnectNode);

    forceRecovery();
    listExcludedVoters().forEach(this::reconnectNode);

    assertOnlyOldRowRemains();
  }

  /** Voter 2 has missed the earlier records, so the last recovery reuses a sequence. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void voterOfEarlierForcedRecoveriesIsRebuiltAfterOneFromTheirExcludedVoter(int earlierCount) {
    startShard(3);
    excludeVoters(earlierCount);
    disconnectNode(1);
    eraseDisk(0);
    reconnectNode(2);
    forceRecovery();

    reconnectNode(1);

    assertOnlyOldRowRemains();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "60, 1", "60, 2"})
  void laterOfTwoSeparateRecoveriesWins(int leadSeconds, int earlierCount) {
    recoverSeparately(leadSeconds, earlierCount);

    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);

    assertOnlyRowsOfTheLaterRecoveryRemain();
  }

  /** Voters 1 and 2 exclude each other, and only voter 0 was asked in both recoveries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void survivorsOfSeparateRecoveriesKeepTheirDisksUntilTheyHearTheCommonVoter(int leadSeconds) {
    recoverSeparately(leadSeconds, /* earlierCount= */ 2);
    shard.killNode(0, 5000);

    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);
    shard.runFor(4000);

    assertThat(IntStream.of(1, 2).map(index -> shard.getNode(index).getDiscardCount()))
        .containsOnly(0);
    assertOnlyRowsOfTheLaterRecoveryRemain();
  }

  /** An expected failure: see journal/bug-585-forced-recovery-reuses-a-sequence.md. */
  @Test
  void knownIssueClocksOrderSeparateRecoveriesIfTheCommonVoterHasRebooted() {
    recoverSeparately(/* leadSeconds= */ 60, /* earlierCount= */ 2);
    shard.runFor(10_000);
    shard.getNode(0).rebootMachine();

    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);

    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).contains(1);
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).contains(0).doesNotContain(1);
  }

  /** Bug 2346. Voter 0 catches up from the excluded voter before it hears of the record. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "restart", "one-way cut"})
  void emptyVoterKeepsNoRowsOfAnExcludedDonor(String furtherFault) {
    startShard(3);
    disconnectNode(readReplicaIndex);
    loseWriteOfVoterTwo();
    disconnectNode(1);
    eraseDisk(0);
    reconnectNode(2);
    shard.runFor(3000);
    assertThat(shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(LOST_KEY))
        .isNotNull();

    if (furtherFault.equals("restart")) {
      shard.killNode(0, 0);
      shard.runFor(2000);
    } else if (furtherFault.equals("one-way cut")) {
      shard.changeLinksFrom(1, link -> link.maxPacketBytes = 0);
    }
    reconnectNode(1);
    shard.runFor(2000);
    shard.changeLinksFrom(1, link -> link.maxPacketBytes = Integer.MAX_VALUE);
    reconnectNode(readReplicaIndex);

    assertOnlyOldRowRemains();
    assertThat(shard.getNode(1).getDiscardCount()).isZero();
  }

  /** Bug 2371. Voter 0 first hears the record from its donor, whose rebuild has begun. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyVoterKeepsRowsOfARebuildingDonorOnlyAsTheLastCopy(boolean losesVoterOne) {
    startShard(3);
    disconnectNode(readReplicaIndex);
    loseWriteOfVoterTwo();
    disconnectNode(1);
    eraseDisk(0);
    reconnectNode(2);
    shard.runFor(3000);
    shard.getLink(0, 1).cutCount++;
    shard.getLink(1, 0).cutCount++;
    shard.pauseReplicaThread(0, 1000);
    reconnectNode(1);
    shard.runUntil(() -> shard.getNode(2).getDiscardCount() == 1);
    disconnectNode(1);
    shard.runFor(4000);

    if (losesVoterOne) {
      eraseDisk(1);
    }
    shard.getLink(0, 1).cutCount--;
    shard.getLink(1, 0).cutCount--;
    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).hasSize(losesVoterOne ? 4 : 0);
  }

  /** An expected failure: see journal/bug-2346-empty-voter-copies-excluded-voter.md. */
  @Test
  void knownIssueEmptyVoterKeepsRowsOfAnExcludedDonorThatHasAnEarlierRecord() {
    startShard(3);
    disconnectNode(1);
    shard.getNode(0).rebootMachine();
    forceRecovery();
    reconnectNode(1);
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    disconnectNode(readReplicaIndex);
    loseWriteOfVoterTwo();
    disconnectNode(1);
    eraseDisk(0);
    reconnectNode(2);
    shard.runFor(3000);

    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);

    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).contains(0);
  }

  /** Bug 2343. Voter 1 has a record that excluded voter 2, and misses the next one. */
  @Test
  void voterThatWaitsForTheCommonVoterCanBeForced() {
    startShard(3);
    excludeVoters(1);
    reconnectNode(2);
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).hasSize(4);
    disconnectNode(1);
    shard.getNode(0).rebootMachine();
    forceRecovery();
    shard.writeKey(NEW_KEY, VALUE);
    disconnectNode(0);
    shard.killNode(1, 0);
    reconnectNode(1);
    shard.runFor(3000);
    assertThat(shard.getReplica(1).describeStatus().get("waiting_for")).contains("send it twice");

    assertThat(shard.getReplica(1).forceRecovery()).isFalse();
    shard.runFor(3000);
    assertThat(shard.getReplica(1).forceRecovery()).isTrue();

    shard.runUntil(() -> shard.getNode(1).isServing());
    reconnectNode(0);
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(4);
  }

  /** Bug 2160. */
  @Test
  void excludedVoterWithLeadingClocksIsRebuilt() {
    recoverSeparately(/* leadSeconds= */ 60, /* earlierCount= */ 0);

    IntStream.of(1, readReplicaIndex).forEach(this::reconnectNode);

    assertOnlyRowsOfTheLaterRecoveryRemain();
  }

  /**
   * Forced recoveries exclude voter 2 while the others' clocks lead, and a later one excludes voter
   * 1. {@link #LOST_KEY} is written between them, and {@link #NEW_KEY} afterwards.
   */
  private void recoverSeparately(int leadSeconds, int earlierCount) {
    startShard(3);
    IntStream.of(2, readReplicaIndex).forEach(this::disconnectNode);
    for (int index : List.of(0, 1)) {
      shard.getNode(index).getClock().stepWallClock(leadSeconds * SECOND);
      shard.killNode(index, 0);
    }
    shard.runFor(100);
    shard.runUntil(() -> shard.getNode(0).isServing() && shard.getNode(1).isServing());
    excludeVoters(earlierCount);
    // Reverts the second of voter 2's two disconnections.
    reconnectNode(2);
    disconnectNode(1);
    shard.getNode(0).getClock().stepWallClock(-leadSeconds * SECOND);
    shard.runFor(2000);
    eraseDisk(0);
    reconnectNode(2);
    forceRecovery();
    shard.writeKey(NEW_KEY, VALUE);
  }

  /** A forced recovery gives up {@link #LOST_KEY}. Voter 2 has it, and stays disconnected. */
  private void loseWriteOfVoterTwo() {
    disconnectNode(1);
    shard.writeKey(LOST_KEY, VALUE);
    shard.runFor(2000);
    disconnectNode(2);
    eraseDisk(0);
    reconnectNode(1);
    forceRecovery();
  }

  private void assertOnlyRowsOfTheLaterRecoveryRemain() {
    assertOnlyOldRowRemains();
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(4);
    assertWriteReachesAllMembers();
  }

  private void startShard(int voterCount) {
    scenario = new Scenario(1, voterCount, voterCount / 2 + 1);
    scenario.setRoundTripsMillis(DoubleStream.generate(() -> 20).limit(10).toArray());
    readReplicaIndex = scenario.addReadReplica(0);
    shard = new ScriptedShard(scenario);
    IntStream.range(0, voterCount).forEach(index -> shard.getNode(index).allowDiscard());
    shard.writeKey(OLD_KEY, VALUE);
    shard.runFor(1000);
  }

  /**
   * Erases all voters, and later the first {@code erasedCount}; voter 2 otherwise gets its first
   * disk back. Their wall clocks step in between, while the read replica is away. Returns the
   * holders of a write from before the second loss.
   */
  private List<Integer> listHoldersAfterTwoLosses(int erasedCount, int stepSeconds) {
    startShard(3);
    Disk oldDisk = new Disk(shard.getNode(2).getDisk());
    IntStream.range(0, 3)
        .forEach(index -> shard.getNode(index).getClock().stepWallClock(-stepSeconds * SECOND));
    eraseVoters(3);
    startShardEmpty();
    shard.runUntilServing();
    shard.writeKey(LOST_KEY, VALUE);
    shard.runFor(5000);
    disconnectNode(readReplicaIndex);
    IntStream.range(0, 3)
        .forEach(index -> shard.getNode(index).getClock().stepWallClock(stepSeconds * SECOND));
    disconnectNode(2);
    shard.restartWithDisk(2, oldDisk);
    markDiskLost(2);
    eraseVoters(erasedCount);
    reconnectNode(2);
    if (erasedCount == 3) {
      startShardEmpty();
    }
    shard.runUntil(() -> shard.getNode(0).isServing());
    reconnectNode(readReplicaIndex);
    return shard.listHoldersAfterRecovery(LOST_KEY);
  }

  private void startPurgedShard() {
    startShard(3);
    scenario.purgePolicy = new PurgePolicy(true, SECOND);
    IntStream.range(0, 3).forEach(index -> shard.killNode(index, 0));
    shard.runUntilServing();
    long version = shard.writeKey(LOST_KEY, null);
    shard.runUntil(() -> shard.getReplica(readReplicaIndex).getPurgeBound() >= version);
  }

  private void eraseVoters(int erasedCount) {
    IntStream.range(0, erasedCount).forEach(this::disconnectNode);
    IntStream.range(0, erasedCount).forEach(this::eraseDisk);
    IntStream.range(0, erasedCount).forEach(this::reconnectNode);
  }

  private void startShardEmpty() {
    shard.runUntil(
        () -> shard.getReplica(0).createShard(/* wasErased= */ true) == ShardCreation.CREATED);
  }

  /** Ends with a write that the excluded voters lack. */
  private void excludeVoters(int recoveryCount) {
    listExcludedVoters().forEach(this::disconnectNode);
    for (int count = 0; count < recoveryCount; count++) {
      shard.getNode(0).rebootMachine();
      forceRecovery();
    }
    shard.writeKey(LOST_KEY, VALUE);
    shard.runFor(2000);
  }

  private void forceRecovery() {
    shard.runFor(2000);
    shard.getReplica(0).forceRecovery();
    shard.runUntil(() -> shard.getNode(0).isServing());
  }

  /** Leaves voter 0 with the record but no rows, and its donor, voter 1, cut off. */
  private void interruptRebuild() {
    eraseDisk(0);
    shard.pauseCatchUp(0, 2000);
    shard.runFor(1000);
    disconnectNode(1);
    shard.killNode(0, 0);
    markDiskLost(0);
  }

  private void eraseDisk(int nodeIndex) {
    shard.restartWithDisk(nodeIndex, new Disk(scenario.keyCount));
    markDiskLost(nodeIndex);
  }

  private void markDiskLost(int nodeIndex) {
    shard.runUntil(() -> shard.getNode(nodeIndex).getProcess() != null);
    shard.getReplica(nodeIndex).markDiskLost();
  }

  private void disconnectNode(int nodeIndex) {
    shard.changeLinksFrom(nodeIndex, link -> link.cutCount++);
    shard.changeLinksTo(nodeIndex, link -> link.cutCount++);
  }

  private void reconnectNode(int nodeIndex) {
    shard.changeLinksFrom(nodeIndex, link -> link.cutCount--);
    shard.changeLinksTo(nodeIndex, link -> link.cutCount--);
  }

  private IntStream listAskedVoters() {
    return IntStream.range(0, scenario.writeQuorum);
  }

  private IntStream listExcludedVoters() {
    return IntStream.range(scenario.writeQuorum, scenario.replicaCount);
  }

  private void assertWriteReachesAllMembers() {
    shard.writeKey(LOST_KEY, VALUE);
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).hasSize(scenario.replicaCount + 1);
  }

  private void assertOnlyOldRowRemains() {
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(scenario.replicaCount + 1);
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).isEmpty();
  }
}
