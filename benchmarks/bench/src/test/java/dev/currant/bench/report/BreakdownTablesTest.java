package dev.currant.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.TimeSeries;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class BreakdownTablesTest {
  @Test
  void mergesNearbyIntervalsWithFailures() {
    List<Double> timeSeconds = List.of(10.0, 10.5, 11.0, 20.0, 20.5);
    List<Long> failedItemCounts = List.of(3L, 0L, 4L, 0L, 50L);
    RequestSeries reads =
        new RequestSeries(
            new RequestSeries.Group("plain", false, 1),
            timeSeconds,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            failedItemCounts,
            List.of());
    StringWriter text = new StringWriter();

    new BreakdownTables(List.of("a", "b"), new PrintWriter(text))
        .printFailurePeriods(new TimeSeries(0.5, List.of(), List.of(reads), List.of(), List.of()));

    assertThat(text.toString().lines().skip(3).map(line -> line.strip().replaceAll(" +", " ")))
        .containsExactly("plain reads b 10.0 11.5 7", "plain reads b 20.5 21.0 50");
  }
}
