package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.PurgePolicy;
import dev.currant.simulation.scenario.ServerScenario.Focus;
import dev.currant.simulation.storage.StorageProfile;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws a seed's run with servers. It has few keys, so that requests meet, and no estimates, so
 * that every stale answer is an error. The seed's other runs cover the replicas' settings.
 */
public final class ServerScenarioGenerator {
  private static final long TRAFFIC_TAIL_NANOS = 3 * SECOND / 2;
  private static final double READING_REGION_PROBABILITY = 0.25;

  /** Longer than the age at which a forwarding link's clock sample is outdated. */
  private static final long IDLE_NANOS = 12 * SECOND;

  private final RandomChoices choices;
  private final Scenario replicas;
  private final ServerScenario scenario;
  private final ServerFaultGenerator faultGenerator;

  private ServerScenarioGenerator(long seed, Focus focus) {
    choices = new RandomChoices(new SplittableRandom(seed).split().split());
    boolean variesQuorum = focus == Focus.INDEPENDENT_FAULTS || focus == Focus.TAKEOVERS;
    int replicaCount = variesQuorum ? (int) choices.drawOneOf(1, 2, 2, 3, 3, 3, 3) : 3;
    replicas =
        new Scenario(
            seed,
            replicaCount,
            variesQuorum && choices.drawBoolean(0.15) ? replicaCount : replicaCount / 2 + 1);
    scenario = new ServerScenario(replicas);
    scenario.focus = focus;
    faultGenerator = new ServerFaultGenerator(choices, scenario);
  }

  /** Draws a scenario with independent faults. */
  public static ServerScenario generateScenario(long seed) {
    return generateScenario(seed, Focus.INDEPENDENT_FAULTS);
  }

  /** Draws the focus too. */
  public static ServerScenario generateFocusedScenario(long seed) {
    RandomChoices choices = new RandomChoices(new SplittableRandom(seed));
    return generateScenario(
        seed,
        choices.drawBoolean(0.45)
            ? Focus.INDEPENDENT_FAULTS
            : choices.drawElement(List.of(Focus.values())));
  }

  private static ServerScenario generateScenario(long seed, Focus focus) {
    ServerScenarioGenerator generator = new ServerScenarioGenerator(seed, focus);
    generator.drawReplicas();
    generator.drawServersAndClients();
    generator.drawFaults();
    if (generator.drawsMoves()) {
      generator.drawMoves();
    }
    generator.replicas.drawUpgrade(generator.choices);
    return generator.scenario;
  }

  private void drawReplicas() {
    scenario.layout =
        scenario.focus != Focus.INDEPENDENT_FAULTS || choices.drawBoolean(0.5)
            ? ServerScenario.Layout.TWO_SHARDS
            : choices.drawElement(
                List.of(
                    ServerScenario.Layout.ONE_SHARD,
                    ServerScenario.Layout.ADDED_SHARD,
                    ServerScenario.Layout.ADDED_SHARD));
    replicas.shardCount = scenario.getShardCount();
    replicas.ackHold = choices.drawBoolean(0.8) ? AckHold.ALWAYS : AckHold.OFF;
    replicas.heartbeatNanos = (long) (choices.drawOneOf(5, 10, 20) * MILLISECOND);
    replicas.maxEstimateGapNanos = 0;
    double distanceScale = choices.drawOneOf(0.1, 0.3, 1, 1);
    replicas.setRoundTripsMillis(12 * distanceScale, 70 * distanceScale, 62 * distanceScale);
    Arrays.setAll(replicas.wallSkewNanos, _ -> choices.drawLong(0, replicas.clockErrorNanos));
    for (int count =
            scenario.focus == Focus.TAKEOVERS ? 1 : (int) choices.drawOneOf(0, 0, 0, 1, 1, 2);
        count > 0;
        count--) {
      // A topology numbers the read replicas by region.
      replicas.addReadReplica(replicas.getNodeCount() % replicas.replicaCount);
    }
    ReadingRegionGenerator.maybeAddRegion(
        replicas, READING_REGION_PROBABILITY, (long) (35 * MILLISECOND * distanceScale));
    replicas.storageProfile =
        new StorageProfile(
            choices.drawLogUniform(100 * MICROSECOND, 10 * MILLISECOND),
            choices.drawBoolean(0.6) ? Integer.MAX_VALUE : choices.drawInt(1, 8),
            choices.drawOneOf(0, 0, 0, 0, 0.01));
    replicas.meanPointsPerPreemption = (int) choices.drawOneOf(0, 100, 1000);
    if (choices.drawBoolean(0.3)) {
      replicas.purgePolicy =
          new PurgePolicy(true, choices.drawLogUniform(100 * MILLISECOND, 2 * SECOND));
    }
  }

  private void drawServersAndClients() {
    scenario.ioThreadCount = choices.drawInt(1, 2);
    scenario.holdsTokenlessReads =
        choices.drawBoolean(scenario.focus == Focus.TAKEOVERS ? 0.2 : 0.7);
    scenario.clientMemoryMb = (int) choices.drawOneOf(64, 1024, 1024);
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
    faultGenerator.addFaults();
    scenario.trafficEndNanos =
        Math.max(2 * SECOND, scenario.getFaultsEndNanos()) + TRAFFIC_TAIL_NANOS;
  }

  private boolean drawsMoves() {
    return switch (scenario.layout) {
      case ONE_SHARD -> false;
      case TWO_SHARDS -> scenario.focus == Focus.INDEPENDENT_FAULTS && choices.drawBoolean(0.4);
      case ADDED_SHARD -> true;
    };
  }

  private void drawMoves() {
    boolean addsShard = scenario.layout == ServerScenario.Layout.ADDED_SHARD;
    MoveGenerator moveGenerator = new MoveGenerator(choices, replicas);
    if (!addsShard) {
      moveGenerator.splitSlotsEvenly();
    }
    long startNanos = choices.drawLong(ServerFaultGenerator.FIRST_FAULT_NANOS, 2 * SECOND);
    if (choices.drawBoolean(0.1)) {
      scenario.idleStartNanos = startNanos;
      scenario.idleEndNanos = startNanos + IDLE_NANOS;
    }
    if (replicas.writeQuorum < replicas.replicaCount && choices.drawBoolean(0.3)) {
      scenario.omittedNodeIndex = choices.drawInt(0, replicas.getNodeCount() - 1);
    }
    int firstEpoch = addsShard ? 2 : 1;
    int moveCount = choices.drawInt(1, 3);
    for (int epoch = firstEpoch; epoch < firstEpoch + moveCount; epoch++) {
      replicas.moves.add(new ScheduledMove(startNanos, moveGenerator.drawMove(epoch)));
      faultGenerator.addMoveFaults(epoch);
    }
    if (replicas.writeQuorum < replicas.replicaCount && choices.drawBoolean(0.4)) {
      faultGenerator.addOutageAcrossMove(replicas.moves.getFirst());
    }
    scenario.trafficEndNanos =
        Math.max(
            scenario.trafficEndNanos,
            Math.max(scenario.idleEndNanos, startNanos + moveCount * SECOND) + TRAFFIC_TAIL_NANOS);
  }
}
