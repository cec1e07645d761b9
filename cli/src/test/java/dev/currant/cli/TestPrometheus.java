package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A Prometheus process with the shipped configuration, except for ports, intervals and waits. */
final class TestPrometheus implements AutoCloseable {
  static final Path DEPLOY_DIRECTORY = Path.of("../deploy");

  private static final Pattern LEGEND_LABEL = Pattern.compile("\\{\\{(\\w+)}}");

  private final Process process;
  private final int port;
  private final Path logFile;

  TestPrometheus(Path directory, int port, int firstMetricsPort) throws IOException {
    this.port = port;
    String config =
        Files.readString(DEPLOY_DIRECTORY.resolve("prometheus.yml")).replace("10s", "1s");
    for (int index = 0; index < 3; index++) {
      config = config.replace(":" + (9740 + index), ":" + (firstMetricsPort + index));
    }
    Files.writeString(directory.resolve("prometheus.yml"), config);
    Files.writeString(
        directory.resolve("alerts.yml"),
        Files.readString(DEPLOY_DIRECTORY.resolve("alerts.yml")).replaceAll("(?m)^ *for: .*$", ""));
    logFile = directory.resolve("prometheus.log");
    process =
        ExternalProgram.createBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                "--web.listen-address=127.0.0.1:" + port)
            .directory(directory.toFile())
            .redirectOutput(logFile.toFile())
            .start();
  }

  static HttpResponse<String> sendGet(int port, String path) throws IOException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
              .timeout(TestCluster.TIMEOUT)
              .build();
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException exception) {
      throw new IOException(exception);
    }
  }

  /** Waits until the PromQL {@code query} returns a series. */
  void waitUntilMatching(String query) throws IOException {
    Polling.Condition hasSeries =
        () -> {
          try {
            return sendQuery(query).contains("\"metric\"");
          } catch (ConnectException stillStarting) {
            return false;
          }
        };
    assertThat(Polling.waitUntil(hasSeries, TestCluster.TIMEOUT))
        .as("%s%n%s", query, Files.readString(logFile))
        .isTrue();
  }

  /**
   * Waits until each query of the shipped dashboard returns series with the labels of its legend.
   */
  void checkDashboard() throws IOException {
    JsonNode dashboard =
        JsonMapper.shared().readTree(DEPLOY_DIRECTORY.resolve("grafana-dashboard.json"));
    List<JsonNode> targets = dashboard.findParents("expr");
    assertThat(targets).isNotEmpty();
    for (JsonNode target : targets) {
      String query =
          target
              .get("expr")
              .asString()
              .replace("$__rate_interval", "1m")
              .replaceAll("\\$(region|shard)", ".*");
      waitUntilMatching(query);
      List<String> labels =
          LEGEND_LABEL
              .matcher(target.get("legendFormat").asString())
              .results()
              .map(match -> match.group(1))
              .toList();
      assertThat(JsonMapper.shared().readTree(sendQuery(query)).findValues("metric"))
          .as(query)
          .allMatch(metric -> labels.stream().allMatch(metric::has));
    }
  }

  private String sendQuery(String query) throws IOException {
    HttpResponse<String> response =
        sendGet(port, "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
    assertThat(response.body()).as(query).doesNotContain("\"errorType\"");
    return response.body();
  }

  void waitUntilFiring(String alertName) throws IOException {
    waitUntilMatching("ALERTS{alertstate='firing',alertname='" + alertName + "'}");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
