package dev.currant.bench.report;

import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.ReadKind;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.TimeSeries;
import dev.currant.client.ClientStatistics;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The text report's tables of the reads by kind and by client, and of failures by time. */
record BreakdownTables(List<String> regions, PrintWriter output) {
  /** Failures that are at most this far apart share a row. */
  private static final double MAX_FAILURE_GAP_SECONDS = 2;

  private static final int MAX_FAILURE_ROW_COUNT = 20;

  private record FailurePeriod(
      RequestSeries.Group group, double startSeconds, double endSeconds, long itemCount) {}

  void printFailurePeriods(TimeSeries series) {
    TextTable table =
        new TextTable(3, "traffic", "requests", "region", "from", "to", "failed items");
    series.requests().stream()
        .filter(requests -> requests.group().trafficName() != null)
        .flatMap(requests -> listFailurePeriods(requests, series.intervalSeconds()).stream())
        .sorted(Comparator.comparingLong(FailurePeriod::itemCount).reversed())
        .limit(MAX_FAILURE_ROW_COUNT)
        .sorted(Comparator.comparingDouble(FailurePeriod::startSeconds))
        .forEachOrdered(
            period ->
                table.addRow(
                    Objects.requireNonNull(period.group().trafficName()),
                    period.group().isWrite() ? "writes" : "reads",
                    regions.get(period.group().regionIndex()),
                    period.startSeconds(),
                    period.endSeconds(),
                    period.itemCount()));
    table.printTable(output, "Periods with the most failures (seconds of the scheduled send)");
  }

  private static List<FailurePeriod> listFailurePeriods(
      RequestSeries requests, double intervalSeconds) {
    List<FailurePeriod> periods = new ArrayList<>();
    for (int index = 0; index < requests.timeSeconds().size(); index++) {
      long itemCount = requests.failedItemCounts().get(index);
      if (itemCount == 0) {
        continue;
      }
      double startSeconds = requests.timeSeconds().get(index);
      double endSeconds = startSeconds + intervalSeconds;
      if (!periods.isEmpty()
          && startSeconds - periods.getLast().endSeconds() <= MAX_FAILURE_GAP_SECONDS) {
        FailurePeriod previous = periods.removeLast();
        startSeconds = previous.startSeconds();
        itemCount += previous.itemCount();
      }
      periods.add(new FailurePeriod(requests.group(), startSeconds, endSeconds, itemCount));
    }
    return periods;
  }

  void printReadKinds(List<ReadKind.Row> rows) {
    TextTable table =
        new TextTable(
            4, "condition", "traffic", "kind", "region", "requests", "p50", "p99", "p99.9");
    for (ReadKind.Row row : rows) {
      RequestGroup group = row.group().requests();
      table.addRow(
          group.condition().getLabel(),
          group.trafficName(),
          row.group().kind().getLabel(),
          regions.get(group.regionIndex()),
          row.summary().requestCount(),
          row.summary().p50Millis(),
          row.summary().p99Millis(),
          row.summary().p999Millis());
    }
    table.printTable(output, "Reads by kind (ms)");
  }

  void printClients(List<ClientSummary> clients) {
    TextTable table =
        new TextTable(
            1,
            "region",
            "process",
            "p50",
            "p99",
            "send delay p99",
            "steal cores",
            "hits",
            "misses",
            "lapsed leases",
            "hedges",
            "suspicions",
            "failovers");
    for (ClientSummary client : clients) {
      ClientStatistics counters = client.counters();
      table.addRow(
          regions.get(client.regionIndex()),
          client.processIndex(),
          client.reads().p50Millis(),
          client.reads().p99Millis(),
          client.sendDelayP99Millis(),
          client.stealCores(),
          counters.nearCacheHitCount(),
          counters.nearCacheMissCount(),
          counters.lapsedLeaseCount(),
          counters.hedgedReadCount(),
          counters.suspicionCount(),
          counters.failoverCount());
    }
    table.printTable(output, "Reads by client (ms; faults included)");
  }
}
