package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws a seed's run with servers and the real Java client. */
public final class JavaClientScenarioGenerator {
  private static final List<FaultKind> OUTAGE_KINDS =
      List.of(
          FaultKind.CRASH,
          FaultKind.SHUTDOWN,
          FaultKind.REBOOT,
          FaultKind.EMPTY_DISK,
          FaultKind.FREEZE,
          FaultKind.FREEZE);

  /** Enough for an I/O thread to run at a fixed interval. */
  private static final double PACING_CALLS_PER_SECOND = 1200;

  private static final int MAX_KEY_COUNT = 40;
  private static final int MAX_COPIES_PER_REGION = 3;

  private JavaClientScenarioGenerator() {}

  public static JavaClientScenario generateScenario(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    RandomChoices choices = new RandomChoices(random);
    boolean isOrdinary = choices.drawBoolean(0.55);
    ServerScenario scenario;
    if (isOrdinary) {
      scenario = ServerScenarioGenerator.generateScenario(random.nextLong());
    } else {
      scenario =
          choices.drawBoolean(0.5) ? drawReplicaScenario(random) : drawFocusedScenario(random);
    }

    JavaClientScenario clients = new JavaClientScenario(scenario);
    clients.checksAvailability = isOrdinary;
    clients.callsPerSecond =
        choices.drawBoolean(0.05) ? PACING_CALLS_PER_SECOND : choices.drawOneOf(50, 100, 300);
    clients.writeProbability = choices.drawOneOf(5, 10, 30) / clients.callsPerSecond;
    clients.bulkProbability = choices.drawOneOf(0, 0, 0.1);
    clients.nearCacheProbability = choices.drawOneOf(0, 0.5, 1, 1);
    if (isOrdinary
        && scenario.replicas.moves.isEmpty()
        && scenario.replicas.writeQuorum < scenario.replicas.replicaCount
        && choices.drawBoolean(0.3)) {
      clients.requiresReadFailover = true;
      replaceFaultsWithOneOutage(scenario, choices);
    } else {
      double probability = choices.drawOneOf(0, 0.2, 0.5);
      clients.faultKinds =
          Stream.of(JavaClientScenario.FaultKind.values())
              .filter(_ -> choices.drawBoolean(probability))
              // A node relies on the client's clock to detect a stop of its own.
              .filter(kind -> !(kind.changesClock() && scenario.replicas.stopsNodeClock()))
              .toList();
      clients.faultsPerSecond = choices.drawOneOf(0.3, 1, 3);
    }
    return clients;
  }

  private static void replaceFaultsWithOneOutage(ServerScenario scenario, RandomChoices choices) {
    Scenario replicas = scenario.replicas;
    List.of(replicas.faults, scenario.secondShardFaults, scenario.serverFaults)
        .forEach(List::clear);
    replicas.faults.add(
        new Fault(
            choices.drawElement(OUTAGE_KINDS),
            choices.drawLong(JavaClientScenario.EARLIEST_OUTAGE_NANOS, 2 * SECOND),
            choices.drawLogUniform(300 * MILLISECOND, 3 * SECOND),
            choices.drawInt(0, replicas.getNodeCount() - 1)));
  }

  /** A forced recovery may lose acknowledged writes, which the history's checks do not allow. */
  private static ServerScenario drawFocusedScenario(SplittableRandom random) {
    return random
        .longs()
        .mapToObj(ServerScenarioGenerator::generateFocusedScenario)
        .filter(scenario -> scenario.focus != ServerScenario.Focus.FORCED_RECOVERY)
        .findFirst()
        .orElseThrow();
  }

  /** Takes the settings, clocks and faults of a run without servers, which vary more. */
  private static ServerScenario drawReplicaScenario(SplittableRandom random) {
    Scenario replicas =
        random
            .longs()
            .mapToObj(ScenarioGenerator::generateScenario)
            .filter(JavaClientScenarioGenerator::fitsTopology)
            .findFirst()
            .orElseThrow();
    replicas.keyCount = Math.min(MAX_KEY_COUNT, replicas.keyCount);
    replicas.clientsSendClock = true;
    ServerScenario scenario = new ServerScenario(replicas);
    scenario.layout = ServerScenario.Layout.ONE_SHARD;
    scenario.trafficEndNanos = replicas.getTrafficEndNanos();
    return scenario;
  }

  /** A topology numbers the read replicas by region. */
  private static boolean fitsTopology(Scenario replicas) {
    return replicas.moves.isEmpty()
        && IntStream.range(0, replicas.getNodeCount())
            .filter(nodeIndex -> !replicas.isInReadingRegion(nodeIndex))
            .allMatch(
                nodeIndex ->
                    nodeIndex < MAX_COPIES_PER_REGION * replicas.replicaCount
                        && replicas.getRegion(nodeIndex) == nodeIndex % replicas.replicaCount);
  }
}
