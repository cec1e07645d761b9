package dev.currant.cli;

import static dev.currant.cli.ExternalProgram.createBuilder;
import static dev.currant.cli.ExternalProgram.requireProgram;
import static dev.currant.cli.ExternalProgram.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.protocol.CommandArgs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Response;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** Unmodified Redis clients, with default settings, against two shards of real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StockClientsEndToEndTest {
  private static final String HOST = "127.0.0.1";
  private static final Path EXAMPLES = Path.of("../examples/stock-clients").toAbsolutePath();
  private static final Path CHECKS = Path.of("src/test/resources/stock-clients").toAbsolutePath();
  private static final String EXAMPLE_OUTPUT =
      "(?s).*19\\.99 at confidence (1|0\\.9999\\d*) by (watermark|estimate|quorum)";

  @AutoClose private TestCluster cluster;
  private Path npmDirectory;
  private int port;
  private int farPort;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    npmDirectory = directory.resolve("npm");
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster("--shards", "2", "--rtt-ms", "12", "--set", "warm_up=false")
        .assertSuccess();
    port = cluster.getPort("a");
    farPort = cluster.getPort("b");
    // The first requests compile each node's code, which may take longer than a deadline.
    for (String region : List.of("a", "b")) {
      for (String key : createKeys("warm-up").subList(0, 4)) {
        cluster.requireReply(region, "SET " + key + " 1");
        cluster.requireReply(region, "GET " + key);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-2", "-3", "-c"})
  void redisCliReadsAndWrites(String option) throws IOException, InterruptedException {
    requireProgram("redis-cli");
    for (String key : createKeys("redis-cli" + option).subList(0, 4)) {
      assertThat(runProgram(createBuilder("redis-cli", option, "-p", port, "SET", key, key)))
          .isEqualTo("OK");
      assertThat(runProgram(createBuilder("redis-cli", option, "-p", port, "CGET", key, "QUORUM")))
          .matches(key + "\n[0-9a-f]{16}\n1\nquorum\n\\S+");
    }
  }

  /** It exits with an error at the first error reply. */
  @ParameterizedTest
  @ValueSource(strings = {"standalone", "cluster"})
  void valkeyBenchmarkCompletes(String mode) throws IOException, InterruptedException {
    requireProgram("valkey-benchmark");
    ProcessBuilder benchmark =
        createBuilder(
            "valkey-benchmark",
            "-p",
            port,
            "-t",
            "ping,set,get,mset",
            "-n",
            200,
            "-c",
            8,
            "-P",
            4,
            "-r",
            1000,
            "--csv");
    if (mode.equals("cluster")) {
      benchmark.command(
          Stream.concat(benchmark.command().stream(), Stream.of("--cluster")).toList());
    }
    assertThat(runProgram(benchmark))
        .contains("\"PING_INLINE\",", "\"SET\",", "\"GET\",", "\"MSET (10 keys)\",")
        .doesNotContainIgnoringCase("error")
        .doesNotContain("WARNING");
  }

  @ParameterizedTest
  @ValueSource(strings = {"standalone", "cluster"})
  void jedisReadsAndWrites(String mode) {
    HostAndPort address = new HostAndPort(HOST, port);
    List<String> keys = createKeys("jedis:" + mode);
    try (UnifiedJedis jedis =
        mode.equals("cluster")
            ? redis.clients.jedis.RedisClusterClient.create(address)
            : redis.clients.jedis.RedisClient.create(address)) {
      List<Response<String>> replies = new ArrayList<>();
      try (AbstractPipeline pipeline = jedis.pipelined()) {
        keys.forEach(key -> replies.add(pipeline.set(key, key)));
      }
      assertThat(replies).extracting(Response::get).containsOnly("OK");
      assertThat(keys.stream().map(jedis::get)).isEqualTo(keys);
      String key = keys.getFirst();
      assertThat(jedis.mget(key, "{" + key + "}:missing")).containsExactly(key, null);
      assertThat(jedis.del(key)).isEqualTo(1);
      assertThat(jedis.exists(key)).isFalse();
      assertThat(jedis.incr(key)).isOne();
      assertThatThrownBy(() -> jedis.lpop(key)).isInstanceOf(JedisDataException.class);
    }
  }

  @Test
  void lettuceReadsAndWritesStandalone() {
    try (RedisClient client = RedisClient.create("redis://" + HOST + ":" + port)) {
      checkLettuce(client.connect().sync(), createKeys("lettuce:standalone"));
    }
  }

  @Test
  void lettuceReadsAndWritesInClusterMode() {
    try (RedisClusterClient client = RedisClusterClient.create("redis://" + HOST + ":" + port)) {
      checkLettuce(client.connect().sync(), createKeys("lettuce:cluster"));
      assertThat(client.getPartitions()).hasSize(2);
    }
  }

  @Test
  void lettuceScansAndCountsEachKeyOnceInClusterMode() {
    RedisURI uri = RedisURI.Builder.redis(HOST, port).withClientName("indexer@shard").build();
    try (RedisClusterClient client = RedisClusterClient.create(uri);
        RedisClient standalone = RedisClient.create("redis://" + HOST + ":" + port)) {
      RedisClusterCommands<String, String> commands = client.connect().sync();
      List<String> keys = createKeys("scanned");
      keys.forEach(key -> commands.set(key, key));
      commands.del(keys.getFirst());
      List<String> allKeys = ScanIterator.scan(standalone.connect().sync()).stream().toList();
      assertThat(allKeys).containsAll(keys.subList(1, keys.size())).doesNotContain(keys.getFirst());
      assertThat(ScanIterator.scan(commands).stream()).containsExactlyInAnyOrderElementsOf(allKeys);
      assertThat(commands.dbsize()).isEqualTo(allKeys.size());
    }
  }

  @Test
  void redisCliFindsTheLargestValue() throws IOException, InterruptedException {
    requireProgram("redis-cli");
    cluster.requireReply("a", "SET largest " + "v".repeat(50_000));
    assertThat(runProgram(createBuilder("redis-cli", "-p", port, "--bigkeys")))
        .containsPattern("Biggest string found \\W+largest\\W+ has 50000 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"standalone", "cluster"})
  void ioredisReadsAndWrites(String mode) throws IOException, InterruptedException {
    assertThat(runNode(CHECKS.resolve("check-ioredis.js"), mode, port))
        .isEqualTo(mode.equals("cluster") ? "2 nodes" : "1 nodes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"standalone", "cluster"})
  void redisPyReadsAndWrites(String mode) throws IOException, InterruptedException {
    assertThat(runPython(CHECKS.resolve("check-redis-py.py"), mode, port))
        .isEqualTo(mode.equals("cluster") ? "2 nodes" : "1 nodes");
  }

  @Test
  void javaExampleReadsItsWrite() throws IOException, InterruptedException {
    Path java = ExternalProgram.JAVA;
    String classPath = System.getProperty("java.class.path");
    Path source = EXAMPLES.resolve("CgetExample.java");
    assertThat(runProgram(createBuilder(java, "-cp", classPath, source, port, farPort)))
        .matches(EXAMPLE_OUTPUT);
  }

  @Test
  void javaScriptExampleReadsItsWrite() throws IOException, InterruptedException {
    assertThat(runNode(EXAMPLES.resolve("cget.js"), port, farPort)).matches(EXAMPLE_OUTPUT);
  }

  @Test
  void pythonExampleReadsItsWrite() throws IOException, InterruptedException {
    assertThat(runPython(EXAMPLES.resolve("cget.py"), port, farPort)).matches(EXAMPLE_OUTPUT);
  }

  @Test
  void clusterExamplesWrite() throws IOException, InterruptedException {
    assertThat(runPython(EXAMPLES.resolve("cluster.py"), port, farPort)).contains("saved as");
    assertThat(runNode(EXAMPLES.resolve("cluster.js"), port, farPort)).contains("saved as");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cget.py", "cluster.py", "cget.js", "cluster.js", "jedis", "lettuce"})
  void documentedSettingsNeverResendAWrite(String client) throws IOException, InterruptedException {
    Object python = ExternalProgram.requireRedisPy();
    Path counter = CHECKS.resolve("count-sent-writes.py");
    ProcessBuilder builder;
    if (client.endsWith(".py")) {
      builder = createBuilder(python, counter, port, python, EXAMPLES.resolve(client));
    } else if (client.endsWith(".js")) {
      builder = addNodePath(createBuilder(python, counter, port, "node", EXAMPLES.resolve(client)));
    } else {
      builder =
          createBuilder(
              python,
              counter,
              port,
              ExternalProgram.JAVA,
              "-cp",
              System.getProperty("java.class.path"),
              CHECKS.resolve("SendWrite.java"),
              client);
    }
    assertThat(runProgram(builder)).isEqualTo("1");
  }

  private static void checkLettuce(
      RedisClusterCommands<String, String> commands, List<String> keys) {
    keys.forEach(key -> assertThat(commands.set(key, key)).isEqualTo("OK"));
    assertThat(commands.mget(keys.toArray(String[]::new)))
        .extracting(KeyValue::getValue)
        .isEqualTo(keys);
    String key = keys.getFirst();
    List<Object> item =
        commands.dispatch(
            () -> "CGET".getBytes(UTF_8),
            new ArrayOutput<>(StringCodec.UTF8),
            new CommandArgs<>(StringCodec.UTF8).addKey(key));
    assertThat(item).hasSize(5).startsWith(key);
    assertThat(commands.del(key)).isEqualTo(1);
    assertThat(commands.get(key)).isNull();
    assertThat(commands.incr(key)).isOne();
    assertThatThrownBy(() -> commands.lpop(key)).isInstanceOf(RedisCommandExecutionException.class);
  }

  private String runNode(Path script, Object firstArgument, Object secondArgument)
      throws IOException, InterruptedException {
    return runProgram(addNodePath(createBuilder("node", script, firstArgument, secondArgument)));
  }

  private ProcessBuilder addNodePath(ProcessBuilder node) throws IOException, InterruptedException {
    requireProgram("npm");
    if (!Files.exists(npmDirectory)) {
      Files.copy(
          EXAMPLES.resolve("package.json"),
          Files.createDirectory(npmDirectory).resolve("package.json"));
      runProgram(
          createBuilder("npm", "install", "--ignore-scripts", "--no-audit", "--prefer-offline")
              .directory(npmDirectory.toFile()));
    }
    node.environment().put("NODE_PATH", npmDirectory.resolve("node_modules").toString());
    return node;
  }

  private static String runPython(Path script, Object firstArgument, Object secondArgument)
      throws IOException, InterruptedException {
    return runProgram(
        createBuilder(ExternalProgram.requireRedisPy(), script, firstArgument, secondArgument));
  }

  private static List<String> createKeys(String prefix) {
    return IntStream.range(0, 20).mapToObj(index -> prefix + ":" + index).toList();
  }
}
