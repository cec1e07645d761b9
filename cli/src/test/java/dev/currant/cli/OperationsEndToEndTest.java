package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.NodeState;
import dev.currant.protocol.Limits;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.api.sync.RedisCommands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Securing, watching and restarting one cluster of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperationsEndToEndTest {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));

  private static final int METRICS_PORT = 17_740;
  private static final int PROMETHEUS_PORT = 17_739;

  @AutoClose private SecuredCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new SecuredCluster(directory, "--set=metrics_port=" + METRICS_PORT, "--set=warm_up=false");
  }

  @Test
  void secretsStayOutOfProcessListsAndLogs() throws IOException {
    Path keyFile = cluster.directory.resolve("ca.key");
    String key = Files.readString(keyFile);
    CommandResult.runCommand("cluster", "secrets", "--output-dir", cluster.directory)
        .assertSuccess();
    assertThat(keyFile).hasContent(key);
    String visibleText =
        cluster.processes.listProcesses()
            + Files.readString(cluster.directory.resolve("a0/node.log"));
    for (String name :
        List.of(
            "client.password",
            "read-only.password",
            "admin.password",
            "cluster.secret",
            "ca.key")) {
      Path file = cluster.directory.resolve(name);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThat(visibleText).contains("node a0 listens").doesNotContain(Files.readAllLines(file));
    }
  }

  @Test
  void javaClientMovesLargeValuesOverTlsWithinItsRole() throws IOException {
    byte[] key = "large".getBytes(UTF_8);
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(value);
    try (CurrantClient writer = cluster.connectClient("a", "client");
        CurrantClient reader = cluster.connectClient("a", "read-only")) {
      writer.set(key, value, OPTIONS);
      List<CompletableFuture<ReadResult>> reads =
          Stream.generate(() -> reader.getAsync(key, OPTIONS)).limit(8).toList();
      reads.forEach(read -> assertThat(read.join().getValue()).isEqualTo(value));
      assertThatThrownBy(() -> reader.delete(key, OPTIONS))
          .isInstanceOf(CurrantException.AuthenticationException.class)
          .hasMessageStartingWith("NOPERM");
      assertThat(reader.get(key, OPTIONS).getValue()).isEqualTo(value);
    }
  }

  @Test
  void namedUserWorksWithinItsKeys(@TempDir Path directory) throws IOException {
    byte[] priceKey = "price:1".getBytes(UTF_8);
    byte[] stockKey = "stock:1".getBytes(UTF_8);
    Path file = Files.writeString(directory.resolve("rows.csv"), "key,value\nprice:1,10\n");
    assertThat(runAsPricing("import", file).assertSuccess()).contains("1 row");
    ClientConfig.Builder builder =
        cluster
            .createPlaintextConfig("a", "pricing")
            .setUser("pricing")
            .setConnectTimeout(TestCluster.TIMEOUT)
            .setCaFile(cluster.directory.resolve("ca.crt"))
            .setNearCacheBytes(1 << 20);
    try (CurrantClient pricing = CurrantClient.connect(builder.build());
        CurrantClient writer = cluster.connectClient("b", "client")) {
      writer.set(stockKey, stockKey, OPTIONS);
      assertThat(pricing.get(priceKey, OPTIONS).getValue()).asString().isEqualTo("10");
      assertThatThrownBy(() -> pricing.set(stockKey, priceKey, OPTIONS))
          .isInstanceOf(CurrantException.AuthenticationException.class)
          .hasMessageContaining("may not write the key 'stock:1'");
    }
    Files.writeString(file, "key,value\nstock:1,0\n");
    assertThat(runAsPricing("import", file).toString()).contains("may not write the key 'stock:1'");
    Path exportFile = directory.resolve("export.jsonl");
    runAsPricing("export", exportFile).assertSuccess();
    assertThat(exportFile).content().hasLineCount(1).contains("price:1");
    assertThat(cluster.runStatus("--user", "pricing").assertSuccess()).contains("serving");
  }

  private CommandResult runAsPricing(String command, Path file) throws IOException {
    return CommandResult.runCommand(
        command,
        file,
        "--address",
        cluster.processes.getAddress("a"),
        "--ca-file",
        cluster.directory.resolve("ca.crt"),
        "--user=pricing",
        "--password-file",
        cluster.directory.resolve("pricing.password"));
  }

  @Test
  void rotationOfAllSecretsFailsNoRequest(@TempDir Path oldFiles) throws Exception {
    Path oldCaFile = Files.copy(cluster.directory.resolve("ca.crt"), oldFiles.resolve("ca.crt"));
    Path oldPasswordFile =
        Files.copy(cluster.directory.resolve("client.password"), oldFiles.resolve("password"));
    ClientConfig config =
        cluster
            .createPlaintextConfig("a", "client")
            .setPasswordFile(cluster.directory.resolve("client.password"))
            .setCaFile(cluster.directory.resolve("ca.crt"))
            .setConnectTimeout(TestCluster.TIMEOUT)
            .build();
    try (CheckedTraffic traffic = new CheckedTraffic(CurrantClient.connect(config), "rotated")) {
      assertThat(rotateSecrets("switch", 60).errorOutput()).contains("needs the step 'add' first");
      try (CurrantClient fixedPasswordClient = cluster.connectClient("b", "client")) {
        rotateSecrets("add", 60).assertSuccess();
        rotateSecrets("switch", 60).assertSuccess();
        rotateSecrets("check", 60).assertSuccess();
        assertThat(rotateSecrets("retire", 0).errorOutput()).contains("still use the old secret");
        assertThat(fixedPasswordClient.get("rotated", OPTIONS)).isNotNull();
      }
      rotateSecrets("retire", 60).assertSuccess();
      rotateSecrets("check", 60).assertSuccess();
      assertThat(traffic.readCount).hasPositiveValue();
      assertThat(traffic.readFailures).isEmpty();
      assertThat(traffic.writeFailures).isEmpty();
    }
    CurrantClient.connect(config).close();
    assertThat(cluster.runStatus("--ca-file", oldCaFile).output()).contains("TLS handshake failed");
    assertThat(cluster.runStatus("--password-file", oldPasswordFile).output())
        .contains("the password is wrong");
  }

  private CommandResult rotateSecrets(String step, int timeoutSeconds) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "cluster",
                    "rotate",
                    step,
                    "--timeout-s",
                    timeoutSeconds,
                    "--topology",
                    cluster.directory.resolve("topology.json")),
                Stream.of("client.password", "admin.password", "cluster.secret", "ca.key")
                    .map(cluster.directory::resolve))
            .toArray());
  }

  @Test
  void wrongCredentialsGetAnErrorThatNamesTheCause(@TempDir Path otherSecrets) throws IOException {
    CommandResult.runCommand("cluster", "secrets", "--output-dir", otherSecrets).assertSuccess();
    Path otherCa = otherSecrets.resolve("ca.crt");
    Path otherPassword = otherSecrets.resolve("client.password");
    ClientConfig.Builder builder = cluster.createPlaintextConfig("a", "client");
    assertThatThrownBy(() -> CurrantClient.connect(builder.build()))
        .hasMessageContaining("requires TLS");
    assertThatThrownBy(() -> CurrantClient.connect(builder.setCaFile(otherCa).build()))
        .hasMessageContaining("certification path");
    builder.setCaFile(cluster.directory.resolve("ca.crt")).setPasswordFile(otherPassword);
    assertThatThrownBy(() -> CurrantClient.connect(builder.build())).hasMessageContaining("NOAUTH");

    assertThat(cluster.runStatus().assertSuccess()).contains("serving");
    assertThat(cluster.runStatus("--no-tls").output()).contains("give --ca-file");
    assertThat(cluster.runStatus("--ca-file", otherCa).output()).contains("TLS handshake failed");
    assertThat(cluster.runStatus("--password-file", otherPassword).output())
        .contains("the password is wrong");
  }

  @Test
  void statusRefusesACertificateOfTheClusterForAnotherHost(@TempDir Path directory)
      throws Exception {
    String address = cluster.processes.getAddress("a");
    int nodePort = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
        Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
      Callable<Long> relay =
          () -> {
            try (Socket client = proxy.accept()) {
              Callable<Long> replies =
                  () -> node.getInputStream().transferTo(client.getOutputStream());
              Thread.startVirtualThread(new FutureTask<>(replies));
              return client.getInputStream().transferTo(node.getOutputStream());
            }
          };
      Thread.startVirtualThread(new FutureTask<>(relay));
      Path topologyFile = directory.resolve("topology.json");
      Files.writeString(
          topologyFile,
          Files.readString(cluster.directory.resolve("topology.json"))
              .replace(address, "127.0.0.2:" + proxy.getLocalPort()));
      Path caFile = cluster.directory.resolve("ca.crt");
      assertThat(
              CommandResult.runCommand(
                      "cluster", "status", "--topology", topologyFile, "--ca-file", caFile)
                  .output())
          .containsPattern("a0 .*TLS handshake failed")
          .containsPattern("b0 .*needs a password");
    }
  }

  @Test
  void redisCliConnectsWithTheCaFile() throws Exception {
    ExternalProgram.requireProgram("redis-cli");
    ProcessBuilder builder =
        ExternalProgram.createBuilder(
            "redis-cli",
            "-p",
            cluster.processes.getBasePort(),
            "--tls",
            "--cacert",
            cluster.directory.resolve("ca.crt"),
            "ECHO",
            "over TLS");
    builder.environment().put("REDISCLI_AUTH", cluster.readPassword("read-only"));
    assertThat(ExternalProgram.runProgram(builder)).isEqualTo("over TLS");
  }

  @Test
  void rollingRestartFailsNoRequestAndFiresAlerts(@TempDir Path directory) throws Exception {
    ExternalProgram.requireProgram("prometheus");
    try (TestPrometheus prometheus = new TestPrometheus(directory, PROMETHEUS_PORT, METRICS_PORT);
        CheckedTraffic near = new CheckedTraffic(cluster.connectClient("a", "client"), "near");
        CheckedTraffic far = new CheckedTraffic(cluster.connectClient("c", "client"), "far")) {
      prometheus.waitUntilMatching("sum(currant_ready) == 3 and sum(currant_reads_total) > 0");
      prometheus.waitUntilMatching(
          "currant_request_duration_seconds_bucket{operation='read',le='0.01'} > 0");
      prometheus.checkDashboard();
      LocalCluster local = cluster.processes.attachCluster();
      for (LocalNode node : local.getNodes()) {
        int metricsPort = METRICS_PORT + "abc".indexOf(node.region());
        waitUntilReadiness(metricsPort, 200);
        ProcessHandle.of(node.pid()).orElseThrow().destroy();
        waitUntilReadiness(metricsPort, 503);
        waitUntil(() -> local.getNodeStatus(node.id()).state() == NodeState.DOWN);
        if (node.id().equals("a0")) {
          prometheus.waitUntilFiring("CurrantNodeDown");
          prometheus.waitUntilFiring("CurrantPeerUnreachable");
        }
        long readCount = Math.min(near.readCount.get(), far.readCount.get());
        local.startNode(node.id());
        local.waitUntilServing(List.of(node.id()), TestCluster.TIMEOUT);
        assertThat(Math.min(near.readCount.get(), far.readCount.get())).isGreaterThan(readCount);
      }
      prometheus.waitUntilMatching(
          "absent(ALERTS{alertname=~'CurrantNodeDown|CurrantPeerUnreachable'})");
      assertThat(
              List.of(near.readFailures, far.readFailures, near.writeFailures, far.writeFailures))
          .allMatch(Queue::isEmpty);
    }
  }

  @Test
  void alertRulesFireOnTheirConditionsAndUseExportedMetrics() throws Exception {
    ExternalProgram.requireProgram("promtool");
    ExternalProgram.runProgram(
        ExternalProgram.createBuilder(
            "promtool", "test", "rules", "src/test/resources/alerts-test.yml"));
    String rules = Files.readString(TestPrometheus.DEPLOY_DIRECTORY.resolve("alerts.yml"));
    String metrics = TestPrometheus.sendGet(METRICS_PORT, "/metrics").body();
    assertThat(Pattern.compile("currant_\\w+").matcher(rules).results().map(MatchResult::group))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
    assertThat(TestPrometheus.sendGet(METRICS_PORT, "/health").statusCode()).isEqualTo(200);
    assertThat(TestPrometheus.sendGet(METRICS_PORT, "/other").statusCode()).isEqualTo(404);
  }

  @Test
  void watchShowsARefusedKeyAsTextAndMetricsHideIt() throws IOException {
    String key = "sale\033[2J\r\n";
    String[] frames = {""};
    try (CurrantClient writer = cluster.connectClient("a", "client");
        CurrantClient reader = cluster.connectClient("c", "read-only")) {
      // A token from a read in region a is ahead of region c, whose gate then refuses the read.
      Polling.Condition showsKey =
          () -> {
            for (int round = 0; round < 10; round++) {
              writer.get(key, OPTIONS);
              Session session = reader.createSession();
              session.importToken(writer.exportToken());
              session.get(key, OPTIONS);
            }
            frames[0] =
                cluster.runStatus("--watch", "--count=2", "--interval-s=0.1").assertSuccess();
            return frames[0].contains("REFUSED/S") && frames[0].contains(" session ");
          };
      waitUntil(showsKey);
    }
    assertThat(frames[0])
        .containsPattern("(?s)WAITED_MS/S +REASON +KEY.*c0 +[\\d.]+ +session +sale\\\\x1b");
    assertThat(frames[0]).contains("HOLD_MS").doesNotContain("\033");
    assertThat(frames[0].lines())
        .anyMatch(line -> line.matches("c0 +[\\d.]+ +sale\\\\x1b\\[2J\\\\x0d\\\\x0a"));
    assertThat(TestPrometheus.sendGet(METRICS_PORT + 2, "/metrics").body())
        .contains("currant_key_refusals_per_second{rank=")
        .doesNotContain("sale");
  }

  @Test
  void singleFrameShowsRatesAndTheMostReadAndWrittenKeys() throws IOException {
    try (CurrantClient client = cluster.connectClient("a", "client")) {
      Pattern tables =
          Pattern.compile(
              "(?s)READS/S +KEY.*a0 +[\\d.]+ +read\\\\x0akey.*WRITES/S +KEY.*a0 +[\\d.]+ +written\\\\x20key");
      String[] frame = {""};
      Polling.waitUntil(
          () -> {
            client.getBatch(Collections.nCopies(1000, "read\nkey"), OPTIONS);
            Stream.generate(() -> client.setAsync("written key", "v", OPTIONS))
                .limit(200)
                .toList()
                .forEach(CompletableFuture::join);
            frame[0] =
                cluster.runStatus("--watch", "--count=1", "--interval-s=0.1").assertSuccess();
            return tables.matcher(frame[0]).find();
          },
          TestCluster.TIMEOUT);
      assertThat(frame[0])
          .containsPattern(tables)
          .containsPattern("a0 +serving +\\d+ ")
          .containsOnlyOnce("STATE");
    }
  }

  @Test
  void adminFindsTheClientWithLargeRepliesAndSlowCommands() throws Exception {
    String key = "blob=\033[2J";
    try (CurrantClient writer = cluster.connectClient("c", "client");
        RedisClient redis = RedisClient.create()) {
      redis.setOptions(
          ClientOptions.builder()
              .sslOptions(
                  SslOptions.builder()
                      .trustManager(cluster.directory.resolve("ca.crt").toFile())
                      .build())
              .build());
      RedisCommands<String, String> reader = connectRedis(redis, "client");
      RedisCommands<String, String> admin = connectRedis(redis, "admin");
      writer.set(key, "v".repeat(900_000), OPTIONS);
      reader.clientSetname("report\njob");
      assertThat(reader.get(key)).hasSize(900_000);
      assertThat(admin.clientList().lines().filter(line -> line.contains(" name=report\\x0ajob ")))
          .singleElement()
          .asString()
          .containsPattern(" addr=127.0.0.1:\\d+ .* cmd=get .* tot-net-out=900\\d{3} ")
          .endsWith(" large-replies=1 large-reply-bytes=900011 large-reply-key=blob\\x3d\\x1b[2J");
      assertThatThrownBy(reader::clientList).hasMessageStartingWith("NOPERM");
      assertThatThrownBy(reader::slowlogGet).hasMessageStartingWith("NOPERM");

      assertThat(admin.slowlogReset()).isEqualTo("OK");
      LocalCluster local = cluster.processes.attachCluster();
      try {
        cluster.processes.runCommand("link", "a", "c", "--cut").assertSuccess();
        cluster.processes.runCommand("link", "b", "c", "--cut").assertSuccess();
        assertThatThrownBy(() -> reader.set(key, "secret"))
            .isInstanceOf(RedisCommandExecutionException.class);
      } finally {
        local.restoreLink("a", "c");
        local.restoreLink("b", "c");
      }
      assertThat(admin.slowlogGet())
          .map(Object::toString)
          .anyMatch(
              entry ->
                  entry.matches(
                      "\\[\\d+, \\d{10}, \\d{6,}, "
                          + Pattern.quote("[SET, blob=\\x1b[2J, (waited ")
                          + "\\d{5,} us for (replication|forwarding)"
                          + Pattern.quote(": blob=\\x1b[2J)], 127.0.0.1:")
                          + "\\d+, report\\\\x0ajob]"));
      assertThat(admin.slowlogLen()).isPositive();
    }
    waitUntilReadiness(METRICS_PORT + 2, 200);
  }

  private RedisCommands<String, String> connectRedis(RedisClient redis, String passwordName)
      throws IOException {
    RedisURI uri = RedisURI.create("rediss://" + cluster.processes.getAddress("c"));
    return redis
        .connect(
            RedisURI.builder(uri)
                .withPassword(cluster.readPassword(passwordName).toCharArray())
                .build())
        .sync();
  }

  @Test
  void isolatedNodeIsHealthyButNotReady() throws IOException {
    waitUntilReadiness(METRICS_PORT + 2, 200);
    try {
      cluster.processes.runCommand("link", "a", "c", "--cut").assertSuccess();
      cluster.processes.runCommand("link", "b", "c", "--cut").assertSuccess();
      waitUntilReadiness(METRICS_PORT + 2, 503);
      waitUntilReadiness(METRICS_PORT, 200);
      assertThat(TestPrometheus.sendGet(METRICS_PORT + 2, "/health").statusCode()).isEqualTo(200);
      assertThat(cluster.processes.runCommand("status", "--check").exitCode()).isEqualTo(1);
    } finally {
      cluster.processes.runCommand("link", "a", "c", "--restore").assertSuccess();
      cluster.processes.runCommand("link", "b", "c", "--restore").assertSuccess();
    }
    waitUntilReadiness(METRICS_PORT + 2, 200);
  }

  private static void waitUntilReadiness(int port, int statusCode) throws IOException {
    waitUntil(() -> TestPrometheus.sendGet(port, "/ready").statusCode() == statusCode);
  }
}
