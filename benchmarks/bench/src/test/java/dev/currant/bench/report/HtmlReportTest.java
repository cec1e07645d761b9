package dev.currant.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.Measurements;
import dev.currant.bench.measure.Condition;
import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.measure.RequestGroup;
import dev.currant.bench.measure.RequestRow;
import dev.currant.bench.measure.RequestSummary;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.bench.series.GapSeries;
import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.StaleWindowSeries;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.series.TrafficPhase;
import dev.currant.bench.stages.StageReport;
import dev.currant.history.CalibrationBucket;
import dev.currant.history.HistoryReport;
import dev.currant.history.Promise;
import dev.currant.history.StaleSeries;
import dev.currant.history.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HtmlReportTest {
  private static final String MARKUP = "</script><!--<img src=x> {a|b} $1 /* insert data */ é";
  private static final List<Double> TIMES = List.of(0.0, 0.5, 1.0, 1.5);
  private static final RequestSummary SUMMARY = new RequestSummary(9, 0, 9, 0, 2, 1, 0, 1, 2, 3, 4);
  private static final double INFINITY = Double.POSITIVE_INFINITY;

  /** An SVG path that ECharts draws for a line of data, with at least one segment. */
  private static final String DATA_LINE = "path[stroke-linejoin=bevel][d*=L]";

  private static final Pattern INVALID_VALUE = Pattern.compile("NaN|undefined|\\[object");

  @TempDir Path directory;

  @Test
  void drawsEveryChartAndKeepsMarkupAsText() throws Exception {
    Browser.Page page = Browser.loadPage(writePage(createSeries(), createHistory()));
    Document document = page.document();

    assertThat(page.consoleMessages()).isEmpty();
    assertThat(document.select(".chart")).hasSize(11);
    assertThat(listEmptyCharts(document)).isEmpty();
    assertThat(document.select("#read-latency " + DATA_LINE)).hasSize(3);
    assertThat(document.select("#confidence " + DATA_LINE)).as("diagonal").hasSize(1);
    assertThat(document.select("#calibration " + DATA_LINE)).as("diagonal, intervals").hasSize(3);
    assertThat(document.select("#gaps path[fill=#c62828]")).as("fault mark").hasSize(1);
    assertThat(document.select("#gaps path[fill=#f0b000]")).as("phase mark").hasSize(1);
    assertThat(document.select("#stale-reads").text()).contains("budget at p = 0.999: 100");
    assertThat(document.select("#outcome").text()).isEqualTo("FAILED");
    assertThat(document.select("#promises .failed-row").text()).contains("BROKEN", "stale_bound");
    assertThat(document.select("#limits .passed-row").text()).contains("met", "read_p99_ms");
    assertThat(document.select("#setup").text()).contains("seed: " + Long.MAX_VALUE, "12, 70, 62");
    assertThat(document.select("header, main").outerHtml()).doesNotContainPattern(INVALID_VALUE);
    for (String id : List.of("title", "traffic", "phases", "promises", "limits", "errors")) {
      assertThat(document.select("#" + id).text()).as(id).contains(MARKUP);
    }
    assertThat(document.select("img, [src], [href]")).isEmpty();
    assertThat(document.select("#licenses").html()).contains("Apache ECharts", "Apache License");
  }

  @Test
  void appliesControlsAndShowsTooltip() throws Exception {
    Path file = writePage(createSeries(), createHistory());
    String actions =
        """
        <script>
        echarts.getInstanceByDom(getElement('zoom')).dispatchAction({type: 'dataZoom', start: 0, end: 50});
        getElement('traffic').selectedIndex = 1;
        getElement('percentile').value = 'max_millis';
        getElement('percentile').dispatchEvent(new Event('change'));
        echarts.getInstanceByDom(getElement('read-latency'))
          .dispatchAction({type: 'showTip', seriesIndex: 0, dataIndex: 0});
        </script>
        """;
    Files.writeString(file, actions, StandardOpenOption.APPEND);
    Browser.Page page = Browser.loadPage(file);

    assertThat(page.consoleMessages()).isEmpty();
    assertThat(page.document().select("#read-latency").text()).contains("region c 4 ms");
    assertThat(listEmptyCharts(page.document())).containsExactly("#write-latency");
    for (String id : List.of("read-latency", "gaps")) {
      assertThat(page.document().select("#" + id + " text").eachText())
          .as(id)
          .contains("1 s")
          .doesNotContain("2 s");
    }
  }

  @Test
  void explainsChartsWithoutData() throws Exception {
    Browser.Page page =
        Browser.loadPage(
            writePage(
                new TimeSeries(0.5, List.of(), List.of(), List.of(), List.of()),
                new HistoryReport(List.of(), List.of(), List.of(), 0)));

    assertThat(page.consoleMessages()).isEmpty();
    assertThat(listEmptyCharts(page.document())).as("all but the fault's row").hasSize(10);
    assertThat(page.document().select(".chart.empty").eachText())
        .containsExactly(
            "This run has no dynamic reads.",
            "No read of this run took the path estimate or fallback.",
            "No read of this run took the path estimate.");
  }

  @Test
  void browserReportsScriptErrors() throws Exception {
    Path file = Files.writeString(directory.resolve("page.html"), "<script>missing()</script>");
    assertThat(Browser.loadPage(file).consoleMessages())
        .singleElement()
        .asString()
        .contains("ReferenceError");
  }

  private static List<String> listEmptyCharts(Document document) {
    return document.select(".chart").stream()
        .filter(chart -> chart.select(DATA_LINE + ", path[fill=#9cc3dd][d*=L]").isEmpty())
        .map(Element::cssSelector)
        .toList();
  }

  private static TimeSeries createSeries() {
    var failed = new RequestSummary(9, 9, 9, 9, 0, 0, 0, INFINITY, INFINITY, INFINITY, INFINITY);
    var summaries = new TreeMap<>(Map.of(0, SUMMARY, 1, SUMMARY, 2, failed, 3, SUMMARY));
    List<RequestSeries> requests = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < 3; regionIndex++) {
      for (RequestSeries.Group group :
          List.of(
              new RequestSeries.Group(null, false, regionIndex),
              new RequestSeries.Group(null, true, regionIndex),
              new RequestSeries.Group(MARKUP, false, regionIndex))) {
        requests.add(RequestSummary.buildSeries(group, summaries));
      }
    }
    return new TimeSeries(
        0.5,
        List.of(new TrafficPhase(MARKUP, 0.5, 1)),
        requests,
        List.of(new StaleWindowSeries(2, TIMES, List.of(0, 150, 3, 0), List.of(0., 1.5, .03, 0.))),
        List.of(new GapSeries("c0", 2, TIMES, List.of(-5.0, 20.0, Double.NaN, INFINITY))));
  }

  private static HistoryReport createHistory() {
    return new HistoryReport(
        List.of(new Verdict(Promise.STALE_BOUND, 1000, 1, List.of(MARKUP))),
        List.of(new StaleSeries(2, 0.999, false, false, 1000, 150, 150, 1.5)),
        List.of(
            new CalibrationBucket(0.999, 10_000, 2, 4e-4, 5e-5, 7e-4),
            new CalibrationBucket(0.9999, 1000, 0, 3e-5, 0, 4e-3)),
        0);
  }

  private Path writePage(TimeSeries series, HistoryReport history) throws IOException {
    var group = new RequestGroup(MARKUP, false, 0, Condition.NO_FAULT, RequestGroup.WHOLE_RUN);
    var measurements =
        new Measurements(
            Long.MAX_VALUE,
            2,
            List.of(new RequestRow(group, SUMMARY)),
            List.of(),
            List.of(),
            List.of(new FaultPeriod.Summary("pause c0", 1, 1.5, 9e9, Double.NaN, Double.NaN)),
            Map.of(MARKUP, 9L),
            history,
            null,
            0,
            0,
            0,
            series,
            null,
            List.of(),
            StageReport.EMPTY);
    var scenario =
        ScenarioParser.parseScenario(
            "traffic: [{kind: standard, reads_per_s: 1}]", new Overrides());
    Path file = directory.resolve("report.html");
    HtmlReport.writePage(BenchmarkResult.evaluateRun(scenario, measurements), MARKUP, file);
    return file;
  }
}
