package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.ClientStatistics;
import dev.currant.simulation.javaclient.SlowNodeRun.Impairment;
import dev.currant.simulation.javaclient.SlowNodeRun.Route;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowNodeTest {
  private static final double READ_LIMIT_MILLIS = 10;
  private static final double[] NEAREST_ROUND_TRIP_MILLIS = {12, 12, 62};

  @ParameterizedTest
  @CsvSource({"FORWARDER, STARVATION", "FORWARDER, FREEZE", "READ_REPLICA, REPEATED_PAUSES"})
  void readReplicaKeepsPlainReadsWithinTheLimit(Route route, Impairment impairment) {
    SlowNodeRun run = new SlowNodeRun(1, route, impairment, 0, /* hasReadReplicas= */ true);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
    assertThat(run.hotKeyReads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  /** Bug 1230: seed 1 needs the reserve of hedge tokens, and seed 11 also the aged token. */
  @ParameterizedTest
  @CsvSource({
    "JAVA_CLIENT, STARVATION, 0, 1",
    "JAVA_CLIENT, STARVATION, 0, 11",
    "JAVA_CLIENT, REPLICA_THREAD_BACKLOG, 2, 1"
  })
  void readsLeaveARegionWhoseOnlyCopyIsSlow(
      Route route, Impairment impairment, int regionIndex, long seed) {
    SlowNodeRun run =
        new SlowNodeRun(seed, route, impairment, regionIndex, /* hasReadReplicas= */ false);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99))
        .isLessThan(NEAREST_ROUND_TRIP_MILLIS[regionIndex] + READ_LIMIT_MILLIS);
  }

  /** Bug 1071. The copies are paused for a quarter of the time. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void readsBetweenRepeatedStallsStayLocal(int regionIndex, boolean hasReadReplicas) {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.JAVA_CLIENT, Impairment.STOLEN_CPU, regionIndex, hasReadReplicas);
    run.measuredEndNanos = SlowNodeRun.FAULT_END_NANOS;

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(75)).isLessThan(READ_LIMIT_MILLIS);
  }

  /** Bug 952. The frozen machine has acknowledged the probe, so TCP has nothing to repeat. */
  @Test
  void readsReturnToAFrozenNodeSoonAfterItsMachineIsReset() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.JAVA_CLIENT, Impairment.NONE, 0, /* hasReadReplicas= */ false);
    run.scenario.silentCrashProbability = 1;
    run.scenario.replicas.faults.add(new Fault(FaultKind.FREEZE, 2100 * MILLISECOND, SECOND, 0));
    run.scenario.replicas.faults.add(new Fault(FaultKind.REBOOT, 2500 * MILLISECOND, SECOND, 0));

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(50)).isLessThan(READ_LIMIT_MILLIS);
  }

  /** Without a read replica, bug 850 keeps the 99th percentile of this region from the limit. */
  @ParameterizedTest
  @CsvSource({"READ_REPLICA, true, 10", "FORWARDER, false, 22"})
  void mostPlainReadsMeetTheLimitBesideABackloggedVoter(
      Route route, boolean hasReadReplicas, double limitMillis) {
    SlowNodeRun run =
        new SlowNodeRun(1, route, Impairment.REPLICA_THREAD_BACKLOG, 0, hasReadReplicas);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(95)).isLessThan(limitMillis);
  }

  /** Bug 850. The voter still coordinates writes in this second. */
  @ParameterizedTest
  @CsvSource({"1", "3"})
  void backloggedVoterDelaysNoPlainReadAtOtherCopies(long seed) {
    SlowNodeRun run =
        new SlowNodeRun(
            seed,
            Route.READ_REPLICA,
            Impairment.REPLICA_THREAD_BACKLOG,
            0,
            /* hasReadReplicas= */ true);
    run.measuredEndNanos = SlowNodeRun.FAULT_START_NANOS + SECOND;

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  @Test
  void writesLeaveAVoterWithASlowDiskAndReadsStay() {
    SlowNodeRun run =
        new SlowNodeRun(
            1, Route.JAVA_CLIENT, Impairment.SLOW_DISK, 2, /* hasReadReplicas= */ false);

    runWithoutFailedReads(run);

    assertThat(run.writes.errors).isEmpty();
    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  @Test
  void saturatedClientKeepsItsCacheHitsAndRarelyHedges() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.JAVA_CLIENT, Impairment.NONE, 0, /* hasReadReplicas= */ true);
    run.saturatesClient = true;

    runWithoutFailedReads(run);

    ClientStatistics statistics = run.client.getStatistics();
    assertThat(statistics.nearCacheHitCount()).isGreaterThan(2 * statistics.nearCacheMissCount());
    assertThat(statistics.hedgedReadCount()).isLessThan(run.getRequestCount() / 200);
  }

  /** Without due times, only the check of recent versions orders the answers of two copies. */
  @Test
  void forwardedReadsWithAnAgedTokenNeverGoBackwards() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.FORWARDER, Impairment.NONE, 2, /* hasReadReplicas= */ true);
    run.scenario.holdsTokenlessReads = false;
    run.scenario.replicas.faults.add(
        new Fault(FaultKind.ONE_WAY_SLOW_LINK, SECOND, 13 * SECOND, 1, 5, 15 * MILLISECOND));
    run.sendsReadOnly = true;
    run.hotKeyReadShare = 1;

    runWithoutFailedReads(run);

    assertThat(run.hotKeyValues).hasSizeGreaterThan(10_000).isSorted();
  }

  @Test
  void readReplicaThatHearsTooFewVotersPassesPlainReadsAndScansToItsVoter() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.READ_REPLICA, Impairment.NONE, 0, /* hasReadReplicas= */ true);
    run.sendsScans = true;
    for (int voterIndex = 1; voterIndex < 3; voterIndex++) {
      run.scenario.replicas.faults.add(
          new Fault(FaultKind.LINK_CUT, SECOND, 13 * SECOND, voterIndex, 3, 0));
    }

    runWithoutFailedReads(run);

    assertThat(run.scans.latenciesNanos).isNotEmpty();
    assertThat(run.scans.errors).isEmpty();
    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  /** Bug 1400. The voter lags by 0.8 s when the traffic starts. */
  @ParameterizedTest
  @CsvSource({"true, 10", "false, 22"})
  void laggingVoterForwardsPlainReads(boolean hasReadReplicas, double limitMillis) {
    SlowNodeRun run = new SlowNodeRun(1, Route.VOTER, Impairment.NONE, 0, hasReadReplicas);
    run.scenario.replicas.faults.add(
        new Fault(FaultKind.REPLICA_THREAD_PAUSE, 1200 * MILLISECOND, 6 * SECOND, 0));
    run.measuredEndNanos = 7 * SECOND;

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99)).isLessThan(limitMillis);
    assertThat(run.hotKeyValues).isSorted();
  }

  /** Bug 1462. */
  @ParameterizedTest
  @CsvSource({"80, false", "200, true"})
  void multiplexedConnectionGetsBusyForMissesThatWouldWaitLong(
      long loadWaitMillis, boolean expectsErrors) {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.VOTER, Impairment.NONE, 0, /* hasReadReplicas= */ false);
    run.coldMemberIds = List.of(0, 1, 2);
    run.coldLoadWaitNanos = loadWaitMillis * MILLISECOND;

    assertThat(run.runTraffic()).isEmpty();

    assertThat(!run.reads.errors.isEmpty()).isEqualTo(expectsErrors);
    assertThat(run.reads.errors)
        .allMatch(error -> error.contains("too many reads of this connection need the disk"))
        .hasSizeLessThan(run.reads.latenciesNanos.size() / 2);
  }

  /** Bug 1932. */
  @Test
  void coldVoterTakesBackThePlainReadsThatOtherCopiesRefuse() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.VOTER, Impairment.NONE, 0, /* hasReadReplicas= */ false);
    run.coldMemberIds = List.of(0);
    run.coldLoadWaitNanos = 80 * MILLISECOND;
    run.readyLoadWaitNanos = SECOND;

    runWithoutFailedReads(run);

    assertThat(run.hotKeyValues).isSorted();
  }

  /** Bugs 1461 and 1462. Voter 1 is 12 ms from voter 0, and voter 2 is 70 ms from it. */
  @ParameterizedTest
  @CsvSource({
    "VOTER, 1, 12, 22",
    "VOTER, 2, 70, 80",
    "VOTER, 3, 0, 10",
    "JAVA_CLIENT, 1, 12, 22",
    "JAVA_CLIENT, 3, 0, 10"
  })
  void readsLeaveADegradedVoterOnlyForAReadyOne(
      Route route, int coldVoterCount, double minMedianMillis, double maxMedianMillis) {
    SlowNodeRun run = new SlowNodeRun(1, route, Impairment.NONE, 0, /* hasReadReplicas= */ false);
    run.coldMemberIds = IntStream.range(0, coldVoterCount).boxed().toList();

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(50)).isBetween(minMedianMillis, maxMedianMillis);
    assertThat(run.hotKeyValues).isSorted();
  }

  /** Bug 1401. The first stall precedes the measurement. */
  @Test
  void dueTimesCoverRepeatedFlushStallsBesideADeadVoter() {
    SlowNodeRun run = createRunWithFlushStalls(3300 * MILLISECOND, 200);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
    assertThat(run.hotKeyReads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
    assertThat(run.writes.errors).isEmpty();
  }

  /** Bug 1401. */
  @Test
  void firstFlushStallBesideADeadVoterDelaysNoPlainRead() {
    SlowNodeRun run = createRunWithFlushStalls(SlowNodeRun.FAULT_START_NANOS, 200);
    run.measuredEndNanos = SlowNodeRun.FAULT_START_NANOS + SECOND;

    runWithoutFailedReads(run);

    assertThat(run.hotKeyReads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  /** An expected failure: see journal/bug-1401-late-vote-delays-plain-reads.md. */
  @Test
  void knownIssueLongFlushStallBesideADeadVoterDelaysPlainReads() {
    SlowNodeRun run = createRunWithFlushStalls(SlowNodeRun.FAULT_START_NANOS, 450);

    runWithoutFailedReads(run);

    assertThat(run.hotKeyReads.computePercentileMillis(99)).isGreaterThan(READ_LIMIT_MILLIS);
  }

  /** An expected failure: see journal/bug-850-backlogged-voter-delays-plain-reads.md. */
  @Test
  void knownIssueBackloggedVoterDelaysTheForwardedReadsOfItsRegion() {
    SlowNodeRun run =
        new SlowNodeRun(
            1, Route.FORWARDER, Impairment.REPLICA_THREAD_BACKLOG, 0, /* hasReadReplicas= */ false);
    run.measuredEndNanos = SlowNodeRun.FAULT_START_NANOS + SECOND;

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99))
        .isGreaterThan(NEAREST_ROUND_TRIP_MILLIS[0] + READ_LIMIT_MILLIS);
  }

  /**
   * An expected failure: see journal/bug-1462-disk-queue-ignores-deadlines.md. Half of the keys are
   * cached, so the fastest quarter of the reads needs no disk.
   */
  @Test
  void knownIssueCachedReadsWaitBehindAnOverloadedDiskOutsideAFill() {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.VOTER, Impairment.NONE, 0, /* hasReadReplicas= */ false);
    run.readyLoadWaitNanos = 800 * MILLISECOND;
    run.measuredEndNanos = SlowNodeRun.FAULT_END_NANOS;

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(25)).isGreaterThan(500);
  }

  /** Reads at voter 1, while voter 0 is dead and one flush of voter 2 per second stalls. */
  private static SlowNodeRun createRunWithFlushStalls(long firstStallNanos, long stallMillis) {
    SlowNodeRun run =
        new SlowNodeRun(1, Route.VOTER, Impairment.NONE, 1, /* hasReadReplicas= */ false);
    run.scenario.replicas.faults.add(new Fault(FaultKind.CRASH, 3 * SECOND, 10 * SECOND, 0));
    for (long startNanos = firstStallNanos;
        startNanos < SlowNodeRun.FAULT_END_NANOS;
        startNanos += SECOND) {
      run.scenario.replicas.faults.add(
          new Fault(
              FaultKind.THROTTLED_DISK,
              startNanos,
              20 * MILLISECOND,
              2,
              2,
              stallMillis * MILLISECOND));
    }
    run.measuredEndNanos = SlowNodeRun.FAULT_END_NANOS;
    return run;
  }

  private static void runWithoutFailedReads(SlowNodeRun run) {
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.reads.errors).isEmpty();
    assertThat(run.hotKeyReads.errors).isEmpty();
  }
}
