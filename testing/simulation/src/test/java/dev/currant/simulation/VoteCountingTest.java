package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripts at W = 3, where one vote that is lost or wrongly counted decides a write. */
class VoteCountingTest {
  private static final int WIPED_NODE = 0;
  private static final int DONOR = 1;
  private static final int COORDINATOR = 2;
  private static final int SECOND_DONOR = 3;

  private Scenario scenario = new Scenario(1, 3, 3);

  /** The coordinator hears the successor, which has not yet flushed the entry again. */
  @Test
  void voteOfAWipedDiskIsVoidedByItsSuccessor() {
    scenario.setRoundTripsMillis(4, 4, 4);
    cutOffCoordinator(DONOR, 2000, 2700);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 2000, 2200);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, COORDINATOR, 2200, 2700);
    addRestart(FaultKind.EMPTY_DISK, WIPED_NODE, 2200);
    scenario.faults.add(
        new Fault(FaultKind.THROTTLED_DISK, 2700 * MILLISECOND, SECOND, WIPED_NODE, 0, SECOND / 5));

    runAndCheck();
  }

  /** The coordinator never hears of the wipe, and the donor forgets it before it votes. */
  @Test
  void voteOfAWipedDiskIsNotCountedAfterItsDonorRestarts() {
    scenario.setRoundTripsMillis(4, 4, 4);
    cutOffCoordinator(DONOR, 2000, 2700);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 2000, 2200);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, COORDINATOR, 2200, 3500);
    addRestart(FaultKind.EMPTY_DISK, WIPED_NODE, 2200);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 2500, 3500);
    addRestart(FaultKind.CRASH, DONOR, 2550);

    runAndCheck();
  }

  /**
   * The first restart takes its incarnation from the clock reservation, so the one after the wipe
   * is lower. The donor never saw the higher one, and accepts the lower.
   */
  @Test
  void voteOfAWipedDiskIsNotCountedWhenItsSuccessorHasALowerIncarnation() {
    scenario.setRoundTripsMillis(4, 4, 4);
    addLinkFault(FaultKind.ONE_WAY_CUT, COORDINATOR, DONOR, 2000, 3400);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 2000, 2900);
    addRestart(FaultKind.CRASH, WIPED_NODE, 2100);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, COORDINATOR, 2900, 4000);
    addRestart(FaultKind.EMPTY_DISK, WIPED_NODE, 2900);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 3300, 4000);

    runAndCheck();
  }

  /** A restarted donor votes only once it hears W-1 peers, so both donors must forget. */
  @Test
  void voteOfAWipedDiskIsNotCountedAfterTwoDonorsRestart() {
    configureFourVoters();
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, COORDINATOR, 2200, 3500);
    addRestart(FaultKind.EMPTY_DISK, WIPED_NODE, 2200);
    addLinkFault(FaultKind.LINK_CUT, SECOND_DONOR, COORDINATOR, 2650, 3500);
    addLinkFault(FaultKind.LINK_CUT, SECOND_DONOR, DONOR, 2650, 3500);
    for (int donorIndex : new int[] {DONOR, SECOND_DONOR}) {
      cutOffCoordinator(donorIndex, 2000, 2700);
      addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, donorIndex, 2000, 2200);
      addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, donorIndex, 2500, 3500);
      addRestart(FaultKind.CRASH, donorIndex, 2550);
    }
    // The vote of a restarted donor acknowledges no earlier write, so only a read exposes one.
    scenario.confidences = List.of(0.0);
    scenario.trafficPhases.add(
        new TrafficPhase(
            2700 * MILLISECOND, 3500 * MILLISECOND, 5000, 0, 0, scenario.keyCount, 0, 0, 0));

    runAndCheck();
  }

  /** The second donor accepts the higher incarnation, which lets it vote, and then forgets it. */
  @Test
  void voteOfAWipedDiskIsNotCountedWhenADonorForgetsItsHigherIncarnation() {
    configureFourVoters();
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    addLinkFault(FaultKind.ONE_WAY_CUT, COORDINATOR, DONOR, 2000, 3500);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 2000, 3100);
    addLinkFault(FaultKind.LINK_CUT, SECOND_DONOR, DONOR, 2000, 3100);
    addRestart(FaultKind.CRASH, WIPED_NODE, 2050);
    cutOffCoordinator(SECOND_DONOR, 2900, 4200);
    addLinkFault(FaultKind.LINK_CUT, SECOND_DONOR, WIPED_NODE, 2900, 3100);
    addRestart(FaultKind.CRASH, SECOND_DONOR, 3000);
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, COORDINATOR, 3090, 4200);
    addRestart(FaultKind.EMPTY_DISK, WIPED_NODE, 3090);
    scenario.faults.add(
        new Fault(
            FaultKind.WALL_CLOCK_STEP, 3090 * MILLISECOND, SECOND, WIPED_NODE, 0, -2 * SECOND));
    addLinkFault(FaultKind.LINK_CUT, WIPED_NODE, DONOR, 3450, 4200);
    addLinkFault(FaultKind.LINK_CUT, SECOND_DONOR, DONOR, 3450, 4200);

    runAndCheck();
  }

  @Test
  void writesAreAcknowledgedAfterTheStreamWithTheirVotesOverflows() {
    scenario.setRoundTripsMillis(10, 180, 180);
    scenario.streamBufferBytes = 128 << 10;
    scenario.maxValueBytes = 12_000;
    scenario.networkProfile = NetworkProfile.createWithLoss(0.03);
    scenario.heartbeatNanos = 10 * MILLISECOND;
    scenario.trafficPhases.add(
        TrafficPhase.createFlashSale(3 * SECOND, 3200 * MILLISECOND, 0, 100, 3000));

    assertThat(runAndCheck().eligibleFailureCount()).isZero();
  }

  private void configureFourVoters() {
    scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4);
  }

  /** For the first 90 ms the peer still reserves stamps, so writes are logged without its vote. */
  private void cutOffCoordinator(int peerIndex, long startMillis, long endMillis) {
    addLinkFault(FaultKind.ONE_WAY_CUT, COORDINATOR, peerIndex, startMillis, endMillis);
    addLinkFault(FaultKind.LINK_CUT, COORDINATOR, peerIndex, startMillis + 90, endMillis);
  }

  private void addLinkFault(
      FaultKind kind, int nodeIndex, int peerIndex, long startMillis, long endMillis) {
    long durationNanos = (endMillis - startMillis) * MILLISECOND;
    scenario.faults.add(
        new Fault(kind, startMillis * MILLISECOND, durationNanos, nodeIndex, peerIndex, 0));
  }

  private void addRestart(FaultKind kind, int nodeIndex, long startMillis) {
    scenario.faults.add(new Fault(kind, startMillis * MILLISECOND, MILLISECOND, nodeIndex));
  }

  private SimulationResult runAndCheck() {
    scenario.trafficPhases.add(
        new TrafficPhase(0, 6 * SECOND, 300, 300, 0, scenario.keyCount, 0, 0, 0.2));
    SimulationResult result = Simulation.runScenario(scenario, null);
    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(300);
    return result;
  }
}
