package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.MoveFault;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Moves of every slot in the headline geometry. Each run applies every check of the simulation. */
class SlotMoveTest {
  private static final int SOURCE = 0;
  private static final int DESTINATION = 1;
  private static final long MOVE_NANOS = 2 * SECOND;
  private static final Pattern CALL =
      Pattern.compile(
          " *([\\d.]+) (.*) of key \\d+, region (\\d) .* session (\\w+), sent at ([\\d.]+) ms: (\\w+).*");

  private record TracedCall(
      String kind, int regionIndex, boolean hasSession, double latencyMillis, boolean succeeded) {}

  private Scenario scenario;
  private final List<String> trace = new ArrayList<>();

  SlotMoveTest() {
    createScenario(2);
  }

  private void createScenario(int writeQuorum) {
    scenario = new Scenario(1, 3, writeQuorum);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.keyCount = 100;
    scenario.remoteRequestProbability = 0;
    scenario.reconnectProbability = 0;
    scenario.shortTimeoutProbability = 0;
    addMove(MOVE_NANOS);
  }

  /** With injected batch faults, a batch also waits for its lost or late rows. */
  @ParameterizedTest
  @CsvSource({"false, 1000", "true, 1100"})
  void flashSaleOnAMovingSlotDelaysNoReadAndFailsNoWrite(
      boolean injectsBatchFaults, int maxBatchMillis) {
    scenario.injectsBatchFaults = injectsBatchFaults;
    IntStream.range(0, 3).forEach(scenario::addReadReplica);
    scenario.cachedCallsPerSecond = 500;
    addMove(5 * SECOND);
    scenario.trafficPhases.add(TrafficPhase.createFlashSale(0, 8 * SECOND, 0, 3000, 1000));
    runAndCheck();
    assertThat(trace).filteredOn(line -> line.matches(".*node 0.*: move \\d is SEALED")).hasSize(2);
    assertThat(listCalls()).allMatch(TracedCall::succeeded);
    assertThat(listCalls())
        .filteredOn(call -> call.latencyMillis >= 1000)
        .allMatch(call -> call.kind.equals("batched write") || call.kind.equals("backfill"))
        .allMatch(call -> call.latencyMillis < maxBatchMillis);
    List<TracedCall> reads =
        listCalls().stream()
            .filter(call -> call.kind.startsWith("DYNAMIC") && !call.hasSession)
            .toList();
    assertThat(reads).hasSizeGreaterThan(10_000);
    assertThat(reads.stream().filter(call -> call.latencyMillis > 10))
        .hasSizeLessThan(reads.size() / 1000);
  }

  @ParameterizedTest
  @EnumSource(MovePhase.class)
  void deathOfBothLeadingVotersDelaysNoWriteByASecond(MovePhase phase) {
    addTraffic(6);
    addFault(phase, SOURCE, new Fault(FaultKind.CRASH, 5 * MILLISECOND, 5 * SECOND, 0));
    addFault(phase, DESTINATION, new Fault(FaultKind.CRASH, 5 * MILLISECOND, 5 * SECOND, 0));
    runAndCheck();
    assertWritesTakeUnderASecond(1);
    assertMoveEndsDuringTheFaults();
    repeatWithoutBatchFaults(1);
  }

  /** Bug 1031. Only the source has a live copy in the reading region, and so the longer hold. */
  @Test
  void destinationReturnsNoRowBeforeItTakesEffectAtTheSource() {
    scenario.setRoundTripsMillis(2, 2, 2);
    int farIndex =
        scenario.addReadingRegion(
            new long[] {300 * MILLISECOND, 300 * MILLISECOND, 300 * MILLISECOND});
    scenario.sendsTokenlessReads = true;
    scenario.moves.clear();
    addMove(4 * SECOND);
    addFault(MovePhase.COPYING, DESTINATION, new Fault(FaultKind.CRASH, 0, 4 * SECOND, farIndex));
    scenario.trafficPhases.add(TrafficPhase.createFlashSale(0, 7 * SECOND, 0, 2000, 200));

    runAndCheck();

    assertThat(trace).filteredOn(line -> line.endsWith("node 0: move 1 is SEALED")).hasSize(1);
  }

  @Test
  void stalledDestinationMakesTheSourceReopenAndTryAgain() {
    addTraffic(8);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      addFault(
          MovePhase.SEALED,
          DESTINATION,
          new Fault(FaultKind.OVERLOADED_ROW_STORE, 0, 1500 * MILLISECOND, nodeIndex));
    }
    runAndCheck();
    assertWritesTakeUnderASecond(0);
    assertThat(trace).filteredOn(line -> line.endsWith("node 0: move 1 is SEALED")).hasSize(2);
    repeatWithoutBatchFaults(0);
  }

  /**
   * Its reader threads run on with the old map, and at p = 0 only a token keeps them from
   * answering.
   */
  @Test
  void sourceVoterThatMissesTheMoveAnswersNoSession() {
    scenario.keyCount = 4;
    scenario.confidences = List.of(0.0);
    addTraffic(6);
    addFault(
        MovePhase.COMMITTED, SOURCE, new Fault(FaultKind.REPLICA_THREAD_PAUSE, 0, 3 * SECOND, 2));
    runAndCheck();
  }

  /** It applies no stream, but its quorum requests reach the peers. */
  @Test
  void sourceVoterThatMissesTheMoveGetsNoQuorumAnswer() {
    scenario.confidences = List.of(1.0);
    addTraffic(6);
    addFault(MovePhase.SEALED, SOURCE, new Fault(FaultKind.OVERLOADED_ROW_STORE, 0, 3 * SECOND, 2));
    runAndCheck();
    repeatWithOldTopology(2);
  }

  /** Voter 1 votes for the release, and then applies no stream, so it never sees the last vote. */
  @Test
  void pendingReleaseEndsTheReadsOfAVoter() {
    createScenario(3);
    scenario.confidences = List.of(1.0);
    addTraffic(6);
    addFault(
        MovePhase.RELEASED,
        SOURCE,
        new Fault(FaultKind.OVERLOADED_ROW_STORE, 30 * MILLISECOND, 2 * SECOND, 1));
    runAndCheck();

    // On shorter links, the destination takes writes before voter 1 writes the release itself.
    scenario.setRoundTripsMillis(2, 20, 20);
    addFault(
        MovePhase.RELEASED,
        SOURCE,
        new Fault(FaultKind.OVERLOADED_ROW_STORE, 15 * MILLISECOND, 2 * SECOND, 1));
    repeatWithOldTopology(1);
  }

  /** The topology's completed moves are a second guard against an old slot map. */
  private void repeatWithOldTopology(int nodeIndex) {
    scenario.oldTopologyNodeIndex = nodeIndex;
    runAndCheck();
  }

  private void repeatWithoutBatchFaults(int firstRegionIndex) {
    scenario.injectsBatchFaults = false;
    trace.clear();
    runAndCheck();
    assertWritesTakeUnderASecond(firstRegionIndex);
  }

  /** With injected batch faults, a batch also waits for its lost rows, and only has to succeed. */
  private void assertWritesTakeUnderASecond(int firstRegionIndex) {
    List<TracedCall> writes =
        listCalls().stream()
            .filter(call -> call.kind.endsWith("write") && call.regionIndex >= firstRegionIndex)
            .toList();
    assertThat(writes.size()).isGreaterThan(300);
    assertThat(
            writes.stream()
                .filter(
                    call ->
                        !call.succeeded
                            || (call.latencyMillis >= 1000
                                && (call.kind.equals("write") || !scenario.injectsBatchFaults)))
                .limit(3))
        .isEmpty();
  }

  /** The voter stamps its queued writes before its lossy streams have brought either move. */
  @Test
  void voteOfAVoterThatMissedAReleaseAndAReturnDoesNotCount() {
    scenario.keyCount = 2;
    scenario.networkProfile = NetworkProfile.createWithLoss(0.03);
    scenario.socketBufferPacketCount = 100;
    addMove(4 * SECOND);
    addTraffic(10);
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, 1500 * MILLISECOND, 6 * SECOND, 2));
    scenario.faults.add(
        new Fault(FaultKind.THROTTLED_DISK, 7500 * MILLISECOND, SECOND / 10, 1, 0, 2 * SECOND));

    runAndCheck();
  }

  @Test
  void flushesThatOutlastTheTakeoverTimeoutDoNotPreventTheMove() {
    scenario.setRoundTripsMillis(2, 2, 2);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      addFault(
          MovePhase.COPYING,
          SOURCE,
          new Fault(FaultKind.THROTTLED_DISK, 0, 40 * SECOND, nodeIndex, 0, 150 * MILLISECOND));
    }
    runAndCheck();

    assertMoveEndsDuringTheFaults();
  }

  @Test
  void destinationVoterLeavesADonorWhoseFlushHangs() {
    addTraffic(6);
    scenario.faults.add(
        new Fault(FaultKind.THROTTLED_DISK, MOVE_NANOS + SECOND, 15 * SECOND, 1, 0, 15 * SECOND));
    addFault(MovePhase.COPYING, DESTINATION, new Fault(FaultKind.CRASH, 0, 15 * SECOND, 2));
    runAndCheck();

    assertMoveEndsDuringTheFaults();
  }

  private void assertMoveEndsDuringTheFaults() {
    assertThat(
            trace.stream()
                .takeWhile(line -> !line.contains("end of Fault"))
                .filter(line -> line.endsWith("move 1 is OPEN")))
        .isNotEmpty();
  }

  private void addMove(long startNanos) {
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    int sourceShard = scenario.moves.size() % 2;
    scenario.moves.add(
        new ScheduledMove(
            startNanos,
            new SlotMove(scenario.moves.size() + 1, sourceShard, 1 - sourceShard, slots)));
  }

  private void addFault(MovePhase phase, int shardIndex, Fault fault) {
    scenario.moveFaults.add(new MoveFault(1, phase, shardIndex, fault));
  }

  private void addTraffic(int seconds) {
    scenario.trafficPhases.add(
        new TrafficPhase(0, seconds * SECOND, 1000, 300, 0, scenario.keyCount, 0.6, 0.6, 0.2));
  }

  private void runAndCheck() {
    assertThat(Simulation.runScenario(scenario, trace::add).violations()).isEmpty();
  }

  /** Returns the calls that were sent from the start of the first move on. */
  private List<TracedCall> listCalls() {
    return trace.stream()
        .map(CALL::matcher)
        .filter(
            call -> call.matches() && Double.parseDouble(call.group(5)) * MILLISECOND >= MOVE_NANOS)
        .map(
            call ->
                new TracedCall(
                    call.group(2),
                    Integer.parseInt(call.group(3)),
                    !call.group(4).equals("none"),
                    Double.parseDouble(call.group(1)) - Double.parseDouble(call.group(5)),
                    call.group(6).equals("version")))
        .toList();
  }
}
