package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestStatisticsTest {
  private static final Scenario SCENARIO =
      ScenarioParser.parseScenario(
          "{near_cache_mb: 1, traffic: [{kind: standard, reads_per_s: 1}]}", new Overrides());

  private final LongArrayList samples = new LongArrayList();

  @Test
  void sumsReadsByKindOverProcesses() {
    addRead(1, 1);
    addRead(1, 1);
    addRead(1, 0);
    addRead(20, 0);
    addRead(20, 12);
    RequestStatistics process = new RequestStatistics(SCENARIO, new Timeline(0), List.of());
    process.addSamples(samples);
    RequestStatistics hub = new RequestStatistics(SCENARIO, new Timeline(0), List.of());

    hub.addCounts(process.exportCounts());
    hub.addCounts(process.exportCounts());

    assertThat(hub.buildKindRows())
        .extracting(row -> row.group().kind(), row -> row.summary().requestCount())
        .containsExactly(
            tuple(ReadKind.SINGLE, 6L), tuple(ReadKind.CACHE_MISS, 2L), tuple(ReadKind.PAGE, 4L));
    assertThat(process.summarizeReads(2).requestCount()).isEqualTo(5);
    assertThat(process.summarizeReads(1).requestCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "shared, slot, 1, 0, KILL, false, FAULTY_TARGET",
    "shared, slot, 0, 0, KILL, false, OTHER_KEYS",
    "shared, slot, 1, 1, KILL, false, FAULTY_NODE_KEYS",
    "shared, read_replica, 1, 0, KILL, false, FAULTY_NODE_KEYS",
    "shared, read_replica, 1, 1, KILL, false, FAULTY_TARGET",
    "shared, forward, 1, 0, KILL, false, FAULTY_NODE_KEYS",
    "shared, forward, 0, 0, KILL, false, FAULTY_TARGET",
    "shared, slot, 1, 0, KILL, true, FAULTY_NODE_KEYS",
    "shared, slot, 1, 0, RESTART, false, FAULTY_NODE_KEYS",
    "java, slot, 1, 0, KILL, false, FAULTY_NODE_KEYS"
  })
  void separatesPlainReadsThatWereSentToTheFaultyNode(
      String client,
      String routing,
      int faultyShardIndex,
      int faultyCopyIndex,
      Fault.Kind kind,
      boolean isWrite,
      Condition expected) {
    Scenario scenario =
        ScenarioParser.parseScenario(
            "{client: %s, stock_routing: %s, cluster: {read_replicas: 1}, traffic: [{kind: standard, reads_per_s: 1}]}"
                .formatted(client, routing),
            new Overrides());
    Fault fault = new Fault.OfNode(kind, 0, 1, 2, faultyShardIndex, faultyCopyIndex, false);
    List<FaultPeriod> periods = List.of(new FaultPeriod(fault, "kill"));
    long nowNanos = System.nanoTime();
    BitSet shards = new BitSet();
    shards.set(1);
    new RequestSample(0, 2, isWrite, nowNanos, nowNanos, nowNanos, shards, 1, 0, 0, 0, 0)
        .packSample(samples);
    RequestStatistics statistics = new RequestStatistics(scenario, new Timeline(nowNanos), periods);

    statistics.addSamples(samples);

    assertThat(statistics.buildRows())
        .extracting(row -> row.group().condition())
        .containsOnly(expected);
  }

  private void addRead(int itemCount, int hitCount) {
    new RequestSample(0, 2, false, 0, 0, 1000, new BitSet(), itemCount, 0, 0, 0, hitCount)
        .packSample(samples);
  }
}
