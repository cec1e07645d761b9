package dev.currant.simulation.javaclient;

import static dev.currant.simulation.javaclient.StarvedClientRun.READS_PER_SECOND;
import static dev.currant.simulation.javaclient.StarvedClientRun.SHORTAGE_START_NANOS;
import static dev.currant.simulation.javaclient.StarvedClientRun.TRAFFIC_END_NANOS;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.javaclient.StarvedClientRun.Outcome;
import dev.currant.simulation.javaclient.StarvedClientRun.Resource;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1901. */
final class StarvedClientTest {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void failuresEndSoonAfterTheLinkHasRoomAgain(boolean hasNearCache, boolean hasReadReplica) {
    StarvedClientRun run = createRun(Resource.LINK, hasNearCache, hasReadReplica);
    run.shortageEndNanos = SHORTAGE_START_NANOS + SECOND;

    assertThat(run.runTraffic()).isEmpty();

    assertThat(run.listOutcomes(run.shortageEndNanos + 3 * SECOND, TRAFFIC_END_NANOS))
        .isNotEmpty()
        .allMatch(outcome -> outcome.error().isEmpty());
  }

  /** The link has room for half of the misses, and 60% of the reads can be hits. */
  @ParameterizedTest
  @CsvSource({"true, true, 0.8", "true, false, 0.8", "false, true, 0.5", "false, false, 0.5"})
  void fullLinkKeepsItsGoodput(boolean hasNearCache, boolean hasReadReplica, double idealShare) {
    StarvedClientRun run = createRun(Resource.LINK, hasNearCache, hasReadReplica);

    assertThat(run.runTraffic()).isEmpty();

    assertThat(computeSuccessShare(listLastOutcomes(run))).isGreaterThan(0.8 * idealShare);
  }

  /** The deadline is 1 s. A second copy's backlog starts only once reads have moved to it. */
  @ParameterizedTest
  @CsvSource({"false, 510", "true, 650"})
  void backlogRefusesReadsAfterHalfOfTheirDeadline(boolean hasReadReplica, long limitMillis) {
    StarvedClientRun run = createRun(Resource.LINK, /* hasNearCache= */ false, hasReadReplica);

    assertThat(run.runTraffic()).isEmpty();

    assertThat(
            run.outcomes.stream()
                .filter(read -> read.error().startsWith("BUSY"))
                .mapToLong(Outcome::latencyNanos)
                .max()
                .orElseThrow())
        .isBetween(500 * MILLISECOND, limitMillis * MILLISECOND);
  }

  @Test
  void readThatWaitedInVainForALeaseDoesNotWaitThroughTheBacklogAgain() {
    StarvedClientRun run =
        createRun(Resource.LINK, /* hasNearCache= */ true, /* hasReadReplica= */ false);

    assertThat(run.runTraffic()).isEmpty();

    assertThat(run.outcomes).noneMatch(read -> read.error().startsWith("DEADLINE"));
  }

  /**
   * An expected failure: see journal/bug-1901-starved-client-fails-reads.md. Without a read
   * replica, and so without local hedges, no read of this load takes 10 ms.
   */
  @Test
  void knownIssueHedgesFillALinkThatHasRoomForTheReads() {
    assertThat(
            LongStream.rangeClosed(1, 8)
                .map(StarvedClientTest::measureMaxLatencyWithoutShortage)
                .anyMatch(latencyNanos -> latencyNanos > 50 * MILLISECOND))
        .isTrue();
  }

  /** A refusal on the I/O thread takes the time that it lacks for the other reads. */
  @Test
  void saturatedThreadLeavesTheRefusalsToTheCallers() {
    StarvedClientRun run =
        createRun(Resource.CPU, /* hasNearCache= */ false, /* hasReadReplica= */ true);

    assertThat(run.runTraffic()).isEmpty();

    List<Outcome> outcomes = listLastOutcomes(run);
    assertThat(computeSuccessShare(outcomes)).isGreaterThan(0.4);
    List<Outcome> failures = outcomes.stream().filter(read -> !read.error().isEmpty()).toList();
    assertThat(failures.stream().filter(read -> read.latencyNanos() > MILLISECOND))
        .hasSizeLessThan(failures.size() / 10);
  }

  private static long measureMaxLatencyWithoutShortage(long seed) {
    StarvedClientRun run =
        createRun(seed, Resource.LINK, /* hasNearCache= */ true, /* hasReadReplica= */ true);
    run.shortageCapacity = run.normalCapacity;
    assertThat(run.runTraffic()).isEmpty();
    return run.outcomes.stream().mapToLong(Outcome::latencyNanos).max().orElseThrow();
  }

  private static StarvedClientRun createRun(
      Resource resource, boolean hasNearCache, boolean hasReadReplica) {
    return createRun(/* seed= */ 1, resource, hasNearCache, hasReadReplica);
  }

  /** The client has 1.5 times the capacity that it needs, and during the shortage half of that. */
  private static StarvedClientRun createRun(
      long seed, Resource resource, boolean hasNearCache, boolean hasReadReplica) {
    StarvedClientRun run = new StarvedClientRun(seed, resource, hasReadReplica);
    int neededCapacity = READS_PER_SECOND * (hasNearCache ? 45 : 105) / 100;
    run.hasNearCache = hasNearCache;
    run.normalCapacity = neededCapacity * 3 / 2;
    run.shortageCapacity = neededCapacity / 2;
    return run;
  }

  private static List<Outcome> listLastOutcomes(StarvedClientRun run) {
    return run.listOutcomes(TRAFFIC_END_NANOS - 2 * SECOND, TRAFFIC_END_NANOS);
  }

  private static double computeSuccessShare(List<Outcome> outcomes) {
    return (double) outcomes.stream().filter(read -> read.error().isEmpty()).count()
        / outcomes.size();
  }
}
