package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private void addRead(int itemCount, int hitCount) {
    new RequestSample(0, 2, false, 0, 0, 1000, new BitSet(), itemCount, 0, 0, 0, hitCount)
        .packSample(samples);
  }
}
