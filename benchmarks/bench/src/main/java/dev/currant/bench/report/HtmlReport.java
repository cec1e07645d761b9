package dev.currant.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.cluster.json.Json;
import dev.currant.history.HistoryChecker;
import dev.currant.history.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Writes a {@link BenchmarkResult} as one page that needs no other file. The page holds the result
 * as JSON, and its scripts draw it with Apache ECharts.
 */
public final class HtmlReport {
  private static final String ECHARTS_DIRECTORY = "/META-INF/resources/webjars/echarts/5.3.1/";
  private static final Pattern PLACEHOLDER = Pattern.compile("/\\* insert (\\w+) \\*/");

  /** The seed is a string because JavaScript would round it as a number. */
  private record PageData(
      String title,
      String seed,
      List<String> regions,
      int windowSize,
      Map<Promise, String> promiseDescriptions,
      BenchmarkResult result) {}

  private HtmlReport() {}

  public static void writePage(BenchmarkResult result, String title, Path file) throws IOException {
    var data =
        new PageData(
            title,
            Long.toString(result.measurements().seed()),
            result.scenario().cluster().listRegions(),
            HistoryChecker.WINDOW_SIZE,
            Arrays.stream(Promise.values())
                .collect(Collectors.toMap(promise -> promise, Promise::getDescription)),
            result);
    Map<String, String> parts =
        Map.of(
            "style", readResources("", "report.css"),
            // Without a '<', no text in the data can end its script element.
            "data", Json.MAPPER.writeValueAsString(data).replace("<", "\\u003c"),
            "licenses",
                readResources(ECHARTS_DIRECTORY, "NOTICE", "LICENSE", "licenses/LICENSE-d3"),
            "library", readResources(ECHARTS_DIRECTORY, "dist/echarts.common.min.js"),
            "scripts", readResources("", "text.js", "plot.js", "charts.js", "page.js"));
    Files.writeString(
        file,
        PLACEHOLDER
            .matcher(readResources("", "report.html"))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(Objects.requireNonNull(parts.get(match.group(1))))));
  }

  private static String readResources(String directory, String... names) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String name : names) {
      try (InputStream input = HtmlReport.class.getResourceAsStream(directory + name)) {
        if (input == null) {
          throw new IOException("the class path has no resource " + directory + name);
        }
        text.append(new String(input.readAllBytes(), UTF_8)).append('\n');
      }
    }
    return text.toString();
  }
}
