package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import java.util.List;
import java.util.SplittableRandom;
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

  private JavaClientScenarioGenerator() {}

  public static JavaClientScenario generateScenario(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    ServerScenario scenario = ServerScenarioGenerator.generateScenario(random.nextLong());
    RandomChoices choices = new RandomChoices(random);
    JavaClientScenario clients = new JavaClientScenario(scenario);
    clients.callsPerSecond =
        choices.drawBoolean(0.05) ? PACING_CALLS_PER_SECOND : choices.drawOneOf(50, 100, 300);
    clients.writeProbability = choices.drawOneOf(5, 10, 30) / clients.callsPerSecond;
    clients.bulkProbability = choices.drawOneOf(0, 0, 0.1);
    clients.nearCacheProbability = choices.drawOneOf(0, 0.5, 1, 1);
    if (scenario.replicas.moves.isEmpty()
        && scenario.replicas.writeQuorum < scenario.replicas.replicaCount
        && choices.drawBoolean(0.3)) {
      clients.requiresReadFailover = true;
      replaceFaultsWithOneOutage(scenario, choices);
    } else {
      double probability = choices.drawOneOf(0, 0.2, 0.5);
      clients.faultKinds =
          Stream.of(JavaClientScenario.FaultKind.values())
              .filter(_ -> choices.drawBoolean(probability))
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
            choices.drawLong(SECOND, 2 * SECOND),
            choices.drawLogUniform(300 * MILLISECOND, 3 * SECOND),
            choices.drawInt(0, replicas.getNodeCount() - 1)));
  }
}
