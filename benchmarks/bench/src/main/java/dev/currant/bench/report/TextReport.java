package dev.currant.bench.report;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Limit;
import dev.currant.history.CalibrationBucket;
import dev.currant.history.HistoryReport;
import dev.currant.history.StaleSeries;
import dev.currant.history.Verdict;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;

/** Prints a {@link BenchmarkResult} for a terminal. The JSON result file has every window. */
public final class TextReport {
  private static final int MAX_LISTED_ROW_COUNT = 30;
  private static final int MAX_LISTED_ERROR_COUNT = 6;

  private final BenchmarkResult result;
  private final Measurements measurements;
  private final List<String> regions;
  private final PrintWriter output;

  public TextReport(BenchmarkResult result, PrintWriter output) {
    this.result = result;
    this.measurements = result.measurements();
    this.regions = result.scenario().cluster().listRegions();
    this.output = output;
  }

  public void printReport() {
    printRequests();
    BreakdownTables breakdown = new BreakdownTables(regions, output);
    breakdown.printReadKinds(measurements.readKinds());
    breakdown.printClients(measurements.clients());
    StageTables.printTables(measurements.stages(), output);
    printErrors();
    breakdown.printFailurePeriods(measurements.series());
    printFaults();
    printStaleReads();
    printCalibration();
    printLoad();
    printPromises(measurements.history(), "Promises", output);
    printLimits();
    double worstReadP99 =
        measurements
            .streamTotals()
            .filter(row -> !row.group().isWrite() && row.group().condition() == Condition.NO_FAULT)
            .mapToDouble(row -> row.summary().p99Millis())
            .max()
            .orElse(Double.NaN);
    output.printf(
        "%n%s: worst-region read p99 %s ms, seed %d%n",
        result.isPassed() ? "PASSED" : "FAILED",
        TextTable.formatNumber(worstReadP99),
        measurements.seed());
    output.flush();
  }

  /** Prints each promise's verdict, and examples of the violations. */
  public static void printPromises(HistoryReport history, String title, PrintWriter output) {
    TextTable table = new TextTable(3, "verdict", "check", "promise", "checked", "violations");
    for (Verdict verdict : history.verdicts()) {
      table.addRow(
          verdict.isKept() ? "kept" : "BROKEN",
          verdict.promise().name().toLowerCase(Locale.ROOT),
          verdict.promise().getDescription(),
          verdict.checkedCount(),
          verdict.violationCount());
    }
    table.printTable(output, title);
    history
        .verdicts()
        .forEach(
            verdict -> verdict.examples().forEach(example -> output.println("  ! " + example)));
  }

  private void printRequests() {
    TextTable reads =
        new TextTable(
            3,
            "condition",
            "traffic",
            "region",
            "requests",
            "errors",
            "p50",
            "p99",
            "worst 10 s p99",
            "p99.9",
            "watermark",
            "estimate",
            "quorum",
            "lease");
    TextTable writes =
        new TextTable(
            3, "condition", "traffic", "region", "requests", "errors", "p50", "p99", "p99.9");
    for (RequestRow row : measurements.streamTotals().toList()) {
      RequestGroup group = row.group();
      RequestSummary summary = row.summary();
      String region = regions.get(group.regionIndex());
      long itemCount = summary.itemCount();
      if (group.isWrite()) {
        writes.addRow(
            group.condition().getLabel(),
            group.trafficName(),
            region,
            summary.requestCount(),
            summary.failedRequestCount(),
            summary.p50Millis(),
            summary.p99Millis(),
            summary.p999Millis());
      } else {
        // A plain reply does not state its path.
        boolean hasPaths =
            result
                .scenario()
                .streamTraffic(group.trafficName())
                .allMatch(traffic -> traffic.client() == ClientMode.JAVA);
        LongFunction<String> formatShare =
            count -> hasPaths ? TextTable.formatPercent(count, itemCount) : "-";
        reads.addRow(
            group.condition().getLabel(),
            group.trafficName(),
            region,
            summary.requestCount(),
            summary.failedRequestCount(),
            summary.p50Millis(),
            summary.p99Millis(),
            measurements.findWorstWindowP99Millis(row),
            summary.p999Millis(),
            formatShare.apply(summary.countWatermarkItems()),
            formatShare.apply(summary.estimateItemCount()),
            formatShare.apply(summary.quorumItemCount()),
            formatShare.apply(summary.leaseItemCount()));
      }
    }
    reads.printTable(output, "Reads (ms from the scheduled send; paths as shares of items)");
    writes.printTable(output, "Writes (ms from the scheduled send)");
  }

  private void printErrors() {
    TextTable table = new TextTable(2, "items", "message");
    measurements.errorCounts().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_LISTED_ERROR_COUNT)
        .forEach(entry -> table.addRow(entry.getValue(), entry.getKey()));
    table.printTable(output, "Most frequent errors (loading, warm-up and final reads included)");
  }

  private void printFaults() {
    TextTable table =
        new TextTable(1, "fault", "start", "undone", "ended", "serving after", "local reads after");
    measurements.faults().stream()
        .limit(MAX_LISTED_ROW_COUNT)
        .forEach(
            fault ->
                table.addRow(
                    fault.description(),
                    fault.startSeconds(),
                    fault.undoSeconds(),
                    fault.endSeconds(),
                    fault.servingAfterSeconds(),
                    fault.localReplyAfterSeconds()));
    int faultCount = measurements.faults().size();
    table.printTable(
        output,
        "Faults (seconds; %d of %d)"
            .formatted(Math.min(faultCount, MAX_LISTED_ROW_COUNT), faultCount));
  }

  /** Lists the series over everything, and the narrower ones that have a stale read. */
  private void printStaleReads() {
    TextTable table =
        new TextTable(
            4, "keys", "region", "p", "answers", "reads", "stale", "worst window", "% of budget");
    measurements.history().staleSeries().stream()
        .filter(
            series ->
                series.confidence() == null
                    ? series.regionIndex() == null
                    : series.staleCount() > 0 && series.regionIndex() != null)
        .sorted(
            Comparator.comparing(StaleSeries::isSaleKeysOnly)
                .thenComparing(series -> Objects.requireNonNullElse(series.regionIndex(), -1)))
        .forEach(
            series ->
                table.addRow(
                    series.isSaleKeysOnly() ? "sale" : "all",
                    series.regionIndex() == null ? "all" : regions.get(series.regionIndex()),
                    Objects.toString(series.confidence(), "all"),
                    series.isSingleReplicaOnly() ? "single-replica" : "all",
                    series.readCount(),
                    series.staleCount(),
                    series.worstStaleCount(),
                    100 * series.worstBudgetShare()));
    table.printTable(
        output, "Stale dynamic reads (sliding windows of 100,000; warm-up and faults included)");
  }

  private void printCalibration() {
    TextTable table =
        new TextTable(
            1, "confidence from", "reads", "stale", "mean stated risk", "stale share, low", "high");
    for (CalibrationBucket bucket : measurements.history().calibration()) {
      table.addRow(
          String.valueOf(bucket.minConfidence()),
          bucket.readCount(),
          bucket.staleCount(),
          bucket.meanStatedRisk(),
          bucket.staleShareLow(),
          bucket.staleShareHigh());
    }
    table.printTable(output, "Calibration of estimated reads (95% intervals)");
  }

  private void printLoad() {
    double seconds = measurements.measuredSeconds();
    long readCount = countSuccessfulItems(false);
    TextTable table = new TextTable(1, "measure", "value");
    table.addRow("measured seconds", seconds);
    table.addRow("successful item reads/s", readCount / seconds);
    table.addRow("successful writes/s", countSuccessfulItems(true) / seconds);
    table.addRow("generator's send delay p99, ms", measurements.sendDelayP99Millis());
    table.addRow(
        "client cores (with generator and checker)", measurements.clientCpuSeconds() / seconds);
    if (measurements.serverCpuSeconds() > 0) {
      table.addRow("server cores (all nodes)", measurements.serverCpuSeconds() / seconds);
      table.addRow("item reads per server CPU-second", readCount / measurements.serverCpuSeconds());
    }
    table.printTable(output, "Load");
    if (result.scenario().limits().containsKey(Limit.MIN_GOODPUT_PERCENT)) {
      TextTable windows = new TextTable(0, "from s", "offered", "goodput");
      List<Measurements.Throughput> throughput = measurements.computeThroughput();
      for (int index = 0; index < throughput.size(); index++) {
        windows.addRow(
            index * RequestGroup.WINDOW_SECONDS,
            throughput.get(index).offered(),
            throughput.get(index).goodput());
      }
      windows.printTable(output, "Items per second");
    }
  }

  private long countSuccessfulItems(boolean isWrite) {
    return measurements
        .streamTotals()
        .filter(row -> row.group().isWrite() == isWrite)
        .mapToLong(row -> row.summary().countSuccessfulItems())
        .sum();
  }

  private void printLimits() {
    TextTable table = new TextTable(3, "verdict", "limit", "worst case", "measured", "bound");
    for (LimitResult limit : result.limits()) {
      table.addRow(
          limit.isMet() ? "met" : "MISSED",
          limit.name(),
          limit.subject(),
          limit.measured(),
          limit.limit());
    }
    table.printTable(output, "Limits");
  }
}
