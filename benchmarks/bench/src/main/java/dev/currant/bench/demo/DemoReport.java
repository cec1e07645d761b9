package dev.currant.bench.demo;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.report.TextReport;
import dev.currant.bench.report.TextTable;
import dev.currant.history.Promise;
import dev.currant.history.StaleSeries;
import dev.currant.history.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Prints the demo's runs, from the far region's point of view. */
record DemoReport(
    Measurements withoutHold,
    Measurements withHold,
    Measurements withNearCache,
    Measurements withCut) {
  static final int FAR_REGION_INDEX = 2;
  private static final List<String> READERS =
      List.of(Demo.FIRST_REPLICA, Demo.QUORUM, Demo.DYNAMIC, Demo.RELAXED_DYNAMIC, Demo.PLAIN);
  private static final RequestSummary NO_REQUESTS =
      new RequestSummary(0, 0, 0, 0, 0, 0, 0, Double.NaN, Double.NaN, Double.NaN, Double.NaN);

  private static final String LEGEND =
      """

        stale       older than a write that was acknowledged before the read was sent. The column has
                    the worst run of 100,000 reads; p = 0.999 allows 100, and 0.99 allows 1,000.
        watermark   the local copy answered, and the other regions' heartbeats proved it current
        estimate    the local copy answered, judged by the key's write history
        quorum      two regions answered
        lease       the client's near cache answered, and a lease from the local copy proved it current
        frozen p99  while c's node was frozen, so that its clients had to read from another region
      """;

  boolean keepsAllPromises() {
    return Stream.concat(streamRuns(), Stream.of(withCut))
        .allMatch(run -> run.history().findBrokenVerdicts().isEmpty());
  }

  private Stream<Measurements> streamRuns() {
    return Stream.of(withoutHold, withHold, withNearCache);
  }

  void printReport(PrintWriter output) {
    TextTable reads =
        new TextTable(
            2,
            "hold",
            "read",
            "p50 ms",
            "p99 ms",
            "stale",
            "watermark",
            "estimate",
            "quorum",
            "lease",
            "frozen p99",
            "errors");
    TextTable writes = new TextTable(1, "hold", "from a", "from b", "from c");
    addRows("off", withoutHold, reads, writes);
    addRows("on", withHold, reads, writes);
    addRows("on, cache", withNearCache, reads, writes);
    reads.printTable(output, "Reads in the far region c");
    output.print(LEGEND);
    writes.printTable(output, "Writes: p50 / p99 in ms");
    TextReport.printPromises(withoutHold.history(), "Promises without the hold", output);
    TextReport.printPromises(withHold.history(), "Promises with the hold", output);
    TextReport.printPromises(withNearCache.history(), "Promises with near caches", output);
    CutDemo.printReport(withCut, output);
    if (streamRuns().anyMatch(DemoReport::isOverloaded)) {
      output.printf(
          "%nOver 1%% of some requests failed outside the freeze, so these figures show an overloaded%ncluster. Stop other work on this machine and run the demo again.%n");
    } else {
      printSummary(output);
    }
    output.println(
        keepsAllPromises() ? "Every promise was kept." : "A promise was BROKEN; see above.");
    output.flush();
  }

  private static boolean isOverloaded(Measurements run) {
    return run.streamTotals()
        .anyMatch(
            row ->
                row.group().condition() == Condition.NO_FAULT
                    && Double.isInfinite(row.summary().p99Millis()));
  }

  private void printSummary(PrintWriter output) {
    output.printf("%nIn short, for readers in c:%n");
    output.printf(
        Locale.ROOT,
        "  First-replica reads, no hold: p99 %s ms, with %,d stale reads in the worst window.%n",
        formatReadP99(withoutHold, Demo.FIRST_REPLICA),
        countWorstStaleReads(withoutHold, Demo.FIRST_REPLICA));
    output.printf(
        "  Quorum reads: p99 %s ms, since each one crosses to another region.%n",
        formatReadP99(withoutHold, Demo.QUORUM));
    output.printf(
        Locale.ROOT,
        "  Dynamic reads, no hold: p99 %s ms and %,d stale. The gate makes the risky keys wait.%n",
        formatReadP99(withoutHold, Demo.DYNAMIC),
        countWorstStaleReads(withoutHold, Demo.DYNAMIC));
    output.printf(
        Locale.ROOT,
        "  Dynamic reads with the hold: p99 %s ms and %,d stale. Writes from a take %s ms instead of %s.%n",
        formatReadP99(withHold, Demo.DYNAMIC),
        countWorstStaleReads(withHold, Demo.DYNAMIC),
        TextTable.formatNumber(findWrites(withHold, 0).p50Millis()),
        TextTable.formatNumber(findWrites(withoutHold, 0).p50Millis()));
  }

  private static void addRows(String hold, Measurements run, TextTable reads, TextTable writes) {
    for (String reader : READERS) {
      RequestSummary normal = findSummary(run, reader, FAR_REGION_INDEX, Condition.NO_FAULT);
      RequestSummary frozen =
          findSummary(
              run,
              reader,
              FAR_REGION_INDEX,
              reader.equals(Demo.PLAIN) ? Condition.FAULTY_TARGET : Condition.FAULTY_NODE_KEYS);
      // A plain reply does not state its path.
      LongFunction<String> formatShare =
          count ->
              reader.equals(Demo.PLAIN) ? "-" : TextTable.formatPercent(count, normal.itemCount());
      reads.addRow(
          hold,
          reader,
          normal.p50Millis(),
          normal.p99Millis(),
          countWorstStaleReads(run, reader),
          formatShare.apply(normal.countWatermarkItems()),
          formatShare.apply(normal.estimateItemCount()),
          formatShare.apply(normal.quorumItemCount()),
          formatShare.apply(normal.leaseItemCount()),
          frozen.p99Millis(),
          normal.failedRequestCount() + frozen.failedRequestCount());
    }
    writes.addRow(
        hold, formatWriteLatency(run, 0), formatWriteLatency(run, 1), formatWriteLatency(run, 2));
  }

  /** The figure of quorum and plain reads is all stale reads that had to be current. */
  private static long countWorstStaleReads(Measurements run, String reader) {
    if (reader.equals(Demo.QUORUM) || reader.equals(Demo.PLAIN)) {
      return run.history().verdicts().stream()
          .filter(verdict -> verdict.promise() == Promise.CERTAIN_READS)
          .mapToLong(Verdict::violationCount)
          .sum();
    }
    Double confidence = Demo.CONFIDENCE_BY_READER.get(reader);
    return run.history().staleSeries().stream()
        .filter(
            series ->
                !series.isSaleKeysOnly()
                    && Objects.equals(series.confidence(), confidence)
                    && Objects.equals(series.regionIndex(), FAR_REGION_INDEX))
        .mapToLong(StaleSeries::worstStaleCount)
        .max()
        .orElse(0);
  }

  private static String formatReadP99(Measurements run, String reader) {
    return TextTable.formatNumber(
        findSummary(run, reader, FAR_REGION_INDEX, Condition.NO_FAULT).p99Millis());
  }

  private static String formatWriteLatency(Measurements run, int regionIndex) {
    RequestSummary summary = findWrites(run, regionIndex);
    return TextTable.formatNumber(summary.p50Millis())
        + " / "
        + TextTable.formatNumber(summary.p99Millis());
  }

  private static RequestSummary findWrites(Measurements run, int regionIndex) {
    return findSummary(run, Demo.WRITES, regionIndex, Condition.NO_FAULT);
  }

  static RequestSummary findSummary(
      Measurements run, String trafficName, int regionIndex, Condition condition) {
    var group =
        new RequestGroup(
            trafficName,
            trafficName.equals(Demo.WRITES),
            regionIndex,
            condition,
            RequestGroup.WHOLE_RUN);
    return run.streamTotals()
        .filter(row -> row.group().equals(group))
        .map(RequestRow::summary)
        .findFirst()
        .orElse(NO_REQUESTS);
  }
}
