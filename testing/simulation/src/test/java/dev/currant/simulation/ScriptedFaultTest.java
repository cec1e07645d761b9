package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.PurgePolicy;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import dev.currant.simulation.storage.StorageProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hard cases as short scripts. Each run applies every check of the simulation. */
class ScriptedFaultTest {
  private static final int FAR_NODE = 2;

  private final List<String> trace = new ArrayList<>();

  @Test
  void fiveReplicasSurviveTwoKillsAndRestarts() {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(12, 70, 62, 30, 25, 50, 90, 85, 40, 65);
    addTraffic(scenario, 7, 2000, 300);
    scenario.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, 2 * SECOND, 0));
    scenario.faults.add(new Fault(FaultKind.REBOOT, 2 * SECOND, 3 * SECOND, 4));

    runAndCheck(scenario);
  }

  @ParameterizedTest
  @EnumSource(AckHold.class)
  void flashSaleOnLossyLinksKeepsTheStaleBound(AckHold ackHold) {
    Scenario scenario = createThreeRegionScenario();
    scenario.ackHold = ackHold;
    scenario.keyCount = 20_000;
    scenario.networkProfile = NetworkProfile.createWithLoss(0.01);
    scenario.trafficPhases.add(
        new TrafficPhase(0, 5 * SECOND, 40_000, 1200, 0, scenario.keyCount, 0.99, 0.6, 0));
    scenario.trafficPhases.add(
        TrafficPhase.createFlashSale(4 * SECOND, 5 * SECOND, scenario.keyCount - 1, 10_000, 5000));

    assertThat(runAndCheck(scenario).getDynamicReadCount(ReadPath.WATERMARK))
        .isGreaterThan(100_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"FREEZE", "FREEZE_WITH_STOPPED_CLOCK"})
  void replicaFrozenForEightSecondsGetsNoTrust(FaultKind kind) {
    Scenario scenario = createThreeRegionScenario();
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.keyCount = 20;
    scenario.confidences = List.of(0.999, 1.0);
    addTraffic(scenario, 12, 2000, 200);
    scenario.faults.add(new Fault(kind, 2 * SECOND, 8 * SECOND, FAR_NODE));

    runAndCheck(scenario);
  }

  /**
   * The far replica relies on node 1 alone, which restarts faster than its hold expires. Not every
   * crash time exposes a write.
   */
  @ParameterizedTest
  @ValueSource(ints = {4000, 4200, 4400, 4600})
  void holdOutlivesAQuickRestartOfItsVoter(int crashMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 400, 400);
    scenario.confidences = List.of(1.0);
    addTraffic(scenario, 7, 500, 2000);
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, 3 * SECOND, 3 * SECOND, 0, FAR_NODE, 0));
    scenario.faults.add(new Fault(FaultKind.CRASH, crashMillis * MILLISECOND, 20 * MILLISECOND, 1));

    runAndCheck(scenario);
  }

  /** Each pause leaves thousands of reads waiting, most of them on their readers' threads. */
  @Test
  void readsDeferredBehindAnOpenGapAreCurrent() {
    Scenario scenario = createThreeRegionScenario();
    scenario.keyCount = 200;
    scenario.confidences = List.of(0.0, 0.999, 1.0);
    addTraffic(scenario, 5, 30_000, 1000);
    scenario.faults.add(
        new Fault(FaultKind.REPLICA_THREAD_PAUSE, 2 * SECOND, 400 * MILLISECOND, FAR_NODE));
    scenario.faults.add(
        new Fault(FaultKind.REPLICA_THREAD_PAUSE, 3 * SECOND, 400 * MILLISECOND, 0));
    runAndCheck(scenario);
  }

  @Test
  void restartedReplicaReplaysItsBacklogBeforeItAnswers() {
    Scenario scenario = createThreeRegionScenario();
    scenario.keyCount = 10_000;
    addTraffic(scenario, 7, 2000, 3000);
    scenario.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, 3 * SECOND, FAR_NODE));

    runAndCheck(scenario);
  }

  @Test
  void deletedKeysStayDeletedAfterTheLogWasTruncated() {
    Scenario scenario = createThreeRegionScenario();
    scenario.keyCount = 200;
    scenario.deleteProbability = 0.5;
    scenario.storageProfile = new StorageProfile(MILLISECOND, 50, 1);
    addTraffic(scenario, 7, 1000, 100);
    scenario.faults.add(
        new Fault(FaultKind.OLD_DISK, 3 * SECOND, 2 * SECOND, FAR_NODE, FAR_NODE, SECOND));

    runAndCheck(scenario);

    assertThat(trace).anyMatch(line -> line.contains("node 2: imported chunk"));
  }

  @Test
  void emptyReplicaNeverAnswersThatAKeyIsMissing() {
    Scenario scenario = createThreeRegionScenario();
    scenario.confidences = List.of(0.0, 1.0);
    scenario.sessionHopProbability = 0.5;
    addTraffic(scenario, 6, 2000, 500);
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 3 * SECOND, 10 * MILLISECOND, 1));

    runAndCheck(scenario);
  }

  @Test
  void laterWriteWinsThroughANodeWithASlowClock() {
    Scenario scenario = createThreeRegionScenario();
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.wallSkewNanos[0] = 10 * SECOND;
    scenario.wallSkewNanos[1] = -10 * SECOND;
    scenario.keyCount = 5;
    addTraffic(scenario, 6, 500, 300);
    scenario.faults.add(
        new Fault(FaultKind.WALL_CLOCK_STEP, 2 * SECOND, SECOND, FAR_NODE, FAR_NODE, 10 * SECOND));

    runAndCheck(scenario);
  }

  @Test
  void noVersionRepeatsAfterAWipeWithARewoundClock() {
    Scenario scenario = createThreeRegionScenario();
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.keyCount = 2;
    scenario.deleteProbability = 0.5;
    addTraffic(scenario, 7, 500, 1000);
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 3 * SECOND, 10 * MILLISECOND, 0));
    scenario.faults.add(
        new Fault(FaultKind.WALL_CLOCK_STEP, 3 * SECOND, 4 * SECOND, 0, 0, -2 * SECOND));

    runAndCheck(scenario);
  }

  @Test
  void writeThatReachedOnlyAMinorityNeverMovesASessionBackwards() {
    Scenario scenario = createThreeRegionScenario();
    scenario.keyCount = 5;
    scenario.confidences = List.of(0.0);
    scenario.sessionHopProbability = 0.5;
    addTraffic(scenario, 6, 2000, 200);
    scenario.faults.add(new Fault(FaultKind.PARTITION, 2 * SECOND, SECOND, 0, 0, 0b001));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 2900 * MILLISECOND, 200 * MILLISECOND, 0));

    runAndCheck(scenario);

    assertThat(trace).anyMatch(line -> line.contains("to node 0") && line.contains("UNKNOWN"));
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED_FLUSH", "THROTTLED_DISK"})
  void otherReplicasServeWhileOneDiskFailsOrStalls(FaultKind kind) {
    Scenario scenario = createThreeRegionScenario();
    addTraffic(scenario, 7, 2000, 300);
    scenario.faults.add(new Fault(kind, 2 * SECOND, 3 * SECOND, 0, 0, 2 * SECOND));

    runAndCheck(scenario);

    assertThat(trace).anyMatch(line -> line.contains("the disk is stalled"));
  }

  /** Node 0 gets 100 writes/s. Only those sent before its first slow flush ends may time out. */
  @Test
  void slowDiskRefusesWritesThatWouldMissTheirDeadline() {
    runAndCheck(createSlowDiskScenario());

    assertThat(listTimedOutSendMillis()).noneMatch(millis -> millis > 2710 && millis < 12_000);
    assertThat(trace)
        .anyMatch(line -> line.contains("to node 0") && line.contains("the disk is too slow"));
  }

  /** The partition causes timeouts, which shows that the trace filter matches them. */
  @Test
  void writesTimeOutInAPartitionButNotOnASlowDisk() {
    Scenario scenario = createSlowDiskScenario();
    scenario.faults.add(
        new Fault(FaultKind.PARTITION, 12_500 * MILLISECOND, 2 * SECOND, 0, 0, 0b001));

    runAndCheck(scenario);

    assertThat(listTimedOutSendMillis())
        .isNotEmpty()
        .noneMatch(millis -> millis > 2710 && millis < 12_000);
  }

  private static Scenario createSlowDiskScenario() {
    Scenario scenario = createThreeRegionScenario();
    addTraffic(scenario, 13, 500, 300);
    scenario.faults.add(
        new Fault(FaultKind.THROTTLED_DISK, 2 * SECOND, 10 * SECOND, 0, 0, 700 * MILLISECOND));
    return scenario;
  }

  /** A write that times out before it is logged gets {@code UNAVAILABLE}. */
  private List<Double> listTimedOutSendMillis() {
    return trace.stream()
        .filter(line -> line.contains("to node 0"))
        .filter(line -> line.contains("UNKNOWN") || line.contains("UNAVAILABLE no quorum answered"))
        .map(line -> Double.valueOf(line.replaceFirst(".*sent at ([0-9.]+) ms.*", "$1")))
        .toList();
  }

  /**
   * Nodes 0, 2 and 3 hold the writes. Node 2 asks node 0 while both are empty, and node 3 after
   * that one has restored node 0 and become empty too. No more than two disks are lost at once.
   */
  @Test
  void emptyPeersCountOnlyIfTheyAreEmptyAtTheSameTime() {
    Scenario scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4);
    addTraffic(scenario, 9, 200, 100);
    scenario.faults.add(new Fault(FaultKind.PARTITION, SECOND, 2 * SECOND, 0, 0, 0b0010));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 3 * SECOND, MILLISECOND, 0));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 3 * SECOND, MILLISECOND, 2));
    scenario.faults.add(new Fault(FaultKind.PARTITION, 3 * SECOND, SECOND, 0, 0, 0b1000));
    scenario.faults.add(new Fault(FaultKind.PARTITION, 4 * SECOND, SECOND, 0, 0, 0b1001));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 5 * SECOND, MILLISECOND, 3));
    scenario.faults.add(new Fault(FaultKind.PARTITION, 5 * SECOND, SECOND, 0, 0, 0b0001));

    runAndCheck(scenario);
  }

  /**
   * A restart moves node 0's clock ahead, and only node 1 hears it. Node 0 then loses its disk, and
   * takes a lower clock from the other two.
   */
  @Test
  void sessionDoesNotRelyOnAClockThatAWipeCanTakeBack() {
    Scenario scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4);
    scenario.keyCount = 5;
    scenario.sessionHopProbability = 0.5;
    addTraffic(scenario, 6, 2000, 300);
    long wipeNanos = 2800 * MILLISECOND;
    scenario.faults.add(
        new Fault(FaultKind.PARTITION, 2 * SECOND, 800 * MILLISECOND, 0, 0, 0b0011));
    scenario.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, MILLISECOND, 0));
    scenario.faults.add(new Fault(FaultKind.PARTITION, wipeNanos, SECOND, 0, 0, 0b0010));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, wipeNanos, MILLISECOND, 0));

    runAndCheck(scenario);
  }

  /** As above, but node 0 keeps voting, and its clock leads since those of the other two stop. */
  @Test
  void sessionDoesNotRelyOnAClockThatSuspendedDonorsLack() {
    Scenario scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.keyCount = 5;
    scenario.sessionHopProbability = 0.5;
    addTraffic(scenario, 6, 2000, 300);
    long stopNanos = 800 * MILLISECOND;
    long wipeNanos = 2 * SECOND + stopNanos;
    scenario.faults.add(new Fault(FaultKind.PARTITION, 2 * SECOND, stopNanos, 0, 0, 0b0011));
    scenario.faults.add(new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, 2 * SECOND, stopNanos, 2));
    scenario.faults.add(new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, 2 * SECOND, stopNanos, 3));
    scenario.faults.add(new Fault(FaultKind.PARTITION, wipeNanos, SECOND, 0, 0, 0b0010));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, wipeNanos, MILLISECOND, 0));

    runAndCheck(scenario);
  }

  /** Nodes 0 to 2 commit writes alone. Two lose their disks, and the third is cut off. */
  @Test
  void wipedVotersDoNotCountEachOtherAsDonors() {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4, 4, 4, 4, 4);
    addTraffic(scenario, 6, 500, 300);
    long wipeNanos = 2300 * MILLISECOND;
    scenario.faults.add(
        new Fault(FaultKind.PARTITION, 2 * SECOND, 300 * MILLISECOND, 0, 0, 0b00111));
    scenario.faults.add(new Fault(FaultKind.PARTITION, wipeNanos, SECOND, 0, 0, 0b00100));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, wipeNanos, MILLISECOND, 0));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, wipeNanos, MILLISECOND, 1));

    runAndCheck(scenario);
  }

  @Test
  void heavyLossOnOneLinkStopsNoBulkWrite() {
    Scenario scenario = createThreeRegionScenario();
    scenario.maxValueBytes = 12_000;
    addTraffic(scenario, 8, 100, 1000);
    scenario.faults.add(new Fault(FaultKind.HEAVY_LOSS, 2 * SECOND, 6 * SECOND, 1, FAR_NODE, 700));

    runAndCheck(scenario);
  }

  @Test
  void linkThatBecomesFasterIsNotTakenForAPause() {
    Scenario scenario = createThreeRegionScenario();
    addTraffic(scenario, 6, 500, 500);
    scenario.faults.add(
        new Fault(FaultKind.SLOW_LINK, SECOND, 3 * SECOND, 0, FAR_NODE, 300 * MILLISECOND));

    runAndCheck(scenario);

    assertThat(trace).noneMatch(line -> line.contains("the node was paused"));
  }

  @Test
  void votesAfterAStallOfAllDisksDelayNoReadWithoutASession() {
    Scenario scenario = createThreeRegionScenario();
    scenario.keyCount = 5000;
    scenario.confidences = List.of(1.0);
    scenario.remoteRequestProbability = 0;
    scenario.reconnectProbability = 0;
    // A scan also waits for the entries that a session's quorum read fetched ahead of their votes.
    scenario.scanProbability = 0;
    long endNanos = 2600 * MILLISECOND;
    scenario.trafficPhases.add(
        new TrafficPhase(0, endNanos, 3000, 0, 0, scenario.keyCount, 0, 0, 0));
    scenario.trafficPhases.add(
        new TrafficPhase(1700 * MILLISECOND, endNanos, 0, 70_000, 0, scenario.keyCount, 0, 0, 0));
    for (int nodeIndex = 0; nodeIndex < scenario.replicaCount; nodeIndex++) {
      scenario.faults.add(
          new Fault(
              FaultKind.THROTTLED_DISK,
              2 * SECOND,
              10 * MILLISECOND,
              nodeIndex,
              nodeIndex,
              150 * MILLISECOND));
    }

    runAndCheck(scenario);

    Pattern readAfterStall =
        Pattern.compile(" *([\\d.]+) DYNAMIC read .* session none, sent at (2\\d{3}\\.\\d+) ms.*");
    assertThat(trace.stream().map(readAfterStall::matcher).filter(Matcher::matches))
        .extracting(read -> Double.parseDouble(read.group(1)) - Double.parseDouble(read.group(2)))
        .hasSizeGreaterThan(500)
        .allMatch(latencyMillis -> latencyMillis < 10);
  }

  @Test
  void nearCachesDropTheRowsThatASnapshotImportReplaced() {
    Scenario scenario = createThreeRegionScenario();
    scenario.cachedCallsPerSecond = 1000;
    scenario.reconnectProbability = 0;
    scenario.streamBufferBytes = 1 << 20;
    scenario.maxValueBytes = 60_000;
    scenario.storageProfile = new StorageProfile(MILLISECOND, Integer.MAX_VALUE, 1);
    addTraffic(scenario, 9, 300, 100);
    for (int peerIndex = 0; peerIndex < 2; peerIndex++) {
      scenario.faults.add(new Fault(FaultKind.LINK_CUT, 3 * SECOND, 3 * SECOND, 2, peerIndex, 0));
    }

    assertThat(runAndCheck(scenario).getDynamicReadCount(ReadPath.LEASE)).isGreaterThan(5000);
  }

  /** The restart moves node 0's clock a second ahead, and its peer never hears of that. */
  @Test
  void diskFromBeforeAWipeCatchesUpWhenEveryWriteNeedsAllVotes() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(2);
    addTraffic(scenario, 5, 1000, 300);
    scenario.faults.add(new Fault(FaultKind.SHUTDOWN, SECOND, SECOND / 10, 0));
    scenario.faults.add(
        new Fault(FaultKind.ONE_WAY_CUT, 1050 * MILLISECOND, 350 * MILLISECOND, 0, 1, 0));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 1400 * MILLISECOND, MILLISECOND, 0));
    scenario.faults.add(
        new Fault(FaultKind.OLD_DISK, 1900 * MILLISECOND, MILLISECOND, 0, 0, 501 * MILLISECOND));

    runAndCheck(scenario);
  }

  /** As above, but node 0 keeps voting, and its clock leads since its peer's stops. */
  @Test
  void diskFromBeforeAWipeClaimsNoClockThatItsSuspendedPeerLacks() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(2);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    // A pending entry would hold the disk's clock back.
    scenario.trafficPhases.add(
        new TrafficPhase(2 * SECOND, 7 * SECOND, 1000, 300, 0, scenario.keyCount, 0, 0, 0.2));
    scenario.faults.add(new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, SECOND, 2 * SECOND, 1));
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, SECOND, 2 * SECOND, 0, 1, 0));
    scenario.faults.add(new Fault(FaultKind.EMPTY_DISK, 3 * SECOND, MILLISECOND, 0));
    scenario.faults.add(
        new Fault(FaultKind.OLD_DISK, 3500 * MILLISECOND, MILLISECOND, 0, 0, 501 * MILLISECOND));

    runAndCheck(scenario);
  }

  @Test
  void purgesDuringItsHoldDoNotRestartAReadWithoutAToken() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 2, 2);
    scenario.holdMarginNanos = 350 * MILLISECOND;
    scenario.purgePolicy = new PurgePolicy(true, 10 * MILLISECOND);
    scenario.backfillEndNanos = 0;
    scenario.keyCount = 2;
    scenario.deleteProbability = 1;
    scenario.sendsTokenlessReads = true;
    addTraffic(scenario, 4, 600, 100);

    runAndCheck(scenario);
  }

  /** Nodes 1 and 2 apply no stream, so their quorum reads commit single rows of batches. */
  @Test
  void rowOfAPendingBatchMovesNoReadWithoutATokenBackwards() {
    Scenario scenario = createThreeRegionScenario();
    scenario.sendsTokenlessReads = true;
    scenario.confidences = List.of(1.0);
    addTraffic(scenario, 5, 3000, 600);
    for (int nodeIndex = 1; nodeIndex < 3; nodeIndex++) {
      scenario.faults.add(new Fault(FaultKind.OVERLOADED_ROW_STORE, 3 * SECOND, SECOND, nodeIndex));
    }

    runAndCheck(scenario);
  }

  private static Scenario createThreeRegionScenario() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    return scenario;
  }

  private static void addTraffic(
      Scenario scenario, int seconds, int readsPerSecond, int writesPerSecond) {
    scenario.trafficPhases.add(
        new TrafficPhase(
            0,
            seconds * SECOND,
            readsPerSecond,
            writesPerSecond,
            0,
            scenario.keyCount,
            0.99,
            0.6,
            0.2));
  }

  private SimulationResult runAndCheck(Scenario scenario) {
    SimulationResult result = Simulation.runScenario(scenario, trace::add);
    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(300);
    assertThat(result.eligibleRequestCount()).isGreaterThan(1000);
    return result;
  }
}
