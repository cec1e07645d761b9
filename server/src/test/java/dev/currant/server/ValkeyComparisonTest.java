package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends the same random pipelines to Valkey and to a node that stores half of the keys. The system
 * property {@code currant.commandCount} lengthens the run.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ValkeyComparisonTest {
  private static final int COMMAND_COUNT = Integer.getInteger("currant.commandCount", 2000);
  private static final Set<String> UNORDERED_COMMANDS = Set.of("KEYS", "HKEYS", "HVALS", "HGETALL");

  @AutoClose private TestCluster cluster;
  @AutoClose private PortRange ports;
  private Process valkey;
  private int valkeyPort;
  private String readReplicaId;

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    ports = PortRange.reserveRange();
    valkeyPort = ports.findFreeAddress().port();
    Path log = directory.resolve("valkey.log");
    try {
      valkey =
          new ProcessBuilder(
                  "valkey-server", "--bind", "127.0.0.1", "--port", "" + valkeyPort, "--save", "")
              .directory(directory.toFile())
              .redirectOutput(log.toFile())
              .start();
    } catch (IOException exception) {
      Assumptions.assumeTrue(System.getenv("CI") != null, "valkey-server is not on PATH");
      throw exception;
    }

    cluster = new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of());
    readReplicaId = cluster.addReadReplica("c0");
    cluster.startAllNodes().startNode(readReplicaId);
    try (TestClient client = cluster.connectTo(readReplicaId)) {
      TestCluster.waitUntil("the read replica serves", () -> client.getText("PING").equals("PONG"));
    }
    TestCluster.waitUntil(
        "Valkey listens", () -> Files.readString(log).contains("Ready to accept"));
  }

  @AfterAll
  void stopValkey() throws InterruptedException {
    if (valkey != null) {
      valkey.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2, false", "2, 3, false", "3, 3, true"})
  void randomCommandsGetValkeysReplies(long seed, String protocolVersion, boolean usesReadReplica)
      throws IOException {
    List<String> keys = new ArrayList<>();
    for (String prefix : List.of("first", "second")) {
      keys.addAll(List.of(cluster.findKey(prefix, 0), cluster.findKey(prefix, 1)));
    }
    RandomCommands generator = new RandomCommands(seed, keys);

    try (TestClient reference = new TestClient(valkeyPort);
        TestClient client = cluster.connectTo(usesReadReplica ? readReplicaId : "a0")) {
      for (TestClient each : List.of(reference, client)) {
        each.runCommand("HELLO", protocolVersion);
        for (String key : keys) {
          each.runCommand("DEL", key);
        }
      }
      for (int commandIndex = 0; commandIndex < COMMAND_COUNT; ) {
        List<String[]> pipeline = generator.generatePipeline();
        String text = String.join("", pipeline.stream().map(TestClient::encodeCommand).toList());
        reference.sendText(text);
        client.sendText(text);
        for (String[] command : pipeline) {
          String description =
              "seed %d, command %d: %.200s".formatted(seed, commandIndex++, List.of(command));
          compareReplies(command[0].toUpperCase(Locale.ROOT), reference, client, description);
        }
      }
    }
  }

  private static void compareReplies(
      String name, TestClient reference, TestClient client, String description) throws IOException {
    String expected = readCanonicalReply(reference, name);
    String actual = readCanonicalReply(client, name);
    if (name.endsWith("TTL") && expected.matches(":\\d+") && actual.matches(":\\d+")) {
      assertThat(Long.parseLong(actual.substring(1)))
          .as(description)
          .isCloseTo(
              Long.parseLong(expected.substring(1)), within(name.equals("TTL") ? 60L : 60_000L));
    } else {
      assertThat(actual).as(description).isEqualTo(expected);
    }
  }

  /** Keeps every type byte, and sorts the elements whose order Valkey does not define. */
  private static String readCanonicalReply(TestClient client, String name) throws IOException {
    String line = client.readLine();
    if (line.matches("\\$\\d+")) {
      return line + " " + client.readBulk(Integer.parseInt(line.substring(1)));
    } else if (!line.matches("[*%~]\\d+")) {
      return line;
    }

    int elementCount = Integer.parseInt(line.substring(1)) * (line.startsWith("%") ? 2 : 1);
    boolean hasPairs = name.equals("HGETALL");
    List<String> elements = new ArrayList<>();
    for (int index = 0; index < elementCount; index += hasPairs ? 2 : 1) {
      elements.add(
          readCanonicalReply(client, "") + (hasPairs ? readCanonicalReply(client, "") : ""));
    }
    if (UNORDERED_COMMANDS.contains(name)) {
      Collections.sort(elements);
    }
    return line + elements;
  }
}
