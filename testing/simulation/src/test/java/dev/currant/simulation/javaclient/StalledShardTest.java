package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/plain-reads-beside-stalls.md. */
final class StalledShardTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallsOfSingleMembersKeepPlainReadsAtTheOthersWithinTheLimit(boolean hasReadReplicas) {
    StalledShardRun run = new StalledShardRun(1, hasReadReplicas, 10 * SECOND);
    run.addRandomStalls(new SplittableRandom(1), 400 * MILLISECOND);
    runWithinReadLimit(run);
  }

  /** Stalls of two voters overlap, so the hold must outlast them. */
  @Test
  void overlappingStallsKeepPlainReadsAtTheOtherMembersWithinTheLimit() {
    StalledShardRun run = new StalledShardRun(1, /* hasReadReplicas= */ false, 14 * SECOND);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 3; index++) {
      run.addRandomStalls(random, 900 * MILLISECOND);
    }
    runWithinReadLimit(run);
  }

  /** Bug 850. Each time that the voter runs, it sends quorum reads of the hot key. */
  @Test
  void quorumReadsOfABackloggedVoterDelayNoPlainReadElsewhere() {
    StalledShardRun run = new StalledShardRun(1, /* hasReadReplicas= */ false, 10 * SECOND);
    for (long startNanos = StalledShardRun.FAULT_START_NANOS;
        startNanos < 10 * SECOND;
        startNanos += 200 * MILLISECOND) {
      run.replicas.faults.add(
          new Fault(FaultKind.REPLICA_THREAD_PAUSE, startNanos, 199 * MILLISECOND, 0));
    }
    runWithinReadLimit(run);
  }

  /** An expected failure of bug 1803: see journal/slow-disks.md. */
  @Test
  void knownIssueSlowFlushesOfBothRemainingVotersDelayPlainReads() {
    StalledShardRun run = new StalledShardRun(1, /* hasReadReplicas= */ false, 8 * SECOND);
    run.replicas.faults.add(new Fault(FaultKind.CRASH, 3 * SECOND, 5 * SECOND, 2));
    for (int periodIndex = 0; periodIndex < 8; periodIndex++) {
      long startNanos = StalledShardRun.FAULT_START_NANOS + periodIndex * 500L * MILLISECOND;
      for (int voterIndex = 0; voterIndex < 2; voterIndex++) {
        long flushNanos = (1 + (periodIndex + voterIndex) % 3) * 100L * MILLISECOND;
        run.replicas.faults.add(
            new Fault(
                FaultKind.THROTTLED_DISK,
                startNanos,
                499 * MILLISECOND,
                voterIndex,
                voterIndex,
                flushNanos));
      }
    }
    runBeyondReadLimit(run);
  }

  /** An expected failure of bug 1803: see journal/slow-disks.md. */
  @Test
  void knownIssuePlainReadsWaitAtAVoterThatWakesFromAFreeze() {
    StalledShardRun run = new StalledShardRun(1, /* hasReadReplicas= */ false, 8 * SECOND);
    run.replicas.faults.add(
        new Fault(FaultKind.FREEZE, StalledShardRun.FAULT_START_NANOS, 3 * SECOND, 0));
    runBeyondReadLimit(run);
  }

  private static void runBeyondReadLimit(StalledShardRun run) {
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.reads.errors).isEmpty();
    assertThat(run.reads.computePercentileMillis(99)).isGreaterThan(10);
  }

  private static void runWithinReadLimit(StalledShardRun run) {
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.reads.errors).isEmpty();
    assertThat(run.reads.computePercentileMillis(99)).isLessThan(10);
    assertThat(run.writes).allSatisfy(writes -> assertThat(writes.errors).isEmpty());
  }
}
