package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.ShardCreation;
import dev.currant.core.spi.Generation;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with one read replica is erased and created again, and its old disks return. */
class GenerationTest {
  private static final int OLD_KEY = 0;
  private static final int NEW_KEY = 1;
  private static final byte[] VALUE = {1};

  private Scenario scenario;
  private ScriptedShard shard;
  private List<Disk> oldDisks;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 2", "3, 3", "5, 3"})
  void emptyDisksServeOnlyAfterTheShardIsCreated(int voterCount, int writeQuorum) {
    startShard(voterCount, writeQuorum);
    eraseVoters();
    shard.runFor(5000);
    assertThat(listVoters()).noneMatch(index -> shard.getReplica(index).forceRecovery());
    shard.runFor(5000);
    assertNoVoterVotes();

    createShard();

    assertOnlyNewRowExists();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 2", "5, 3"})
  void newShardRecordsNoLoss(int voterCount, int writeQuorum) {
    startShard(voterCount, writeQuorum);
    eraseVoters();
    shard.runUntil(() -> shard.getReplica(0).createShard(false) == ShardCreation.CREATED);

    assertOnlyNewRowExists();
    assertThat(shard.getReplica(0).getGeneration().loss().sequence()).isZero();
  }

  @Test
  void creationIsRefusedWhileAVoterMayHaveData() {
    startShard(3, 2);
    shard.killNode(2, 5000);
    IntStream.of(0, 1).forEach(this::eraseDisk);
    shard.runFor(3000);
    assertThat(shard.getReplica(0).createShard(true)).isEqualTo(ShardCreation.VOTER_MISSING);

    shard.runUntil(() -> shard.getReplica(0).createShard(true) != ShardCreation.VOTER_MISSING);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
  }

  /** A negative step gives the new shard the lower identity. */
  @ParameterizedTest
  @CsvSource({"3, 0, false", "3, 0, true", "3, -3600, false", "5, 0, true", "5, -3600, false"})
  void oldDisksOfAMinorityAreRebuilt(int voterCount, int stepSeconds, boolean losesPower) {
    startShard(voterCount, voterCount / 2 + 1);
    listVoters()
        .forEach(index -> shard.getNode(index).getClock().stepWallClock(stepSeconds * SECOND));
    eraseVoters();
    createShard();
    assertOnlyNewRowExists();

    IntStream.range(0, voterCount / 2).forEach(this::restoreOldDisk);
    if (losesPower) {
      listVoters().forEach(index -> shard.getNode(index).rebootMachine());
    }

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(voterCount + 1);
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).isEmpty();
  }

  @Test
  void oldDisksOfAMajorityNeitherVoteNorReplaceTheNewOne() {
    startShard(3, 2);
    eraseVoters();
    createShard();
    assertOnlyNewRowExists();

    IntStream.of(0, 1).forEach(this::restoreOldDisk);
    shard.getNode(2).rebootMachine();
    shard.runFor(10_000);

    assertNoVoterVotes();
    assertThat(shard.getReplica(2).describeStatus().get("waiting_for"))
        .contains("ignoring 2 voters");
    IntStream.of(0, 1).forEach(this::eraseDisk);
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(4);
  }

  @Test
  void oneOldDiskRestoresTheShardIfTheOthersAreErased() {
    startShard(3, 2);
    eraseVoters();
    createShard();
    assertOnlyNewRowExists();

    eraseVoters();
    restoreOldDisk(1);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 25, 45, 80, 150, 400})
  void creationCanBeRepeatedAfterTheCreatorLosesItsDisk(int delayMillis) {
    startShard(3, 2);
    eraseVoters();
    createShard();
    shard.runFor(delayMillis);
    eraseDisk(0);
    shard.runFor(1000);

    createShard();

    assertOnlyNewRowExists();
  }

  /** The partial copy knows a purge, and so would refuse the rows of empty donors. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void voterThatNeverCaughtUpFormsNoShard(int partialIndex) {
    startShard(3, 2);
    scenario.purgePolicy = new PurgePolicy(true, SECOND);
    listVoters().forEach(index -> shard.killNode(index, 0));
    shard.runUntilServing();
    long version = shard.writeKey(NEW_KEY, null);
    shard.runUntil(() -> shard.getReplica(1).getPurgeBound() >= version);
    eraseDisk(partialIndex);
    shard.runUntil(() -> shard.getNode(partialIndex).getDiscardCount() == 1);
    listVoters().filter(index -> index != partialIndex).forEach(this::eraseDisk);
    shard.runFor(5000);
    assertThat(listVoters()).noneMatch(index -> shard.getReplica(index).forceRecovery());
    assertNoVoterVotes();

    createShard();

    assertOnlyNewRowExists();
  }

  /** Each voter learns the identity from a donor that is lost before any row arrives. */
  @Test
  void votersThatNeverCaughtUpFormNoShard() {
    startShard(3, 2);
    eraseDisk(0);
    shard.runUntil(() -> shard.getNode(0).getDisk().getPurgeState().generation().hasIdentity());
    Disk partialDisk = shard.getNode(0).getDisk();

    listVoters().forEach(index -> shard.restartWithDisk(index, new Disk(partialDisk)));
    shard.runFor(5000);

    assertNoVoterVotes();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoOldDisksBesideAnEmptyOneBeginAGeneration(int emptyIndex) {
    startShard(3, 2);
    Generation generation = shard.getReplica(0).getGeneration();
    shard.writeKey(NEW_KEY, VALUE);
    shard.runFor(100);
    shard.killNode(3, 5000);

    listVoters().forEach(this::restoreOldDisk);
    eraseDisk(emptyIndex);
    shard.runUntil(() -> shard.getNode(emptyIndex).getProcess() != null);
    shard.getReplica(emptyIndex).markDiskLost();
    shard.pauseCatchUp(emptyIndex, 3000);

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).isEmpty();
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.getReplica(0).getGeneration()).isNotEqualTo(generation);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 2", "5, 3"})
  void oldDisksBehindAReadReplicaBeginAGeneration(int voterCount, int writeQuorum) {
    startShard(voterCount, writeQuorum);
    Generation generation = shard.getReplica(0).getGeneration();
    shard.writeKey(NEW_KEY, VALUE);
    shard.runFor(2000);

    listVoters().forEach(this::restoreOldDisk);

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).isEmpty();
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(voterCount + 1);
    assertThat(shard.getReplica(0).getGeneration()).isNotEqualTo(generation);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "3, 2, 0", "3, 2, 2000", "5, 3, 1500"})
  void powerLossKeepsTheGeneration(int voterCount, int writeQuorum, int intervalMillis) {
    startShard(voterCount, writeQuorum);
    Generation generation = shard.getReplica(0).getGeneration();

    for (int index = 0; index < voterCount; index++) {
      shard.killNode(index, 2000 + (long) (voterCount - index) * intervalMillis);
      shard.getNode(index).rebootMachine();
      shard.runFor(intervalMillis);
    }

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(voterCount + 1);
    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
  }

  /** Bug 722. The read replica is down or cut off until the voters serve again. */
  @ParameterizedTest
  @CsvSource({"2, 2, false", "3, 2, false", "3, 2, true", "5, 3, false"})
  void lateReadReplicaThatIsAheadOfOldDisksBeginsAGeneration(
      int voterCount, int writeQuorum, boolean isCutOff) {
    startShard(voterCount, writeQuorum);
    Generation generation = shard.getReplica(0).getGeneration();
    shard.writeKey(NEW_KEY, VALUE);
    shard.runFor(2000);
    shard.killNode(voterCount, isCutOff ? 0 : 8000);
    shard.runFor(1000);
    setReadReplicaCutCount(isCutOff ? 1 : 0);

    listVoters().forEach(this::restoreOldDisk);
    shard.runFor(5000);
    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
    setReadReplicaCutCount(0);

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).isEmpty();
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(voterCount + 1);
    assertThat(shard.getReplica(0).getGeneration()).isNotEqualTo(generation);
  }

  /** Bug 2347. Voter 2 has only crashed, and lacks the write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateReadReplicaProvesALossBesideACompleteDisk(boolean losesWrite) {
    startShard(3, 2);
    Generation generation = shard.getReplica(0).getGeneration();
    shard.killNode(2, 4000);
    shard.runFor(2000);
    shard.writeKey(NEW_KEY, VALUE);
    shard.runFor(1500);
    shard.killNode(3, 10_000);

    for (int index = 0; index < 2; index++) {
      shard.restartWithDisk(
          index, losesWrite ? oldDisks.get(index) : shard.getNode(index).getDisk());
    }

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(losesWrite ? 0 : 4);
    assertThat(shard.getReplica(0).getGeneration().equals(generation)).isEqualTo(!losesWrite);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 2100, 2500, 3000, 6000})
  void powerLossKeepsTheGenerationWheneverAReadReplicaRestarts(int delayMillis) {
    startShard(3, 2);
    Generation generation = shard.getReplica(0).getGeneration();
    for (int index = 0; index < 3; index++) {
      shard.killNode(index, 2000);
      shard.getNode(index).rebootMachine();
    }
    shard.runFor(delayMillis);

    shard.killNode(3, 5000);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
  }

  /** Bug 2424. The read replica catches up from one voter while another still recovers. */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 2", "10, 0", "10, 2", "20, 2"})
  void firstBootAndPowerLossRecordNoLoss(int heartbeatMillis, int readReplicaRegionIndex) {
    scenario = new Scenario(1, 3, 3);
    scenario.heartbeatNanos = heartbeatMillis * SECOND / 1000;
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.addReadReplica(readReplicaRegionIndex);
    shard = new ScriptedShard(scenario);
    shard.runFor(3000);
    Generation generation = shard.getReplica(0).getGeneration();
    assertThat(generation.loss().sequence()).isZero();

    for (int index = 0; index < 3; index++) {
      shard.killNode(index, 2000);
      shard.getNode(index).rebootMachine();
    }
    shard.runFor(8000);

    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
  }

  /** Bug 2240. The last watermark of voter 2 lies between the others' stops and their starts. */
  @Test
  void rebootsBesideAPausedVoterKeepTheGeneration() {
    startShard(3, 2);
    Generation generation = shard.getReplica(0).getGeneration();
    for (int index = 0; index < 2; index++) {
      shard.killNode(index, 2000 + 3000L * index);
      shard.getNode(index).rebootMachine();
    }
    shard.runFor(4000);
    shard.pauseReplicaThread(2, 4500);
    shard.runFor(3000);

    shard.killNode(3, 4000);

    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).hasSize(4);
    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
  }

  /** An expected failure: see journal/bug-722-old-disks-keep-their-generation.md. */
  @Test
  void knownIssueOldDisksThatRestartBeforeAWitnessKeepTheirGeneration() {
    startShard(3, 2);
    Generation generation = shard.getReplica(0).getGeneration();
    shard.writeKey(NEW_KEY, VALUE);
    shard.runFor(2000);
    shard.killNode(3, 8000);

    listVoters().forEach(this::restoreOldDisk);
    shard.runFor(4000);
    listVoters().forEach(index -> shard.killNode(index, 0));

    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).containsExactly(3);
    assertThat(shard.getReplica(0).getGeneration()).isEqualTo(generation);
  }

  private void setReadReplicaCutCount(int cutCount) {
    shard.changeLinksFrom(scenario.replicaCount, link -> link.cutCount = cutCount);
    shard.changeLinksTo(scenario.replicaCount, link -> link.cutCount = cutCount);
  }

  /** Bugs 724 and 1324. A changes cursor has expired if its clock is below the erasure's. */
  @ParameterizedTest
  @CsvSource({"0, 0, 0", "3600, 0, 0", "-3600, 0, 0", "0, 3600, -3600"})
  void erasureSeparatesEarlierCursorsFromLaterOnes(
      int firstStepSeconds, int secondStepSeconds, int thirdStepSeconds) {
    long cursorClock = eraseShard(firstStepSeconds, secondStepSeconds, thirdStepSeconds);

    assertThat(shard.getReplica(0).getGeneration().getErasureClock())
        .isBetween(cursorClock + 1, shard.getReplica(0).getShardClock())
        .isLessThan(cursorClock + 10 * SECOND);
  }

  /** Bug 724. The clocks do not show this erasure. */
  @Test
  void erasureUnderLaggingWallClocksChangesTheTagOfCursors() {
    long cursorClock = eraseShard(/* stepSeconds...= */ -60, -60, 0);

    Generation generation = shard.getReplica(0).getGeneration();
    assertThat(generation.getErasureClock()).isBetween(cursorClock - 60 * SECOND, cursorClock);
    assertThat(generation.computeTag())
        .isNotEqualTo(oldDisks.getFirst().getPurgeState().generation().computeTag());
  }

  /** Returns the shard's last clock. Each voter's wall clock steps while it is down. */
  private long eraseShard(int... stepSeconds) {
    startShard(3, 2);
    long lastClock = shard.getReplica(0).getShardClock();
    shard.killNode(3, 60_000);
    listVoters().forEach(index -> shard.killNode(index, 3000));
    listVoters()
        .forEach(
            index -> shard.getNode(index).getClock().stepWallClock(stepSeconds[index] * SECOND));
    shard.runFor(3000);
    eraseVoters();
    createShard();
    shard.runUntil(() -> shard.getNode(0).isServing());
    return lastClock;
  }

  private void startShard(int voterCount, int writeQuorum) {
    scenario = new Scenario(1, voterCount, writeQuorum);
    scenario.setRoundTripsMillis(DoubleStream.generate(() -> 20).limit(10).toArray());
    scenario.addReadReplica(0);
    shard = new ScriptedShard(scenario);
    listVoters().forEach(index -> shard.getNode(index).allowDiscard());
    eraseDisk(voterCount);
    eraseVoters();
    createShard();
    shard.runUntilServing();
    shard.writeKey(OLD_KEY, VALUE);
    shard.runFor(1000);
    oldDisks = listVoters().mapToObj(index -> new Disk(shard.getNode(index).getDisk())).toList();
  }

  private void createShard() {
    shard.runUntil(
        () ->
            shard.getNode(0).getProcess() != null
                && List.of(ShardCreation.CREATED, ShardCreation.HAS_DATA)
                    .contains(shard.getReplica(0).createShard(/* wasErased= */ true)));
  }

  private void eraseVoters() {
    listVoters().forEach(this::eraseDisk);
    shard.runFor(100);
  }

  private void eraseDisk(int nodeIndex) {
    shard.restartWithDisk(nodeIndex, new Disk(scenario.keyCount));
  }

  private void restoreOldDisk(int nodeIndex) {
    shard.restartWithDisk(nodeIndex, oldDisks.get(nodeIndex));
  }

  private IntStream listVoters() {
    return IntStream.range(0, scenario.replicaCount);
  }

  private void assertNoVoterVotes() {
    assertThat(listVoters().mapToObj(index -> shard.getReplica(index).getState()))
        .containsOnly(ReplicaState.RECOVERING);
  }

  private void assertOnlyNewRowExists() {
    assertThat(shard.listHoldersAfterRecovery(OLD_KEY)).isEmpty();
    shard.writeKey(NEW_KEY, VALUE);
    assertThat(shard.listHoldersAfterRecovery(NEW_KEY)).hasSize(scenario.replicaCount + 1);
    Generation generation = shard.getReplica(0).getGeneration();
    assertThat(generation.identity())
        .isNotEqualTo(oldDisks.getFirst().getPurgeState().generation().identity());
    assertThat(IntStream.rangeClosed(0, scenario.replicaCount))
        .allMatch(index -> shard.getReplica(index).getGeneration().equals(generation));
  }
}
