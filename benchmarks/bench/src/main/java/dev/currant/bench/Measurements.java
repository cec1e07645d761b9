package dev.currant.bench;

import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.measure.ReadKind;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.stages.StageReport;
import dev.currant.history.HistoryReport;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a run measured.
 *
 * @param measuredSeconds from the end of the warm-up to the end of the traffic
 * @param errorCounts failed items by message, in all phases of the run
 * @param differingShardCount shards whose replicas differ, or null if not compared
 * @param clientCpuSeconds of the load processes: generator, clients, verification and checker
 * @param serverCpuSeconds of all nodes; 0 for an existing cluster
 * @param clockErrorMillis the largest error bound of a load process's clock calibration, or null
 *     with one process
 */
public record Measurements(
    long seed,
    double measuredSeconds,
    List<RequestRow> requests,
    List<ReadKind.Row> readKinds,
    List<ClientSummary> clients,
    List<FaultPeriod.Summary> faults,
    Map<String, Long> errorCounts,
    HistoryReport history,
    @Nullable Integer differingShardCount,
    double sendDelayP99Millis,
    double clientCpuSeconds,
    double serverCpuSeconds,
    TimeSeries series,
    @Nullable Double clockErrorMillis,
    List<StockLedger.Summary> checkouts,
    StageReport stages) {

  /** Returns the rows that cover the whole run. */
  public Stream<RequestRow> streamTotals() {
    return requests.stream().filter(row -> row.group().windowIndex() == RequestGroup.WHOLE_RUN);
  }

  /** Returns the 10-second windows of a whole-run row. */
  public Stream<RequestRow> streamWindows(RequestRow total) {
    RequestGroup group = total.group();
    return requests.stream()
        .filter(row -> row.group().windowIndex() >= 0)
        .filter(
            row ->
                row.group()
                    .equals(
                        new RequestGroup(
                            group.trafficName(),
                            group.isWrite(),
                            group.regionIndex(),
                            group.condition(),
                            row.group().windowIndex())));
  }

  /**
   * Returns the highest p99 of a row and of those of its windows that have 1,000 requests or more.
   */
  public double findWorstWindowP99Millis(RequestRow total) {
    return streamWindows(total)
        .map(RequestRow::summary)
        .filter(summary -> summary.requestCount() >= 1000)
        .mapToDouble(RequestSummary::p99Millis)
        .reduce(total.summary().p99Millis(), Math::max);
  }

  /** Returns the items per second that were offered and that succeeded in each complete window. */
  public List<Throughput> computeThroughput() {
    int windowCount = (int) (measuredSeconds / RequestGroup.WINDOW_SECONDS);
    long[] offeredCounts = new long[windowCount];
    long[] successCounts = new long[windowCount];
    for (RequestRow row : requests) {
      int index = row.group().windowIndex();
      if (index >= 0 && index < windowCount) {
        offeredCounts[index] += row.summary().itemCount();
        successCounts[index] += row.summary().countSuccessfulItems();
      }
    }
    return IntStream.range(0, windowCount)
        .mapToObj(
            index ->
                new Throughput(
                    offeredCounts[index] / RequestGroup.WINDOW_SECONDS,
                    successCounts[index] / RequestGroup.WINDOW_SECONDS))
        .toList();
  }

  /** The load of one window, in items per second. */
  public record Throughput(long offered, long goodput) {}
}
