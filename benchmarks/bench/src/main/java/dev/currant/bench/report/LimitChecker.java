package dev.currant.bench.report;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Limit;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.history.StaleSeries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Compares measurements with a scenario's limits. */
public final class LimitChecker {
  /** One value that a limit applies to, and what its bound adds to the configured one. */
  private record Observation(String subject, double value, double allowance) {
    Observation(String subject, double value) {
      this(subject, value, 0);
    }
  }

  private static final double MAX_CLOCK_ERROR_MILLIS = 2;

  private final Scenario scenario;
  private final Measurements measurements;

  private LimitChecker(Scenario scenario, Measurements measurements) {
    this.scenario = scenario;
    this.measurements = measurements;
  }

  /** Returns one result for each limit that some measurement falls under. */
  public static List<LimitResult> checkLimits(Scenario scenario, Measurements measurements) {
    LimitChecker checker = new LimitChecker(scenario, measurements);
    List<LimitResult> results = new ArrayList<>();
    scenario
        .limits()
        .forEach(
            (limit, bound) ->
                checker.listObservations(limit).stream()
                    .max(
                        Comparator.comparingDouble(
                            observation -> computeExcess(limit, bound, observation)))
                    .map(
                        worst ->
                            new LimitResult(
                                limit.getFieldName(),
                                worst.subject(),
                                worst.value(),
                                bound + worst.allowance(),
                                computeExcess(limit, bound, worst) <= 0))
                    .ifPresent(results::add));
    for (StockLedger.Summary sale : measurements.checkouts()) {
      String subject =
          "%s: %d of %d sold, %d unknown"
              .formatted(sale.trafficName(), sale.soldCount(), sale.stock(), sale.unknownCount());
      results.add(
          new LimitResult(
              "stock_violations",
              subject,
              (double) sale.violationCount(),
              0,
              sale.violationCount() == 0));
    }
    Integer differingShardCount = measurements.differingShardCount();
    if (differingShardCount != null) {
      results.add(
          new LimitResult(
              "compare_replicas",
              "shards that differ",
              differingShardCount,
              0,
              differingShardCount == 0));
    }
    Double clockErrorMillis = measurements.clockErrorMillis();
    if (clockErrorMillis != null) {
      results.add(
          new LimitResult(
              "clock_error_ms",
              "a load process against the hub",
              clockErrorMillis,
              MAX_CLOCK_ERROR_MILLIS,
              clockErrorMillis < MAX_CLOCK_ERROR_MILLIS));
    }
    return results;
  }

  /** Is NaN for a value that was never observed, which is the worst and meets no limit. */
  private static double computeExcess(Limit limit, double bound, Observation observation) {
    double excess = observation.value() - bound - observation.allowance();
    return limit.isMinimum() ? -excess : excess;
  }

  private List<Observation> listObservations(Limit limit) {
    return switch (limit) {
      case READ_P99_MS -> observeWorstWindows(selectReads(Condition.NO_FAULT));
      case WRITE_P99_MS -> observeWrites(RequestSummary::p99Millis);
      case WRITE_P50_MS -> observeWrites(RequestSummary::p50Millis);
      case UNSOLD_UNITS ->
          measurements.checkouts().stream()
              .map(sale -> new Observation(sale.trafficName(), (double) sale.remainingCount()))
              .toList();
      case WRITE_MAX_MS -> observeWrites(RequestSummary::maxMillis);
      case FAULT_READ_P99_MS -> observeWorstWindows(selectNodeFaultReads());
      case FAULT_FAILED_READS ->
          selectNodeFaultReads()
              .filter(row -> scenario.countReadReplicas(row.group().regionIndex()) > 0)
              .map(row -> row.summary().failedRequestCount())
              .reduce(Long::sum)
              .map(count -> new Observation("regions with read replicas", count))
              .stream()
              .toList();
      case ERROR_PERCENT -> observeErrorsOutsideFaults();
      case MIN_FAULT_SUCCESS_PERCENT ->
          computeErrorPercent(
                  selectRows(
                          Set.of(
                              Condition.FAULTY_NODE_KEYS, Condition.OTHER_KEYS, Condition.DEGRADED))
                      .toList())
              .stream()
              .mapToObj(
                  percent -> new Observation("during faults that leave a quorum", 100 - percent))
              .toList();
      case MIN_ISOLATED_SUCCESS_PERCENT ->
          selectReadsInCut(Set.of(Condition.NO_QUORUM), Traffic::acceptsUnprovenRows)
              .map(
                  row ->
                      new Observation(
                          describeRow(row), 100 - computeErrorPercent(List.of(row)).orElseThrow()))
              .toList();
      case ISOLATED_READ_P99_MS ->
          observeWorstWindows(
              selectReadsInCut(
                  Set.of(Condition.NO_QUORUM, Condition.DEGRADED), Traffic::hasFallback));
      case STALE_BUDGET_PERCENT ->
          List.of(
              new Observation("worst window", 100 * measurements.history().findWorstBudgetShare()));
      case MIN_WORST_WINDOW_STALE_READS ->
          List.of(
              new Observation(
                  "worst window",
                  measurements.history().staleSeries().stream()
                      .filter(series -> !series.isSaleKeysOnly())
                      .mapToInt(StaleSeries::worstStaleCount)
                      .max()
                      .orElse(0)));
      case MIN_FAR_ESTIMATE_PERCENT -> List.of(observeFarEstimates());
      case RECOVERY_S ->
          measurements.faults().stream()
              .filter(fault -> !Double.isNaN(fault.servingAfterSeconds()))
              .map(
                  fault ->
                      new Observation(
                          fault.description(),
                          Math.max(fault.servingAfterSeconds(), fault.localReplyAfterSeconds())))
              .toList();
      case MIN_GOODPUT_PERCENT -> List.of(observeGoodput());
    };
  }

  private List<Observation> observeWrites(ToDoubleFunction<RequestSummary> latency) {
    return selectRows(Set.of(Condition.NO_FAULT))
        .filter(row -> row.group().isWrite())
        .map(row -> new Observation(describeRow(row), latency.applyAsDouble(row.summary())))
        .toList();
  }

  private Observation observeFarEstimates() {
    int regionIndex = scenario.findFarRegionIndex();
    List<RequestSummary> summaries =
        selectReads(Condition.NO_FAULT)
            .filter(row -> row.group().regionIndex() == regionIndex)
            .map(RequestRow::summary)
            .toList();
    return new Observation(
        "region " + scenario.cluster().listRegions().get(regionIndex),
        100.0
            * summaries.stream().mapToLong(RequestSummary::estimateItemCount).sum()
            / summaries.stream().mapToLong(RequestSummary::itemCount).sum());
  }

  private Observation observeGoodput() {
    List<Measurements.Throughput> windows = measurements.computeThroughput();
    long peak = windows.stream().mapToLong(Measurements.Throughput::goodput).max().orElse(0);
    if (windows.stream().noneMatch(window -> window.offered() >= 2 * peak)) {
      return new Observation(
          "no window offered twice the peak goodput; raise the rates", Double.NaN);
    }
    long lowest =
        windows.stream()
            .filter(window -> window.offered() > peak)
            .mapToLong(Measurements.Throughput::goodput)
            .min()
            .orElse(0);
    return new Observation("worst overloaded window", 100.0 * lowest / peak);
  }

  private List<Observation> observeErrorsOutsideFaults() {
    List<Observation> observations = new ArrayList<>();
    computeErrorPercent(selectRows(Set.of(Condition.NO_FAULT)).toList())
        .ifPresent(percent -> observations.add(new Observation("outside faults", percent)));
    computeErrorPercent(
            measurements.requests().stream()
                .filter(row -> row.group().windowIndex() == RequestGroup.WARM_UP)
                .toList())
        .ifPresent(percent -> observations.add(new Observation("in the warm-up", percent)));
    return observations;
  }

  private static OptionalDouble computeErrorPercent(List<RequestRow> rows) {
    long requestCount = rows.stream().mapToLong(row -> row.summary().requestCount()).sum();
    long failedCount = rows.stream().mapToLong(row -> row.summary().failedRequestCount()).sum();
    return requestCount == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(100.0 * failedCount / requestCount);
  }

  private Stream<RequestRow> selectRows(Set<Condition> conditions) {
    return measurements.streamTotals().filter(row -> conditions.contains(row.group().condition()));
  }

  private Stream<RequestRow> selectReads(Condition condition) {
    return selectRows(Set.of(condition)).filter(row -> !row.group().isWrite());
  }

  private Stream<RequestRow> selectReadsInCut(
      Set<Condition> conditions, Predicate<Traffic> filter) {
    if (!scenario.faults().stream().allMatch(Fault.OfLink.class::isInstance)) {
      return Stream.empty();
    }
    return selectRows(conditions)
        .filter(row -> !row.group().isWrite())
        .filter(
            row ->
                selectTraffic(row)
                    .allMatch(
                        traffic ->
                            traffic.kind() != Traffic.Kind.SESSIONS && filter.test(traffic)));
  }

  private Stream<RequestRow> selectNodeFaultReads() {
    return Stream.concat(
        selectReads(Condition.FAULTY_NODE_KEYS), selectReads(Condition.OTHER_KEYS));
  }

  /** Returns the time that a row's reads must spend on links: for a failover, and for a token. */
  private double computeToleranceMillis(RequestRow row) {
    RequestGroup group = row.group();
    boolean importsTokens =
        selectTraffic(row).anyMatch(traffic -> traffic.kind() == Traffic.Kind.SESSIONS);
    // While a voter is down, a token reaches a reading region only through the two other voters.
    int tokenHopCount =
        group.condition() == Condition.OTHER_KEYS
                && group.regionIndex() >= scenario.cluster().listVotingRegions().size()
            ? 2
            : 1;
    return (group.condition() == Condition.FAULTY_NODE_KEYS
                && scenario.countReadReplicas(group.regionIndex()) == 0
            ? scenario.findNearestRttMillis(group.regionIndex())
            : 0)
        + (importsTokens
            ? tokenHopCount * scenario.findLongestDelayMillis(group.regionIndex())
            : 0);
  }

  private Stream<Traffic> selectTraffic(RequestRow row) {
    return scenario.streamTraffic(row.group().trafficName());
  }

  /** Reads on a mixed connection wait behind its writes, so they have no latency limit. */
  private List<Observation> observeWorstWindows(Stream<RequestRow> rows) {
    return rows.filter(
            row -> selectTraffic(row).noneMatch(traffic -> traffic.client() == ClientMode.MIXED))
        .map(this::observeWorstWindow)
        .toList();
  }

  private Observation observeWorstWindow(RequestRow row) {
    return new Observation(
        describeRow(row), measurements.findWorstWindowP99Millis(row), computeToleranceMillis(row));
  }

  private String describeRow(RequestRow row) {
    RequestGroup group = row.group();
    return "%s in %s, %s"
        .formatted(
            group.trafficName(),
            scenario.cluster().listRegions().get(group.regionIndex()),
            group.condition().getLabel());
  }
}
