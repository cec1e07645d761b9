package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults around a read replica that random seeds align too rarely. */
class ReadReplicaFaultTest {
  private static final long FAULT_NANOS = 4 * SECOND;

  /**
   * The removed read replica goes on answering from the watermarks that are still on a slow link.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdOutlivesTheRemovalOfAReadReplica(boolean voterRestarts) {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(2);
    int readReplicaIndex = scenario.addReadReplica(1);
    scenario.faults.add(
        new Fault(FaultKind.SLOW_LINK, 0, 2 * FAULT_NANOS, readReplicaIndex, 0, 300 * MILLISECOND));
    for (int voterIndex : List.of(0, 1)) {
      scenario.faults.add(
          new Fault(
              FaultKind.UNLISTED_READ_REPLICA,
              FAULT_NANOS,
              SECOND,
              readReplicaIndex,
              voterIndex,
              0));
    }
    if (voterRestarts) {
      scenario.faults.add(new Fault(FaultKind.CRASH, FAULT_NANOS, MILLISECOND, 0));
    }

    runAndCheck(scenario);
  }

  /**
   * The far voter 4 makes the coordinator's own vote firm for a round trip, but one voter that the
   * read replica hears and two that it does not are a quorum without it.
   */
  @ParameterizedTest
  @ValueSource(longs = {40, 80, 160})
  void writeIsAcknowledgedWithoutTheVoteOfItsCoordinator(long flushMillis) {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4, 100, 100, 100, 100);
    int readReplicaIndex = scenario.addReadReplica(0);
    for (int voterIndex : List.of(2, 3)) {
      for (int nodeIndex : List.of(readReplicaIndex, 1)) {
        scenario.faults.add(
            new Fault(FaultKind.LINK_CUT, FAULT_NANOS, 2 * SECOND, nodeIndex, voterIndex, 0));
      }
    }
    // The coordinator reports an entry as committed only after its next flush.
    scenario.faults.add(
        new Fault(
            FaultKind.THROTTLED_DISK, FAULT_NANOS, 2 * SECOND, 0, 0, flushMillis * MILLISECOND));

    runAndCheck(scenario);
  }

  private static void runAndCheck(Scenario scenario) {
    scenario.confidences = List.of(1.0);
    scenario.reconnectProbability = 0;
    scenario.trafficPhases.add(new TrafficPhase(0, 2 * FAULT_NANOS, 1000, 500, 0, 100, 0, 0, 1));

    // Under ALWAYS, a write's due time would hide an acknowledgement that comes too early.
    for (AckHold ackHold : List.of(AckHold.ALWAYS, AckHold.ADAPTIVE)) {
      scenario.ackHold = ackHold;
      SimulationResult result = Simulation.runScenario(scenario, null);

      assertThat(result.violations()).as("ackHold=%s", ackHold).isEmpty();
      assertThat(result.acknowledgedWriteCount()).isGreaterThan(1000);
    }
  }
}
