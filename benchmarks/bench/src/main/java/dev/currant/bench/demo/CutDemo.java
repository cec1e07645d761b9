package dev.currant.bench.demo;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.report.TextReport;
import dev.currant.bench.report.TextTable;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.history.CalibrationBucket;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** The demo's run in which the far region is cut off. */
final class CutDemo {
  private static final String FALLBACK = "FALLBACK 5";

  private static final String CONCLUSION =
      """

        Each answer states the probability that it is current, so a page can show the reliable ones
        and hide the others. No history foresees a sale that begins during the cut.
      """;

  private CutDemo() {}

  /** The nodes learn their confidences from the reads of the warm-up. */
  static Scenario createScenario(int basePort, int keyCount, int readRate) {
    return ScenarioParser.parseScenario(
        String.format(
            Locale.ROOT,
            """
            cluster: {shards: 1, rtt_ms: [12, 70, 62], base_port: %1$d}
            catalog: {keys: %2$d}
            warm_up_s: 45
            duration_s: 23
            faults:
              - {kind: cut, regions: [a, c], start_s: 1, duration_s: 20}
              - {kind: cut, regions: [b, c], start_s: 1, duration_s: 20}
            traffic:
              - {name: %3$s, kind: standard, writes_per_s: %4$d, write_regions: [a, b]}
              - {name: %5$s, kind: standard, reads_per_s: %7$d, writes_per_s: 0, read_regions: [c]}
              - {name: %6$s, kind: standard, reads_per_s: %8$d, writes_per_s: 0, read_regions: [c], fallback_ms: 5}
            """,
            basePort,
            keyCount,
            Demo.WRITES,
            readRate / 20,
            Demo.DYNAMIC,
            FALLBACK,
            readRate,
            3 * readRate),
        new Overrides());
  }

  static void printReport(Measurements run, PrintWriter output) {
    TextTable reads = new TextTable(1, "read", "items", "answered", "p50 ms", "p99 ms");
    for (String reader : List.of(Demo.DYNAMIC, FALLBACK)) {
      RequestSummary summary =
          DemoReport.findSummary(run, reader, DemoReport.FAR_REGION_INDEX, Condition.NO_QUORUM);
      reads.addRow(
          reader,
          summary.itemCount(),
          TextTable.formatPercent(summary.countSuccessfulItems(), summary.itemCount()),
          summary.p50Millis(),
          summary.p99Millis());
    }
    reads.printTable(output, "Reads in c while it is cut off, and in the second after that");
    TextTable confidences = new TextTable(1, "confidence from", "answers", "stated", "current");
    for (CalibrationBucket bucket : run.history().calibration()) {
      confidences.addRow(
          String.valueOf(bucket.minConfidence()),
          bucket.readCount(),
          String.format(Locale.ROOT, "%.1f%%", 100 * (1 - bucket.meanStatedRisk())),
          TextTable.formatPercent(bucket.readCount() - bucket.staleCount(), bucket.readCount()));
    }
    confidences.printTable(output, "What the fallback answers stated, and how many were current");
    output.print(CONCLUSION);
    TextReport.printPromises(run.history(), "Promises with the cut", output);
  }
}
