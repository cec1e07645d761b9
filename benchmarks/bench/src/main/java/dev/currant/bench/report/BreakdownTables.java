package dev.currant.bench.report;

import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.ReadKind;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.client.ClientStatistics;
import java.io.PrintWriter;
import java.util.List;

/** The text report's tables of the reads by kind and by client. */
record BreakdownTables(List<String> regions, PrintWriter output) {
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
