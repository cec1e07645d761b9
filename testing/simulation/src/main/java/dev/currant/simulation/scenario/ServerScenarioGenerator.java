package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.PurgePolicy;
import dev.currant.core.move.MovePhase;
import dev.currant.simulation.storage.StorageProfile;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws a seed's run with servers. It has few keys, so that requests meet, and no estimates, so
 * that every stale answer is an error. The seed's other runs cover the replicas' settings.
 */
public final class ServerScenarioGenerator {
  private static final long FIRST_FAULT_NANOS = 800 * MILLISECOND;
  private static final long LAST_FAULT_NANOS = 3 * SECOND;
  private static final long TRAFFIC_TAIL_NANOS = 2 * SECOND;

  /** Longer than the age at which a forwarding link's clock sample is outdated. */
  private static final long IDLE_NANOS = 12 * SECOND;

  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.CRASH,
          FaultKind.SHUTDOWN,
          FaultKind.REBOOT,
          FaultKind.EMPTY_DISK,
          FaultKind.FAILED_FLUSH,
          FaultKind.THROTTLED_DISK,
          FaultKind.OVERLOADED_ROW_STORE,
          FaultKind.FREEZE,
          FaultKind.FREEZE,
          FaultKind.REPLICA_THREAD_PAUSE,
          FaultKind.ONE_WAY_CUT,
          FaultKind.LINK_CUT,
          FaultKind.PARTITION,
          FaultKind.HEAVY_LOSS,
          FaultKind.SLOW_LINK);

  private final RandomChoices choices;
  private final Scenario replicas;
  private final ServerScenario scenario;
  private final FaultGenerator faultGenerator;
  private final List<FaultKind> faultKinds;

  private ServerScenarioGenerator(long seed) {
    choices = new RandomChoices(new SplittableRandom(seed).split().split());
    int replicaCount = (int) choices.drawOneOf(1, 2, 2, 3, 3, 3, 3, 3, 3, 3);
    replicas =
        new Scenario(
            seed, replicaCount, choices.drawBoolean(0.1) ? replicaCount : replicaCount / 2 + 1);
    scenario = new ServerScenario(replicas);
    faultGenerator = new FaultGenerator(choices, replicas);
    faultKinds = drawSubset(FAULT_KINDS.stream().filter(faultGenerator::isAllowed).toList());
  }

  public static ServerScenario generateScenario(long seed) {
    ServerScenarioGenerator generator = new ServerScenarioGenerator(seed);
    generator.drawReplicas();
    generator.drawServersAndClients();
    generator.drawFaults();
    if (generator.scenario.layout == ServerScenario.Layout.ADDED_SHARD
        || (generator.scenario.getShardCount() == 2 && generator.choices.drawBoolean(0.3))) {
      generator.drawMoves();
    }
    return generator.scenario;
  }

  private void drawReplicas() {
    scenario.layout =
        choices.drawBoolean(0.6)
            ? ServerScenario.Layout.TWO_SHARDS
            : choices.drawElement(
                List.of(ServerScenario.Layout.ONE_SHARD, ServerScenario.Layout.ADDED_SHARD));
    replicas.shardCount = scenario.getShardCount();
    replicas.ackHold = choices.drawBoolean(0.8) ? AckHold.ALWAYS : AckHold.OFF;
    replicas.heartbeatNanos = (long) (choices.drawOneOf(5, 10, 20) * MILLISECOND);
    replicas.maxEstimateGapNanos = 0;
    double distanceScale = choices.drawOneOf(0.1, 0.3, 1, 1);
    replicas.setRoundTripsMillis(12 * distanceScale, 70 * distanceScale, 62 * distanceScale);
    Arrays.setAll(replicas.wallSkewNanos, _ -> choices.drawLong(0, replicas.clockErrorNanos));
    for (int count = (int) choices.drawOneOf(0, 0, 1, 1, 2); count > 0; count--) {
      // A topology numbers the read replicas by region.
      replicas.addReadReplica(replicas.getNodeCount() % replicas.replicaCount);
    }
    replicas.storageProfile =
        new StorageProfile(
            choices.drawLogUniform(100 * MICROSECOND, 10 * MILLISECOND),
            choices.drawBoolean(0.6) ? Integer.MAX_VALUE : choices.drawInt(1, 8),
            choices.drawOneOf(0, 0, 0, 0, 0.01));
    replicas.meanPointsPerPreemption = (int) choices.drawOneOf(0, 100, 1000);
    if (choices.drawBoolean(0.2)) {
      replicas.purgePolicy =
          new PurgePolicy(true, choices.drawLogUniform(100 * MILLISECOND, 2 * SECOND));
    }
  }

  private void drawServersAndClients() {
    scenario.ioThreadCount = choices.drawInt(1, 2);
    scenario.holdsTokenlessReads = choices.drawBoolean(0.6);
    scenario.tcpWindowBytes = (int) choices.drawOneOf(64 << 10, 1 << 20);
    scenario.maxSegmentBytes = (int) choices.drawOneOf(100, 1400, 64 << 10, 64 << 10);
    scenario.clientCount = choices.drawInt(4, 12);
    scenario.maxPipelineLength = (int) choices.drawOneOf(1, 3, 8, 20);
    scenario.pipelineIntervalNanos =
        scenario.clientCount
            * (1L + scenario.maxPipelineLength)
            * choices.drawLogUniform(MILLISECOND, 4 * MILLISECOND);
    replicas.keyCount = (int) choices.drawLogUniform(4, 40);
    replicas.keySuffix = choices.drawLong(0, 1 << 20);
    replicas.maxValueBytes = (int) choices.drawOneOf(20, 20, 2000, 10_000);
    replicas.deleteProbability = choices.drawOneOf(0, 0.1, 0.4);
  }

  private void drawFaults() {
    List<ServerFault.Kind> serverKinds = drawSubset(List.of(ServerFault.Kind.values()));
    int kindCount = faultKinds.size() + serverKinds.size();
    long endNanos = SECOND;
    for (int count = kindCount == 0 ? 0 : choices.drawInt(1, 8); count > 0; count--) {
      int kindIndex = choices.drawInt(0, kindCount - 1);
      long startNanos = choices.drawLong(FIRST_FAULT_NANOS, LAST_FAULT_NANOS);
      long durationNanos = drawDurationNanos();
      int shardIndex = choices.drawInt(0, scenario.getShardCount() - 1);
      if (kindIndex < faultKinds.size()) {
        (shardIndex == 0 ? replicas.faults : scenario.secondShardFaults)
            .add(createFault(faultKinds.get(kindIndex), startNanos, durationNanos));
      } else {
        scenario.serverFaults.add(
            new ServerFault(
                serverKinds.get(kindIndex - faultKinds.size()),
                startNanos,
                durationNanos,
                shardIndex,
                drawNodeIndex()));
      }
      endNanos = Math.max(endNanos, startNanos + durationNanos);
    }
    scenario.trafficEndNanos = endNanos + TRAFFIC_TAIL_NANOS;
  }

  private void drawMoves() {
    boolean addsShard = scenario.layout == ServerScenario.Layout.ADDED_SHARD;
    MoveGenerator moveGenerator = new MoveGenerator(choices, replicas);
    if (!addsShard) {
      moveGenerator.splitSlotsEvenly();
    }
    long startNanos = choices.drawLong(FIRST_FAULT_NANOS, 2 * SECOND);
    if (choices.drawBoolean(0.1)) {
      scenario.idleStartNanos = startNanos;
      scenario.idleEndNanos = startNanos + IDLE_NANOS;
    }
    int firstEpoch = addsShard ? 2 : 1;
    int moveCount = choices.drawInt(1, 3);
    for (int epoch = firstEpoch; epoch < firstEpoch + moveCount; epoch++) {
      replicas.moves.add(new ScheduledMove(startNanos, moveGenerator.drawMove(epoch)));
      for (int count = faultKinds.isEmpty() ? 0 : choices.drawInt(0, 3); count > 0; count--) {
        Fault fault =
            createFault(
                choices.drawElement(faultKinds),
                moveGenerator.drawDelayNanos(),
                drawDurationNanos());
        replicas.moveFaults.add(
            new MoveFault(
                epoch,
                choices.drawElement(List.of(MovePhase.values())),
                choices.drawInt(0, 1),
                fault));
      }
    }
    scenario.trafficEndNanos =
        Math.max(
            scenario.trafficEndNanos,
            Math.max(scenario.idleEndNanos, startNanos + moveCount * SECOND) + TRAFFIC_TAIL_NANOS);
  }

  private Fault createFault(FaultKind kind, long startNanos, long durationNanos) {
    return faultGenerator.createFault(kind, startNanos, durationNanos, drawNodeIndex());
  }

  /** Prefers the first voter, whose region has the first read replica. */
  private int drawNodeIndex() {
    return choices.drawBoolean(0.25) ? 0 : choices.drawInt(0, replicas.getNodeCount() - 1);
  }

  private long drawDurationNanos() {
    return choices.drawLogUniform(
        (choices.drawBoolean(0.3) ? 3 : 100) * MILLISECOND, 3 * SECOND / 2);
  }

  private <T> List<T> drawSubset(List<T> elements) {
    double probability = choices.drawOneOf(0.1, 0.2, 0.5);
    return elements.stream().filter(_ -> choices.drawBoolean(probability)).toList();
  }
}
