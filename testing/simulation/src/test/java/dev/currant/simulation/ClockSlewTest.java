package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** NTP corrects a skew by changing the rate of the monotonic clock, by up to 83,333 ppm. */
class ClockSlewTest {
  private static final int FAR_NODE = 2;
  private static final int SEED_COUNT = 6;
  private static final long SLEW_START_NANOS = 2 * SECOND;
  private static final long SLEW_END_NANOS = 7 * SECOND;

  /** Short cuts open the far node's gap, so that its reads depend on the converted watermarks. */
  @ParameterizedTest
  @CsvSource({
    "ALWAYS, 0, 5000",
    "ALWAYS, 0, -83333",
    "OFF, 2, -5000",
    "OFF, 2, -20000",
    "OFF, 2, 20000"
  })
  void slewedClockGivesNoStaleRead(AckHold ackHold, int nodeIndex, int slewPpm) {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(seed -> checkScenario(seed, ackHold, nodeIndex, slewPpm));
  }

  /** The reader hears only the coordinator, whose slew starts as its last packet is sent. */
  @ParameterizedTest
  @CsvSource({"62, 0", "200, 0", "62, -83333"})
  void slewThatNoPacketShowsGivesNoStaleRead(int roundTripMillis, int readerSlewPpm) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, roundTripMillis);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.holdMarginNanos = 60 * MILLISECOND;
    scenario.keyCount = 20;
    scenario.confidences = List.of(1.0);
    scenario.clientsSendClock = false;
    scenario.trafficPhases.add(new TrafficPhase(0, 8 * SECOND, 500, 1500, 0, 20, 0, 0, 1));
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, 2 * SECOND, 6 * SECOND, 0, FAR_NODE, 0));
    for (long startNanos = 3 * SECOND; startNanos < SLEW_END_NANOS; startNanos += SECOND) {
      scenario.faults.add(new Fault(FaultKind.CLOCK_SLEW, startNanos, SECOND / 5, 1, 1, 83_333));
      scenario.faults.add(
          new Fault(FaultKind.CLOCK_SLEW, startNanos, SECOND / 5, FAR_NODE, 0, readerSlewPpm));
      scenario.faults.add(new Fault(FaultKind.ONE_WAY_CUT, startNanos, SECOND / 5, 1, FAR_NODE, 0));
    }

    SimulationResult result = Simulation.runScenario(scenario, null);

    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(3000);
  }

  /**
   * After each cut, the reader's first packets from voter 1 bring no watermark that it can apply.
   */
  @Test
  void slewOfAnUnheardCoordinatorGivesNoStaleRead() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(4, 20, 20);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.holdMarginNanos = 200 * MILLISECOND;
    scenario.keyCount = 200;
    scenario.confidences = List.of(1.0);
    scenario.clientsSendClock = false;
    scenario.trafficPhases.add(new TrafficPhase(0, 8 * SECOND, 100, 1500, 0, 200, 0, 0, 1));
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, 2 * SECOND, 6 * SECOND, 0, FAR_NODE, 0));
    for (long startNanos = 3 * SECOND; startNanos < SLEW_END_NANOS; startNanos += SECOND) {
      scenario.faults.add(new Fault(FaultKind.CLOCK_SLEW, startNanos, SECOND / 4, 0, 0, 83_333));
      scenario.faults.add(new Fault(FaultKind.ONE_WAY_CUT, startNanos, SECOND / 4, 1, FAR_NODE, 0));
    }

    SimulationResult result = Simulation.runScenario(scenario, null);

    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(3000);
  }

  private static void checkScenario(long seed, AckHold ackHold, int nodeIndex, int slewPpm) {
    Scenario scenario = new Scenario(seed, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.ackHold = ackHold;
    scenario.keyCount = 20;
    scenario.confidences = List.of(1.0);
    scenario.clientsSendClock = false;
    scenario.trafficPhases.add(new TrafficPhase(0, 8 * SECOND, 2000, 600, 0, 20, 0, 0, 1));
    scenario.wallSkewNanos[nodeIndex] = -Integer.signum(slewPpm) * SECOND;
    long slewNanos = SLEW_END_NANOS - SLEW_START_NANOS;
    scenario.faults.add(
        new Fault(
            FaultKind.CLOCK_SLEW, SLEW_START_NANOS, slewNanos, nodeIndex, nodeIndex, slewPpm));
    for (long cutNanos = SLEW_START_NANOS + 20 * MILLISECOND;
        cutNanos < SLEW_END_NANOS;
        cutNanos += 130 * MILLISECOND) {
      for (int peerIndex = 0; peerIndex < FAR_NODE; peerIndex++) {
        scenario.faults.add(
            new Fault(FaultKind.ONE_WAY_CUT, cutNanos, 25 * MILLISECOND, peerIndex, FAR_NODE, 0));
      }
    }

    SimulationResult result = Simulation.runScenario(scenario, null);

    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(3000);
  }
}
