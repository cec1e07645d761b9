package dev.currant.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.stages.StageReport;
import dev.currant.history.HistoryChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LimitCheckerTest {
  private final List<RequestRow> rows = new ArrayList<>();
  private final List<FaultPeriod.Summary> faults = new ArrayList<>();
  private String traffic = "kind: standard";
  private String cluster = "{}";

  @Test
  void missesReadLimitInOneWindow() {
    addReads(Condition.NO_FAULT, RequestGroup.WHOLE_RUN, 9, 0);
    assertThat(findMissedLimits("")).isEmpty();
    addReads(Condition.NO_FAULT, 3, 11, 0);
    assertThat(findMissedLimits("")).containsExactly("read_p99_ms");
  }

  @Test
  void addsNearestRoundTripOnlyForFaultyNodeKeys() {
    addReads(Condition.FAULTY_NODE_KEYS, RequestGroup.WHOLE_RUN, 72, 0);
    assertThat(findMissedLimits("")).isEmpty();
    addReads(Condition.OTHER_KEYS, RequestGroup.WHOLE_RUN, 11, 0);
    assertThat(findMissedLimits("")).containsExactly("fault_read_p99_ms");
  }

  @Test
  void allowsNoRoundTripAndNoFailureInRegionWithReadReplica() {
    addReads(Condition.FAULTY_NODE_KEYS, RequestGroup.WHOLE_RUN, 9, 1);
    addReads(Condition.FAULTY_NODE_KEYS, 2, 11, 1);
    cluster = "{read_replicas: 1, read_replica_regions: [a, b]}";
    assertThat(findMissedLimits("")).isEmpty();
    cluster = "{read_replicas: 1}";
    assertThat(findMissedLimits("")).containsExactly("fault_read_p99_ms", "fault_failed_reads");
  }

  @Test
  void countsErrorsUnlessQuorumIsUnreachable() {
    addReads(Condition.NO_QUORUM, RequestGroup.WHOLE_RUN, 1, 10_000);
    assertThat(findMissedLimits("")).isEmpty();
    addReads(Condition.NO_FAULT, RequestGroup.WHOLE_RUN, 1, 2);
    addReads(Condition.DEGRADED, RequestGroup.WHOLE_RUN, 1, 101);
    assertThat(findMissedLimits("")).containsExactly("error_percent", "min_fault_success_percent");
  }

  /** Bug 509. */
  @Test
  void readsThatNeedNoQuorumMustSucceedInAnIsolatedRegion() {
    addReads(Condition.NO_QUORUM, RequestGroup.WHOLE_RUN, 11, 2);
    traffic = "kind: standard, confidence: 0";
    assertThat(findMissedLimits("")).containsExactly("min_isolated_success_percent");
    traffic = "kind: standard, fallback_ms: 5";
    assertThat(findMissedLimits(""))
        .containsExactly("min_isolated_success_percent", "isolated_read_p99_ms");
    traffic = "kind: sessions, name: standard, fallback_ms: 5";
    assertThat(findMissedLimits("")).isEmpty();
  }

  @Test
  void warmUpCountsForErrorsButNotForLatency() {
    addReads(Condition.NO_FAULT, RequestGroup.WHOLE_RUN, 1, 0);
    addReads(Condition.NO_FAULT, RequestGroup.WARM_UP, 500, 2);
    assertThat(findMissedLimits("")).containsExactly("error_percent");
  }

  @Test
  void missesLimitsOnWhatWasNeverObserved() {
    addReads(Condition.NO_FAULT, 0, 1, 0);
    faults.add(new FaultPeriod.Summary("pause c0", 1, 2, 3, 0.1, Double.NaN));
    assertThat(
            findMissedLimits(
                "recovery_s: 1, min_goodput_percent: 80, min_far_estimate_percent: 1, min_worst_window_stale_reads: 1"))
        .containsExactlyInAnyOrder(
            "recovery_s",
            "min_goodput_percent",
            "min_far_estimate_percent",
            "min_worst_window_stale_reads");
  }

  private void addReads(Condition condition, int windowIndex, double p99Millis, long failedCount) {
    rows.add(
        new RequestRow(
            new RequestGroup("standard", false, 2, condition, windowIndex),
            new RequestSummary(
                10_000, failedCount, 10_000, failedCount, 0, 0, 0, 1, p99Millis, 100, 100)));
  }

  private List<String> findMissedLimits(String limits) {
    Scenario scenario =
        ScenarioParser.parseScenario(
            "traffic: [{"
                + traffic
                + ", reads_per_s: 1}]\nlimits: {"
                + limits
                + "}\ncluster: "
                + cluster,
            new Overrides());
    var measurements =
        new Measurements(
            1,
            60,
            rows,
            List.of(),
            List.of(),
            faults,
            Map.of(),
            new HistoryChecker(_ -> false).finishCheck(0),
            null,
            0,
            0,
            0,
            new TimeSeries(1, List.of(), List.of(), List.of(), List.of()),
            null,
            List.of(),
            StageReport.EMPTY);
    BenchmarkResult result = BenchmarkResult.evaluateRun(scenario, measurements);
    List<String> missed =
        result.limits().stream().filter(limit -> !limit.isMet()).map(LimitResult::name).toList();
    assertThat(result.isPassed()).isEqualTo(missed.isEmpty());
    return missed;
  }
}
