package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Generation;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded faults beyond the assumption on disks, with an operator who sends {@code FORCERECOVERY}
 * and starts the erased shard empty. Writes may be lost, but only together with their generation,
 * and all members must end with the same rows. The property {@code scheduleCount} runs more seeds.
 */
class OperatorScheduleTest {
  private static final int STEP_COUNT = 14;
  private static final int WRITE_INTERVAL_MILLIS = 100;
  private static final int MAX_STEP_MILLIS = 3000;
  private static final byte[] VALUE = {1};

  private enum Step {
    CRASH,
    REBOOT,
    ERASE_NODE,
    ERASE_SHARD,
    RESTORE_ERASED_DISK,
    ISOLATE_NODE,
    HEAL_LINKS,
    LOSE_WRITES,
    SEND_COMMANDS
  }

  /** By key index: the generation of the coordinator at the acknowledgement. */
  private final Map<Integer, Generation> generationsByKey = new HashMap<>();

  private final Set<Disk> recoveredDisks = new HashSet<>();
  private final List<String> steps = new ArrayList<>();
  private List<Disk> erasedDisks = List.of();
  private SplittableRandom random;
  private Scenario scenario;
  private ScriptedShard shard;
  private int nextKeyIndex;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("scheduleCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void membersAgreeAndTheLastGenerationLosesNoWrite(int seed) {
    startShard(seed);
    for (int count = 0; count < STEP_COUNT; count++) {
      Step step =
          count % 3 == 2 ? Step.SEND_COMMANDS : Step.values()[random.nextInt(Step.values().length)];
      takeStep(step, random.nextInt(scenario.getNodeCount()));
      runWithWrites(random.nextInt(random.nextInt(4) == 0 ? 200 : MAX_STEP_MILLIS));
    }
    repairShard();

    Generation generation = shard.getReplica(0).getGeneration();
    assertThat(listMembers().mapToObj(index -> shard.getReplica(index).getGeneration()))
        .as("generations after %s", steps)
        .containsOnly(generation);
    for (int keyIndex = 0; keyIndex < nextKeyIndex; keyIndex++) {
      checkKey(keyIndex, generation);
    }
  }

  private void checkKey(int keyIndex, Generation generation) {
    List<Boolean> presences =
        listMembers().mapToObj(index -> shard.getNode(index).getDisk().hasRow(keyIndex)).toList();
    Generation writeGeneration = generationsByKey.get(keyIndex);
    boolean expectedPresence = presences.getFirst();
    if (writeGeneration != null) {
      expectedPresence |= writeGeneration.equals(generation);
      expectedPresence &= writeGeneration.identity() == generation.identity();
    }
    assertThat(presences)
        .as("key %d of %s in %s after %s", keyIndex, writeGeneration, generation, steps)
        .containsOnly(expectedPresence);
  }

  private void startShard(int seed) {
    random = new SplittableRandom(seed);
    int voterCount = random.nextInt(4) == 0 ? 5 : 3;
    scenario = new Scenario(seed, voterCount, voterCount / 2 + 1);
    scenario.keyCount = 2 * STEP_COUNT * MAX_STEP_MILLIS / WRITE_INTERVAL_MILLIS + 1;
    scenario.setRoundTripsMillis(DoubleStream.generate(() -> 20).limit(10).toArray());
    scenario.purgePolicy = new PurgePolicy(random.nextBoolean(), SECOND);
    scenario.addReadReplica(0);
    shard = new ScriptedShard(scenario);
    listMembers().forEach(index -> shard.getNode(index).allowDiscard());
    shard.writeKey(scenario.keyCount - 1, null);
    runFor(1);
  }

  private void takeStep(Step step, int nodeIndex) {
    steps.add(step + " " + nodeIndex);
    switch (step) {
      case CRASH -> shard.killNode(nodeIndex, random.nextInt(6000));
      case REBOOT -> shard.getNode(nodeIndex).rebootMachine();
      case ERASE_NODE -> shard.restartWithDisk(nodeIndex, new Disk(scenario.keyCount));
      case ERASE_SHARD -> {
        erasedDisks = listMembers().mapToObj(index -> shard.getNode(index).getDisk()).toList();
        listVoters().forEach(index -> shard.restartWithDisk(index, new Disk(scenario.keyCount)));
      }
      case RESTORE_ERASED_DISK -> {
        // One old disk per erasure: no member can detect a write quorum of them.
        if (!erasedDisks.isEmpty()) {
          shard.restartWithDisk(nodeIndex, erasedDisks.get(nodeIndex));
          erasedDisks = List.of();
        }
      }
      case ISOLATE_NODE -> {
        healLinks();
        isolateNode(nodeIndex);
      }
      case LOSE_WRITES -> loseWrites(nodeIndex);
      case HEAL_LINKS -> healLinks();
      case SEND_COMMANDS -> {
        tryCreateShard();
        listRunningVoters().stream()
            .filter(voter -> voter.getState() == ReplicaState.RECOVERING)
            .forEach(Replica::forceRecovery);
      }
    }
  }

  /** Of W voters with the last writes, one is erased, and the others are erased or excluded. */
  private void loseWrites(int firstIndex) {
    List<Integer> voters =
        listVoters().mapToObj(index -> (firstIndex + index) % scenario.replicaCount).toList();
    healLinks();
    voters.subList(scenario.writeQuorum, voters.size()).forEach(this::isolateNode);
    runWithWrites(MAX_STEP_MILLIS);
    healLinks();
    takeStep(Step.ERASE_NODE, voters.getFirst());
    for (int index : voters.subList(1, scenario.writeQuorum)) {
      if (random.nextInt(3) == 0) {
        takeStep(Step.ERASE_NODE, index);
      } else {
        isolateNode(index);
      }
    }
    runFor(1000);
    takeStep(Step.SEND_COMMANDS, 0);
  }

  private void isolateNode(int nodeIndex) {
    shard.changeLinksFrom(nodeIndex, link -> link.cutCount = 1);
    shard.changeLinksTo(nodeIndex, link -> link.cutCount = 1);
  }

  private void healLinks() {
    listMembers().forEach(index -> shard.changeLinksFrom(index, link -> link.cutCount = 0));
  }

  /** Follows the runbook until every member serves. */
  private void repairShard() {
    takeStep(Step.HEAL_LINKS, 0);
    runFor(7000);
    for (int count = 0; count < 8 && !isShardServing(); count++) {
      tryCreateShard();
      runFor(2000);
      listVoters()
          .filter(index -> describeWait(index).contains("ignoring"))
          .findFirst()
          .ifPresent(index -> takeStep(Step.ERASE_NODE, index));
      runFor(2000);
    }
    runFor(3000);
    assertThat(listMembers().mapToObj(this::describeWait))
        .as("waits after %s", steps)
        .containsOnly("nothing");
  }

  private void tryCreateShard() {
    if (shard.getNode(0).getProcess() != null) {
      shard.getReplica(0).createShard(/* wasErased= */ true);
    }
  }

  private void runWithWrites(int durationMillis) {
    runFor(durationMillis % WRITE_INTERVAL_MILLIS);
    for (int count = durationMillis / WRITE_INTERVAL_MILLIS; count > 0; count--) {
      int nodeIndex = random.nextInt(scenario.replicaCount);
      if (shard.getNode(nodeIndex).isServing()) {
        int keyIndex = nextKeyIndex++;
        Replica coordinator = shard.getReplica(nodeIndex);
        var _ =
            shard
                .startWrite(nodeIndex, keyIndex, VALUE, new RequestOptions())
                .thenRun(() -> generationsByKey.put(keyIndex, coordinator.getGeneration()));
      }
      runFor(WRITE_INTERVAL_MILLIS);
    }
  }

  /** Reports disks that have never ended a recovery, as a node's storage does. */
  private void runFor(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      shard.runFor(1);
      for (Node node : shard.getCluster().listNodes()) {
        if (node.getDisk().isProvenComplete()) {
          recoveredDisks.add(node.getDisk());
        } else if (node.getProcess() != null && !recoveredDisks.contains(node.getDisk())) {
          node.getProcess().getReplica().markDiskLost();
        }
      }
    }
  }

  private boolean isShardServing() {
    return listMembers().allMatch(index -> shard.getNode(index).isServing());
  }

  private String describeWait(int nodeIndex) {
    return shard.getNode(nodeIndex).getProcess() == null
        ? "a restart"
        : shard.getReplica(nodeIndex).describeStatus().get("waiting_for");
  }

  private List<Replica> listRunningVoters() {
    return listVoters()
        .filter(index -> shard.getNode(index).getProcess() != null)
        .mapToObj(shard::getReplica)
        .toList();
  }

  private IntStream listVoters() {
    return IntStream.range(0, scenario.replicaCount);
  }

  private IntStream listMembers() {
    return IntStream.range(0, scenario.getNodeCount());
  }
}
