package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A voter and its read replica are suspended together, and then receive only each other's packets.
 * The clients send no {@code CLOCK}.
 */
class RegionSuspendTest {
  private static final int SUSPENDED_VOTER = 2;
  private static final long SUSPEND_START_NANOS = 3 * SECOND;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void suspendVisibleToTheKernelGivesNoStaleRead(long seed) {
    assertThat(listViolations(seed, /* stopsEveryClock= */ false)).isEmpty();
  }

  /** An expected failure: see journal/bug-10-stopped-clock-without-clock-option.md. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void knownIssueStopOfEveryClockInARegionGivesStaleReads(long seed) {
    assertThat(listViolations(seed, /* stopsEveryClock= */ true))
        .anyMatch(violation -> violation.startsWith("CERTAIN_READS: "));
  }

  private static List<String> listViolations(long seed, boolean stopsEveryClock) {
    Scenario scenario = new Scenario(seed, 3, 2);
    scenario.setRoundTripsMillis(2, 30, 30);
    int readReplicaIndex = scenario.addReadReplica(SUSPENDED_VOTER);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.hidesSuspends = stopsEveryClock;
    scenario.clientsSendClock = false;
    scenario.exemptsUndetectedStops = false;
    // On a stopped clock, the last watermarks stay valid for about this long after the resume.
    scenario.holdMarginNanos = 100 * MILLISECOND;
    scenario.keyCount = 20;
    scenario.confidences = List.of(1.0);
    scenario.trafficPhases.add(new TrafficPhase(0, 5 * SECOND, 3000, 100, 0, 20, 0, 0, 1));
    for (int nodeIndex : List.of(SUSPENDED_VOTER, readReplicaIndex)) {
      scenario.faults.add(
          new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, SUSPEND_START_NANOS, SECOND, nodeIndex));
    }
    // The partition starts one link delay earlier, since a packet in flight would reveal the stop.
    scenario.faults.add(
        new Fault(
            FaultKind.PARTITION,
            SUSPEND_START_NANOS - 20 * MILLISECOND,
            2 * SECOND,
            0,
            0,
            (1 << SUSPENDED_VOTER) | (1 << readReplicaIndex)));
    return Simulation.runScenario(scenario, null).violations();
  }
}
