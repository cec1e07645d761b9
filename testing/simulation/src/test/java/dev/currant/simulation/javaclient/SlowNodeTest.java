package dev.currant.simulation.javaclient;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.ClientStatistics;
import dev.currant.simulation.javaclient.SlowNodeRun.Impairment;
import dev.currant.simulation.javaclient.SlowNodeRun.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowNodeTest {
  private static final double READ_LIMIT_MILLIS = 10;
  private static final double[] NEAREST_ROUND_TRIP_MILLIS = {12, 12, 62};

  @ParameterizedTest
  @CsvSource({
    "FORWARDER, STARVATION",
    "FORWARDER, FREEZE",
    "READ_REPLICA, REPEATED_PAUSES",
    "READ_REPLICA, REPLICA_THREAD_BACKLOG"
  })
  void readReplicaKeepsPlainReadsWithinTheLimit(Route route, Impairment impairment) {
    SlowNodeRun run = new SlowNodeRun(1, route, impairment, 0, /* hasReadReplicas= */ true);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
    assertThat(run.hotKeyReads.computePercentileMillis(99)).isLessThan(READ_LIMIT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA_CLIENT, STARVATION, 0",
    "JAVA_CLIENT, REPLICA_THREAD_BACKLOG, 2",
    "FORWARDER, REPLICA_THREAD_BACKLOG, 0"
  })
  void readsLeaveARegionWhoseOnlyCopyIsSlow(Route route, Impairment impairment, int regionIndex) {
    SlowNodeRun run =
        new SlowNodeRun(1, route, impairment, regionIndex, /* hasReadReplicas= */ false);

    runWithoutFailedReads(run);

    assertThat(run.reads.computePercentileMillis(99))
        .isLessThan(NEAREST_ROUND_TRIP_MILLIS[regionIndex] + READ_LIMIT_MILLIS);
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

  private static void runWithoutFailedReads(SlowNodeRun run) {
    assertThat(run.runTraffic()).isEmpty();
    assertThat(run.reads.errors).isEmpty();
    assertThat(run.hotKeyReads.errors).isEmpty();
  }
}
