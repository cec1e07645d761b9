package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Versions stay near the true time, so that a shard's tokens delay no request in another. */
class WrongWallClockTest {
  private static final long HOUR = 3600 * SECOND;
  private static final Pattern ACKNOWLEDGEMENT =
      Pattern.compile(".* write of .* sent at ([\\d.]+) ms: version (\\d+)");

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 2, 1", "3, 2, 0", "3, 2, 1", "3, 2, 2", "3, 3, 0", "5, 3, 0"})
  void shardRestartIgnoresAClockThatIsAhead(int replicaCount, int writeQuorum, int nodeIndex) {
    Scenario scenario = new Scenario(1, replicaCount, writeQuorum);
    scenario.faults.add(new Fault(FaultKind.POWER_LOSS, 2 * SECOND, 5 * SECOND, 0));
    addClockStep(scenario, nodeIndex, HOUR);

    assertVersionsNearTrueTime(scenario, 12 * SECOND);
  }

  /** The third replica returns later, so at first nothing says which clock is right. */
  @ParameterizedTest
  @CsvSource({"2", "3"})
  void shardRegainsItsDowntimeAfterAClockThatWasBehind(int replicaCount) {
    Scenario scenario = new Scenario(1, replicaCount, 2);
    for (int nodeIndex = 0; nodeIndex < replicaCount; nodeIndex++) {
      long downNanos = (nodeIndex < 2 ? 5 : 7) * SECOND;
      scenario.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, downNanos, nodeIndex));
    }
    addClockStep(scenario, 0, -HOUR);

    assertVersionsNearTrueTime(scenario, 12 * SECOND);
  }

  @Test
  void runningShardDoesNotSlewTowardAClockThatIsAhead() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.faults.add(new Fault(FaultKind.WALL_CLOCK_STEP, 2 * SECOND, 200 * SECOND, 0, 0, HOUR));

    assertVersionsNearTrueTime(scenario, 200 * SECOND);
  }

  private static void addClockStep(Scenario scenario, int nodeIndex, long stepNanos) {
    scenario.faults.add(
        new Fault(
            FaultKind.WALL_CLOCK_STEP, 3 * SECOND, 7 * SECOND, nodeIndex, nodeIndex, stepNanos));
  }

  private static void assertVersionsNearTrueTime(Scenario scenario, long startNanos) {
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.trafficPhases.add(
        new TrafficPhase(startNanos, startNanos + SECOND, 100, 100, 0, scenario.keyCount, 0, 0, 0));
    List<String> trace = new ArrayList<>();

    assertThat(Simulation.runScenario(scenario, trace::add).violations()).isEmpty();

    long lowestLeadNanos =
        trace.stream()
            .map(ACKNOWLEDGEMENT::matcher)
            .filter(Matcher::matches)
            .mapToLong(WrongWallClockTest::computeLeadNanos)
            .min()
            .orElseThrow();
    assertThat(lowestLeadNanos).isBetween(-50 * MILLISECOND, 50 * MILLISECOND);
  }

  /** Returns how far a write's version is ahead of the true time at which it was sent. */
  private static long computeLeadNanos(Matcher write) {
    long sentNanos = (long) (Double.parseDouble(write.group(1)) * MILLISECOND);
    return Long.parseLong(write.group(2)) - MachineClock.EPOCH_NANOS - sentNanos;
  }
}
