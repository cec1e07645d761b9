package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Voter 0 has lost its disk and is forced. The voters from W on are missing, and only they hold a
 * write of {@link #LOST_KEY}. Each fault is injected at several times during the recovery.
 */
class ForcedRecoveryTest {
  private static final int LOST_KEY = 0;
  private static final int LATER_KEY = 1;
  private static final byte[] VALUE = {1};

  private Scenario scenario;
  private ScriptedShard shard;

  static IntStream listDelays() {
    return IntStream.iterate(0, millis -> millis <= 140, millis -> millis + 20);
  }

  static Stream<Arguments> listVoterCountsAndDelays() {
    return Stream.of(3, 5)
        .flatMap(count -> listDelays().mapToObj(millis -> Arguments.of(count, millis)));
  }

  @ParameterizedTest
  @MethodSource("listVoterCountsAndDelays")
  void votersAgreeAfterTheForcedOneWasCutOff(int voterCount, int delayMillis) {
    loseWrite(voterCount);
    forceRecovery(0, delayMillis);

    connectOnly(IntStream.range(1, voterCount).toArray());
    shard.runFor(3000);

    assertVotersAgree();
  }

  @ParameterizedTest
  @MethodSource("listVoterCountsAndDelays")
  void votersAgreeAfterAnAskedOneWasCutOff(int voterCount, int delayMillis) {
    loseWrite(voterCount);
    forceRecovery(0, delayMillis);

    connectOnly(IntStream.range(0, voterCount).filter(index -> index != 1).toArray());
    shard.runFor(3000);

    assertVotersAgree();
  }

  @ParameterizedTest
  @MethodSource("listVoterCountsAndDelays")
  void votersAgreeAfterTheAskedOnesCrashed(int voterCount, int delayMillis) {
    loseWrite(voterCount);
    forceRecovery(0, delayMillis);

    IntStream.range(1, scenario.writeQuorum).forEach(index -> shard.killNode(index, 0));
    connectOnly(IntStream.range(1, voterCount).toArray());
    shard.runFor(3000);

    assertVotersAgree();
  }

  @ParameterizedTest
  @MethodSource("listDelays")
  void votersAgreeAfterASecondRecoveryWithTheOtherPeer(int delayMillis) {
    loseWrite(3);
    forceRecovery(0, delayMillis);
    connectOnly(0, 2);
    shard.getNode(0).rebootMachine();
    shard.runFor(2000);

    for (int nodeIndex : List.of(0, 0, 2)) {
      forceRecovery(nodeIndex, 3000);
    }
    shard.writeKey(LATER_KEY, VALUE);

    assertVotersAgree();
    assertThat(shard.listHoldersAfterRecovery(LATER_KEY)).hasSize(3);
  }

  @ParameterizedTest
  @MethodSource("listDelays")
  void concurrentRecoveriesBothEnd(int delayMillis) {
    loseWrite(3);
    shard.getNode(1).rebootMachine();
    shard.runFor(2000);

    forceRecovery(0, delayMillis);
    forceRecovery(1, 0);

    shard.runUntil(() -> shard.getNode(0).isServing() && shard.getNode(1).isServing());
    assertVotersAgree();
  }

  @Test
  void voterThatServesWithAnAskedOneIsNotExcluded() {
    loseWrite(3);
    shard.pauseCatchUp(1, 3000);
    shard.getLink(1, 2).cutCount = 0;
    shard.getLink(2, 1).cutCount = 0;
    shard.runFor(500);

    forceRecovery(0, 5000);

    assertVotersAgree();
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).hasSize(3);
    assertThat(shard.getNode(2).getDiscardCount()).isZero();
  }

  @Test
  void overrideDoesNotCoverADiskThatIsLostLater() {
    loseWrite(3);
    connectOnly(1, 2);
    forceRecovery(0, 3000);
    shard.awaitSuccess(shard.startWrite(2, LATER_KEY, VALUE, new RequestOptions()));

    connectOnly(0, 1);
    shard.restartWithDisk(1, new Disk(scenario.keyCount));
    shard.runFor(3000);

    assertThat(shard.getReplica(0).getState()).isEqualTo(ReplicaState.RECOVERING);
    assertVotersAgree();
    assertThat(shard.listHoldersAfterRecovery(LATER_KEY)).hasSize(3);
  }

  /** Here voter 2 is the one that the operator relies on, and voter 1 is missing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overrideExcludesOnlyAVoterThatWasMissingAtTheCommand(boolean isIsolated) {
    loseWrite(3);
    shard.restartWithDisk(0, new Disk(scenario.keyCount));
    connectOnly();
    shard.runFor(100);
    shard.pauseCatchUp(0, 1000);
    connectOnly(0, isIsolated ? 0 : 2);
    shard.runFor(100);
    forceRecovery(0, 0);

    shard.killNode(2, 0);
    connectOnly(0, 1);
    shard.runFor(8000);

    assertVotersAgree();
    assertThat(shard.getNode(2).getDiscardCount()).isZero();
    assertThat(shard.listHoldersAfterRecovery(LOST_KEY)).hasSize(3);
  }

  private void loseWrite(int voterCount) {
    int writeQuorum = voterCount / 2 + 1;
    scenario = new Scenario(1, voterCount, writeQuorum);
    scenario.setRoundTripsMillis(DoubleStream.generate(() -> 20).limit(10).toArray());
    shard = new ScriptedShard(scenario);
    IntStream.range(0, voterCount).forEach(index -> shard.getNode(index).allowDiscard());
    connectOnly(
        IntStream.range(0, voterCount)
            .filter(index -> index == 0 || index >= writeQuorum)
            .toArray());
    shard.writeKey(LOST_KEY, VALUE);
    shard.runFor(2000);
    connectOnly(IntStream.range(0, writeQuorum).toArray());
    IntStream.range(writeQuorum, voterCount).forEach(index -> shard.killNode(index, 0));
    shard.restartWithDisk(0, new Disk(scenario.keyCount));
    shard.runFor(2000);
    assertThat(shard.getReplica(0).getState()).isEqualTo(ReplicaState.RECOVERING);
  }

  private void forceRecovery(int nodeIndex, long durationMillis) {
    if (shard.getReplica(nodeIndex).getState() == ReplicaState.RECOVERING) {
      shard.getReplica(nodeIndex).forceRecovery();
    }
    shard.runFor(durationMillis);
  }

  private void connectOnly(int... nodeIndexes) {
    for (int index = 0; index < scenario.replicaCount; index++) {
      shard.changeLinksFrom(index, link -> link.cutCount = 1);
    }
    for (int fromIndex : nodeIndexes) {
      for (int toIndex : nodeIndexes) {
        shard.getLink(fromIndex, toIndex).cutCount = 0;
      }
    }
  }

  private void assertVotersAgree() {
    connectOnly(IntStream.range(0, scenario.replicaCount).toArray());
    List<Integer> holders = shard.listHoldersAfterRecovery(LOST_KEY);
    assertThat(holders.size()).as("count of holders %s", holders).isIn(0, scenario.replicaCount);
  }
}
