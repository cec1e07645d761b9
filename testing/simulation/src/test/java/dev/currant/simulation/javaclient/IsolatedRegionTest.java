package dev.currant.simulation.javaclient;

import static dev.currant.simulation.javaclient.IsolatedRegionRun.CUT_END_NANOS;
import static dev.currant.simulation.javaclient.IsolatedRegionRun.CUT_START_NANOS;
import static dev.currant.simulation.javaclient.IsolatedRegionRun.FAR_REGION_INDEX;
import static dev.currant.simulation.javaclient.IsolatedRegionRun.selectReads;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.RequestOptions;
import dev.currant.simulation.javaclient.IsolatedRegionRun.Read;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.ServerScenario.Layout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IsolatedRegionTest {
  private static final RequestOptions FALLBACK =
      RequestOptions.DEFAULT.withFallback(Duration.ofMillis(5));

  /** Bug 509. */
  @Test
  void confidenceZeroSucceedsBesideReadReplicas() {
    IsolatedRegionRun run =
        new IsolatedRegionRun(1, Layout.ONE_SHARD, true, RequestOptions.DEFAULT.withConfidence(0));

    runAndCheck(run);

    assertThat(selectReads(run.reads, CUT_START_NANOS + 2 * SECOND, CUT_END_NANOS))
        .isNotEmpty()
        .allMatch(read -> read.outcome().equals("estimate"));
  }

  @ParameterizedTest
  @CsvSource({"2, false, 0, false", "3, true, 0, true", "4, true, 1048576, false"})
  void fallbackReadsSucceedInTimeWhileDefaultReadsFail(
      long seed, boolean hasReadReplicas, long nearCacheBytes, boolean passesTokens) {
    IsolatedRegionRun run =
        new IsolatedRegionRun(
            seed, passesTokens ? Layout.TWO_SHARDS : Layout.ONE_SHARD, hasReadReplicas, FALLBACK);
    run.nearCacheBytes = nearCacheBytes;
    run.passesTokens = passesTokens;

    runAndCheck(run);

    List<Read> reads = selectReads(run.reads, CUT_START_NANOS, Long.MAX_VALUE);
    assertThat(reads).filteredOn(read -> !read.succeeded()).isEmpty();
    // After the cut, an exported token can cover rows that the region has yet to fetch.
    assertThat(selectReads(reads, CUT_START_NANOS, passesTokens ? CUT_END_NANOS : Long.MAX_VALUE))
        .filteredOn(read -> read.latencyNanos() > 10 * MILLISECOND)
        .isEmpty();
    assertThat(selectReads(reads, CUT_START_NANOS + SECOND, CUT_END_NANOS))
        .isNotEmpty()
        .allMatch(read -> read.outcome().equals("fallback"));
    assertThat(selectReads(run.reads, CUT_END_NANOS + SECOND, Long.MAX_VALUE))
        .isNotEmpty()
        .allMatch(Read::succeeded)
        .anyMatch(read -> read.outcome().equals("watermark"));
  }

  /** Bug 1910. */
  @ParameterizedTest
  @ValueSource(longs = {8, 9, 10})
  void fallbackReadsDoNotWaitForDefaultReadsOnASlowLocalNetwork(long seed) {
    IsolatedRegionRun run = new IsolatedRegionRun(seed, Layout.ONE_SHARD, false, FALLBACK);
    run.nearCacheBytes = 1 << 20;
    run.scenario.replicas.delayNanos[FAR_REGION_INDEX][FAR_REGION_INDEX] = MILLISECOND;

    runAndCheck(run);

    assertThat(selectReads(run.reads, CUT_START_NANOS, CUT_END_NANOS))
        .isNotEmpty()
        .filteredOn(read -> read.latencyNanos() > 20 * MILLISECOND)
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "7, 1048576"})
  void readingRegionReadsLocallyThroughACut(long seed, long nearCacheBytes) {
    IsolatedRegionRun run = new IsolatedRegionRun(seed, Layout.ONE_SHARD, false, FALLBACK);
    run.moveToReadingRegion();
    run.nearCacheBytes = nearCacheBytes;

    runAndCheck(run);

    assertThat(selectReads(run.reads, CUT_START_NANOS, CUT_END_NANOS))
        .filteredOn(read -> !read.succeeded())
        .isEmpty();
    for (long startNanos : List.of(CUT_START_NANOS - SECOND, CUT_END_NANOS + SECOND)) {
      assertThat(selectReads(run.reads, startNanos, startNanos + SECOND - 50 * MILLISECOND))
          .allMatch(read -> read.succeeded() && read.latencyNanos() < 10 * MILLISECOND)
          .anyMatch(read -> read.outcome().equals(nearCacheBytes > 0 ? "lease" : "watermark"));
    }
  }

  @Test
  void clientReturnsToAVoterThatRestartsDuringTheCut() {
    IsolatedRegionRun run = new IsolatedRegionRun(6, Layout.ONE_SHARD, false, FALLBACK);
    run.scenario.replicas.faults.add(
        new Fault(FaultKind.CRASH, CUT_START_NANOS + 2 * SECOND, 100 * MILLISECOND, 2));

    runAndCheck(run);

    assertThat(selectReads(run.reads, CUT_START_NANOS + 4 * SECOND, CUT_END_NANOS))
        .isNotEmpty()
        .allMatch(read -> read.outcome().equals("fallback"));
  }

  private static void runAndCheck(IsolatedRegionRun run) {
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.backwardReads).isEmpty();
    assertThat(selectReads(run.defaultReads, CUT_START_NANOS + SECOND, CUT_END_NANOS - SECOND))
        .isNotEmpty()
        .noneMatch(Read::succeeded);
  }
}
