package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The distribution archive, unpacked outside the checkout and used as the docs say. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DistributionTest {
  private static final int BASE_PORT = 17_700;

  private Path home;

  @BeforeAll
  void unpackArchive(@TempDir Path directory) throws Exception {
    String archive =
        ExternalProgram.runProgram(ExternalProgram.createBuilder("../currant", "dist", directory));
    home = Files.createDirectory(directory.resolve("currant"));
    ExternalProgram.runProgram(
        ExternalProgram.createBuilder("tar", "-xzf", archive, "-C", home, "--strip-components=1"));
  }

  @Test
  void exampleProjectUsesAClusterThatTheArchiveRuns(@TempDir Path directory) throws Exception {
    Path conf = directory.resolve("conf with space");
    ExternalProgram.runProgram(
        createCommand(
            "cluster",
            "configure",
            "--output-dir",
            conf,
            "--base-port",
            BASE_PORT,
            "--region=a=localhost",
            "--region=b=localhost",
            "--region=c=localhost",
            "--set=warm_up=false",
            "--set=io_threads=1",
            "--set=cache_size_mb=16",
            "--set=drain_delay_ms=0"));
    List<Process> nodes = new ArrayList<>();
    try {
      for (String nodeId : List.of("a0", "b0", "c0")) {
        nodes.add(
            createCommand("server", "--config", conf.resolve(nodeId + ".conf"))
                .redirectOutput(directory.resolve(nodeId + ".log").toFile())
                .start());
      }
      ExternalProgram.runProgram(
          createCommand("cluster", "init", "--topology", conf.resolve("topology.json")));
      Polling.Condition allServe =
          () ->
              CommandResult.runCommand(
                          "cluster",
                          "status",
                          "--check",
                          "--topology",
                          conf.resolve("topology.json"))
                      .exitCode()
                  == 0;
      assertThat(Polling.waitUntil(allServe, TestCluster.TIMEOUT))
          .as(Files.readString(directory.resolve("a0.log")))
          .isTrue();

      ProcessBuilder maven =
          ExternalProgram.createBuilder(
              "mvn",
              "-q",
              "-B",
              "-f",
              home.resolve("examples/java-client"),
              "compile",
              "exec:java",
              "-Dmaven.repo.local=" + createLocalRepository(directory),
              "-Dexec.args=localhost:%d '%s'".formatted(BASE_PORT, conf));
      assertThat(ExternalProgram.runProgram(maven)).contains("price 1999, confidence ");

      nodes.getFirst().destroy();
      assertThat(nodes.getFirst().waitFor(TestCluster.TIMEOUT)).isTrue();
      assertThat(nodes.getFirst().exitValue()).isEqualTo(143);
      assertThat(directory.resolve("a0.log")).content().contains("stopped").doesNotContain("ERROR");
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }
  }

  @Test
  void archiveHasEveryScriptThatItsDocsName() throws IOException {
    Pattern script = Pattern.compile("(?<![\\w/-])(benchmarks|testing)/[\\w./-]*\\w");
    List<String> names = new ArrayList<>();
    try (Stream<Path> files = Files.walk(home.resolve("docs"))) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        script.matcher(Files.readString(page)).results().forEach(match -> names.add(match.group()));
      }
    }
    assertThat(names).isNotEmpty().allSatisfy(name -> assertThat(home.resolve(name)).exists());
  }

  @Test
  void nodeReportsTheBuildAndServesTheCheckoutsExample(@TempDir Path directory) throws Exception {
    String version = ExternalProgram.runProgram(createCommand("--version")).replace("currant ", "");
    try (TestCluster cluster = new TestCluster(directory)) {
      int port = cluster.getBasePort();
      ExternalProgram.runProgram(
          createCommand(
              "cluster",
              "start",
              "--regions=1",
              "--dir",
              directory,
              "--base-port",
              port,
              "--set=warm_up=false",
              "--set=metrics_port=" + (port + 5)));
      Address address = new Address("127.0.0.1", port);
      assertThat(NodeProbe.probeNode("a0", address, ClientCredentials.NONE).info())
          .containsEntry("currant_version", version);
      assertThat(URI.create("http://127.0.0.1:" + (port + 5) + "/metrics").toURL().openStream())
          .asString(UTF_8)
          .contains("currant_build{version=\"" + version + "\"} 1");

      ProcessBuilder maven =
          ExternalProgram.createBuilder(
              "mvn",
              "-q",
              "-B",
              "-f",
              "../examples/java-client",
              "compile",
              "exec:java",
              "-Dexec.args=" + address);
      // Logs the JVM's options, since Java 17 would reject one of the checkout's.
      String inherited = System.getenv().getOrDefault("MAVEN_OPTS", "");
      maven
          .environment()
          .put("MAVEN_OPTS", inherited.replaceAll("--sun-misc\\S+", "") + " -Xlog:arguments");
      assertThat(ExternalProgram.runProgram(maven))
          .contains("price 1999, confidence ", "jvm_args:")
          .doesNotContain("unsafe-memory-access");
    }
  }

  @Test
  void clientArtifactHasSourcesAndJavadoc() throws IOException {
    try (Stream<Path> files =
        Files.walk(home.resolve("maven-repository/dev/currant/currant-client"))) {
      assertThat(files.map(Path::toString))
          .anyMatch(name -> name.endsWith("-sources.jar"))
          .anyMatch(name -> name.endsWith("-javadoc.jar"));
    }
  }

  @Test
  void invalidSettingEndsTheNodeWithTheCodeThatSystemdDoesNotRestart(@TempDir Path directory)
      throws Exception {
    Path file = Files.writeString(directory.resolve("node.conf"), "ack_hold=sometimes\n");
    Process node = createCommand("server", "--config", file).start();
    assertThat(node.getInputStream())
        .asString(UTF_8)
        .contains("ack_hold is 'sometimes'; it must be one of");
    assertThat(home.resolve("deploy/currant@.service"))
        .content()
        .contains("RestartPreventExitStatus=" + node.waitFor() + "\n");
  }

  @Test
  void dockerfileCopiesAllThatTheLauncherNeeds(@TempDir Path imageRoot) throws Exception {
    for (String line : Files.readAllLines(home.resolve("deploy/Dockerfile"))) {
      if (line.startsWith("COPY ")) {
        List<String> words = List.of(line.split(" ", -1));
        Path target = imageRoot.resolve(words.getLast().substring(1));
        Files.createDirectories(line.endsWith("/") ? target : target.getParent());
        for (String source : words.subList(1, words.size() - 1)) {
          ExternalProgram.runProgram(
              ExternalProgram.createBuilder("cp", "-R", home.resolve(source), target));
        }
      }
    }
    ProcessBuilder node =
        ExternalProgram.createBuilder(imageRoot.resolve("opt/currant/currant"), "server");
    node.environment().put("CURRANT_SET_NODE_ID", "a0");

    assertThat(ExternalProgram.runProgram(node, 2)).contains("topology_file is missing");
  }

  @Test
  void systemdAcceptsTheUnit(@TempDir Path directory) throws Exception {
    ExternalProgram.requireProgram("systemd-analyze");
    String text = Files.readString(home.resolve("deploy/currant@.service"));
    Path unit =
        Files.writeString(
            directory.resolve("currant@a0.service"), text.replace("/opt/currant", home.toString()));
    assertThat(
            ExternalProgram.runProgram(
                ExternalProgram.createBuilder("systemd-analyze", "verify", unit)))
        .doesNotContain("currant@");
  }

  @Test
  void everyCommandHasHelpAndVersion() throws Exception {
    assertThat(ExternalProgram.runProgram(createCommand("dist", "--version")))
        .matches("currant \\d+\\.\\d+\\.\\d+\\+([0-9a-f]{10,}|unknown)\\.[0-9a-f]{8}");
    assertThat(ExternalProgram.runProgram(createCommand("test", "--help"))).startsWith("Usage: ");
    assertHelpAndVersion(Main.createCommandLine(), "");
  }

  private static void assertHelpAndVersion(CommandLine command, String prefix) {
    assertThat(
            CommandResult.runCommand((Object[]) (prefix + "--help").split(" ", -1)).assertSuccess())
        .contains("Usage: currant " + prefix);
    assertThat(
            CommandResult.runCommand((Object[]) (prefix + "--version").split(" ", -1))
                .assertSuccess())
        .startsWith("currant ");
    command
        .getSubcommands()
        .forEach(
            (name, subcommand) -> {
              if (!name.equals("help")) {
                assertHelpAndVersion(subcommand, prefix + name + " ");
              }
            });
  }

  private ProcessBuilder createCommand(Object... arguments) {
    ProcessBuilder builder =
        ExternalProgram.createBuilder(
            Stream.concat(Stream.of(home.resolve("currant")), Stream.of(arguments)).toArray());
    builder.environment().put("CURRANT_NODE_JAVA_OPTIONS", "-Xms256m -Xmx512m");
    return builder.directory(home.resolveSibling("").toFile());
  }

  /**
   * Shares the downloaded plugins, but no earlier build of the client, with the user's repository.
   */
  private static Path createLocalRepository(Path directory) throws IOException {
    Path repository = Files.createDirectory(directory.resolve("repository"));
    try (DirectoryStream<Path> groups =
        Files.newDirectoryStream(Path.of(System.getProperty("localRepository")))) {
      for (Path group : groups) {
        if (!group.endsWith("dev")) {
          Files.createSymbolicLink(repository.resolve(group.getFileName()), group);
        }
      }
    }
    return repository;
  }
}
