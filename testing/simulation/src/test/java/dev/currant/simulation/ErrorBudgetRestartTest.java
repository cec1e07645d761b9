package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two shards at p = 0.99. The limit of the hold leaves the far node a gap of about 5 ms. */
class ErrorBudgetRestartTest {
  private static final int FAR_NODE = 2;
  private static final int FAR_READ_COUNT = 20_000;

  @Test
  void newNodeEstimatesMostColdReads() {
    assertThat(countEstimates(List.of())).isGreaterThan(FAR_READ_COUNT / 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "REBOOT", "EMPTY_DISK"})
  void restartedNodeAssumesThatItsShareIsSpent(FaultKind kind) {
    assertThat(countEstimates(List.of(new Fault(kind, 2 * SECOND, MILLISECOND, FAR_NODE))))
        .isZero();
  }

  @Test
  void wipeDuringAPowerLossOfTheShardIsNoFirstBoot() {
    assertThat(
            countEstimates(
                List.of(
                    new Fault(FaultKind.REBOOT, 2 * SECOND, MILLISECOND, 0),
                    new Fault(FaultKind.REBOOT, 2 * SECOND, MILLISECOND, 1),
                    new Fault(FaultKind.EMPTY_DISK, 2 * SECOND, MILLISECOND, FAR_NODE))))
        .isZero();
  }

  @Test
  void addedShardAssumesThatItsShareIsSpent() {
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    assertThat(countEstimates(List.of(), new ScheduledMove(SECOND, new SlotMove(1, 0, 1, slots))))
        .isZero();
  }

  private static long countEstimates(List<Fault> faults, ScheduledMove... moves) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.shardCount = 2;
    scenario.maxHoldNanos = 29 * MILLISECOND;
    // A new connection reads by quorum until the clock is confirmed.
    scenario.reconnectProbability = 0;
    scenario.sessionHopProbability = 0;
    scenario.confidences = List.of(0.99);
    scenario.keyCount = 30_000;
    scenario.trafficPhases.add(
        new TrafficPhase(
            4 * SECOND, 8 * SECOND, 3 * FAR_READ_COUNT / 4.0, 100, 0, scenario.keyCount, 0, 0, 0));
    scenario.faults.addAll(faults);
    scenario.moves.addAll(List.of(moves));
    SimulationResult result = Simulation.runScenario(scenario, null);
    assertThat(result.violations()).isEmpty();
    return result.getDynamicReadCount(ReadPath.ESTIMATE);
  }
}
