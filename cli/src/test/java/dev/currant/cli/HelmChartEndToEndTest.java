package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Renders deploy/helm/currant with Helm, and runs real nodes from the result. */
@Timeout(600)
class HelmChartEndToEndTest {
  private static final Path CHART = Path.of("../deploy/helm/currant");
  private static final List<String> REGIONS = List.of("east", "central", "west");
  private static final String DOMAIN = ".currant.shop.svc.cluster.local";

  @TempDir private Path directory;
  private final List<TestPod> pods = new ArrayList<>();

  @BeforeEach
  void requireHelm() {
    ExternalProgram.requireProgram("helm");
  }

  @AfterEach
  void deletePods() {
    pods.forEach(TestPod::close);
  }

  @Test
  void recreatedPodServesWithOnePeerUnlessItsVolumeHasMoved() throws Exception {
    try (TestCluster ports = new TestCluster(Files.createDirectory(directory.resolve("ports")))) {
      configureCluster(1, 0, ports.getBasePort());
      createPods(
          renderChart(
              "--set=metricsPort=" + (ports.getBasePort() + 2),
              "--set=settings.warm_up=false,settings.io_threads=1,settings.cache_size_mb=16,settings.drain_delay_ms=0"));
      TestPod east = findPod("east-0");
      waitUntil(() -> east.passesProbe("startupProbe") && east.passesProbe("livenessProbe"));
      assertThat(east.passesProbe("readinessProbe")).isFalse();
      runCurrant(0, "cluster", "init");
      waitUntil(() -> east.passesProbe("readinessProbe"));

      findPod("west-0").close();
      east.createPod(/* attachmentNumber= */ 1);
      waitUntil(() -> east.passesProbe("readinessProbe"));
      assertThat(east.readLog()).doesNotContain("Cannot keep a marker");

      east.createPod(/* attachmentNumber= */ 2);
      waitUntil(() -> east.passesProbe("startupProbe"));
      waitUntil(() -> readStatus().contains("caught up from 1"));
      assertThat(east.passesProbe("readinessProbe")).isFalse();
    }
  }

  @Test
  void eachCopyHasOneStatefulSetAndEachShardOneBudget() throws Exception {
    configureCluster(2, 1, 7400);
    Path valuesFile =
        Files.writeString(
            directory.resolve("values.yaml"),
            "settings: {repair_rows_per_second: 20000000, ack_hold: off}");

    List<JsonNode> objects = renderChart("--values", valuesFile);

    assertThat(selectObjects(objects, "StatefulSet"))
        .hasSize(6)
        .allMatch(set -> set.at("/spec/replicas").asInt() == 2)
        .allMatch(set -> set.at("/spec/updateStrategy/type").asString().equals("OnDelete"))
        .allMatch(
            set ->
                set.at("/spec/template/spec/containers/0/env").toString().contains("\"20000000\""))
        .allMatch(
            set -> set.at("/spec/template/spec/containers/0/env").toString().contains("\"off\""))
        .allMatch(
            set ->
                set.at("/spec/template/spec/containers/0/image")
                    .asString()
                    .equals("currant:" + readNewestRelease()));
    assertThat(selectObjects(objects, "PodDisruptionBudget"))
        .map(budget -> budget.at("/spec/minAvailable").asInt())
        .containsExactly(5, 5);
    assertThat(selectObjects(objects, "ConfigMap").getFirst().at("/data/west-r1-1.conf").asString())
        .contains("node_id=west-1-r1\n");
  }

  @Test
  void refusesValuesThatDoNotFitTheTopology() throws Exception {
    configureCluster(1, 0, 7400);

    assertThat(runHelm(1, "--namespace=other"))
        .contains("its host must start with STATEFULSET-0.currant.other.svc");
    assertThat(runHelm(1, "--set=regions.north.nodeSelector.zone=north"))
        .contains("regions has 'north'");
    assertThat(runHelm(1, "--set=settings.node_id=east-0")).contains("node_id");
    assertThat(runHelm(1, "--set=replicas=3")).contains("replicas");
  }

  private void configureCluster(int shardCount, int readReplicaCount, int port) {
    List<Object> command =
        new ArrayList<>(
            List.of(
                "cluster",
                "configure",
                "--output-dir",
                directory.resolve("conf"),
                "--base-port",
                port,
                "--read-replicas",
                readReplicaCount));
    for (String region : REGIONS) {
      for (String statefulSet : List.of(region, region + "-r1").subList(0, 1 + readReplicaCount)) {
        IntStream.range(0, shardCount)
            .forEach(
                shard ->
                    command.add(
                        "--region=%s=%s-%d%s".formatted(region, statefulSet, shard, DOMAIN)));
      }
    }
    CommandResult.runCommand(command.toArray()).assertSuccess();
  }

  private List<JsonNode> renderChart(Object... options) throws IOException, InterruptedException {
    return new YAMLMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(runHelm(0, options))
        .readAll();
  }

  private String runHelm(int expectedExitCode, Object... options)
      throws IOException, InterruptedException {
    List<Object> command =
        new ArrayList<>(
            List.of(
                "helm",
                "template",
                "currant",
                CHART,
                "--namespace=shop",
                "--kube-version=1.34.0",
                "--set-file=topology=" + getTopologyFile()));
    REGIONS.forEach(
        region -> command.add("--set=regions.%s.nodeSelector.zone=%s".formatted(region, region)));
    command.addAll(List.of(options));
    return ExternalProgram.runProgram(
        ExternalProgram.createBuilder(command.toArray()), expectedExitCode);
  }

  private static List<JsonNode> selectObjects(List<JsonNode> objects, String kind) {
    return objects.stream()
        .filter(object -> object.path("kind").asString("").equals(kind))
        .toList();
  }

  private void createPods(List<JsonNode> objects) throws IOException, InterruptedException {
    TestPod.Environment environment =
        new TestPod.Environment(
            selectObjects(objects, "ConfigMap").getFirst().get("data"),
            directory,
            directory.resolve("conf"),
            createEntryPoint());
    for (JsonNode statefulSet : selectObjects(objects, "StatefulSet")) {
      pods.add(new TestPod(statefulSet, 0, "127.0.0." + (2 + pods.size()), environment));
    }
    Files.write(
        directory.resolve("hosts"),
        pods.stream().map(pod -> pod.address + " " + pod.name + DOMAIN).toList());
    for (TestPod pod : pods) {
      pod.createPod(/* attachmentNumber= */ 1);
    }
  }

  private TestPod findPod(String name) {
    return pods.stream().filter(pod -> pod.name.equals(name)).findFirst().orElseThrow();
  }

  /** The hosts file stands for the cluster's DNS. */
  private List<String> createEntryPoint() {
    return List.of(
        ExternalProgram.JAVA.toString(),
        "-Xmx512m",
        "-XX:TieredStopAtLevel=1",
        "--enable-native-access=ALL-UNNAMED",
        "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName());
  }

  private String runCurrant(int expectedExitCode, Object... arguments)
      throws IOException, InterruptedException {
    Object[] command =
        Stream.of(createEntryPoint(), List.of(arguments), List.of("--topology", getTopologyFile()))
            .flatMap(List::stream)
            .toArray();
    return ExternalProgram.runProgram(ExternalProgram.createBuilder(command), expectedExitCode);
  }

  private String readStatus() throws IOException {
    try {
      return runCurrant(1, "cluster", "status", "--check");
    } catch (InterruptedException exception) {
      throw new IOException(exception);
    }
  }

  private static String readNewestRelease() {
    return Pattern.compile("(?m)^## ([\\d.]+)")
        .matcher(contentOf(new File("../CHANGELOG.md")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private Path getTopologyFile() {
    return directory.resolve("conf/topology.json");
  }
}
