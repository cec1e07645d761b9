package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.TrafficPhase;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntervalStatisticsTest {
  private static final String SCENARIO =
      "traffic: [{kind: standard, reads_per_s: 1}, {kind: sale, reads_per_s: 1}]";

  private final IntervalStatistics statistics =
      new IntervalStatistics(
          ScenarioParser.parseScenario(SCENARIO, new Overrides()), new Timeline(0));

  @Test
  void groupsReadsByIntervalWhileEarlierIntervalsClose() {
    addRead(0, 0.1, 100);
    addRead(1, 0.4, 200);
    addRead(0, 0.6, 50);
    statistics.closeIntervalsBefore(Timeline.convertToNanos(0.7));
    addRead(1, 1.6, 30);
    addRead(0, 0.8, 70);

    List<RequestSeries> series = statistics.buildSeries();
    assertThat(series)
        .extracting(RequestSeries::group)
        .containsExactly(
            new RequestSeries.Group(null, false, 2),
            new RequestSeries.Group("standard", false, 2),
            new RequestSeries.Group("sale", false, 2));
    RequestSeries total = series.getFirst();
    assertThat(total.timeSeconds()).containsExactly(0.0, 0.5, 1.5);
    assertThat(total.maxMillis()).containsExactly(0.2, 0.07, 0.03);
    assertThat(total.watermarkItemCounts()).containsExactly(14L, 14L, 7L);
    assertThat(series.get(1).maxMillis()).containsExactly(0.1, 0.07);
    assertThat(statistics.buildPhases())
        .containsExactly(
            new TrafficPhase("standard", 0, 1),
            new TrafficPhase("sale", 0, 0.5),
            new TrafficPhase("sale", 1.5, 2));
  }

  private void addRead(int trafficIndex, double sentSeconds, long latencyMicros) {
    long sentNanos = Timeline.convertToNanos(sentSeconds);
    long receivedNanos = sentNanos + 1000 * latencyMicros;
    statistics.addSample(
        new RequestSample(
            trafficIndex,
            2,
            false,
            sentNanos,
            sentNanos,
            receivedNanos,
            new BitSet(),
            10,
            0,
            2,
            1,
            0));
  }
}
