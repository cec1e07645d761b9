package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.BulkWriter;
import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/** Backfill, comparison, bulk deletion and incremental exports on two shards of node processes. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MigrationEndToEndTest {
  private static final int ROW_COUNT = 3000;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(30));

  private Path directory;
  private TestCluster cluster;
  private CurrantClient client;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--shards=2", "--rtt-ms=12", "--set=warm_up=false").assertSuccess();
    client = cluster.connectClient("b");
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      client.close();
    }
  }

  @Test
  void backfillLosesToEveryLiveWriteAndSurvivesAWipe() throws Exception {
    List<String> keys = createKeys("item:");
    Path file = writeCatalog("catalog.csv", keys);
    Map<String, String> expected = new HashMap<>();
    keys.forEach(key -> expected.put(key, "old"));
    writeLiveRows(keys.subList(0, 100), expected);
    CompletableFuture<CommandResult> backfill =
        CompletableFuture.supplyAsync(
            () -> runCommand("import", file, "--backfill", "--rate=1000"));
    for (int index = 100; index < ROW_COUNT - 100; index += 200) {
      // The rows after this one are in flight or about to be sent.
      String key = keys.get(index);
      waitUntil(() -> client.get(key, OPTIONS).getValue() != null);
      writeLiveRows(keys.subList(index, index + 100), expected);
    }
    backfill.get().assertSuccess();

    LocalCluster nodes = cluster.attachCluster();
    nodes.killNode("b0");
    nodes.wipeNode("b0");
    nodes.startNode("b0");
    nodes.waitUntilServing(List.of("a0", "b0"), TestCluster.TIMEOUT);
    assertThat(readKeys(keys).stream().map(ReadResult::getValueAsString).toList())
        .isEqualTo(keys.stream().map(expected::get).toList());
    assertThat(cluster.sendRequest("b", "b0", "DIGEST"))
        .isEqualTo(cluster.sendRequest("a", "a0", "DIGEST"));

    Files.writeString(file, Files.readString(file) + "absent,1\n");
    CommandResult comparison = runCommand("import", file, "--compare-only");
    assertThat(comparison.exitCode()).isEqualTo(1);
    assertThat(comparison.output())
        .contains(
            "'item:0' got another value",
            "'item:1' was deleted",
            "'absent' is missing",
            "1501 of 3001 rows differ");
  }

  @Test
  void forwardedBackfillReplacesOnlyEarlierBackfills() throws IOException {
    // Each shard stores one of the keys.
    for (String key : List.of("{a}forwarded", "{b}forwarded")) {
      cluster.requireReply("a", "CSET " + key + " first BACKFILL");
      long firstVersion = client.get(key, OPTIONS).getVersion();
      cluster.requireReply("a", "CSET " + key + " second BACKFILL");
      assertThat(client.get(key, OPTIONS).getVersion()).isGreaterThan(firstVersion);
      long deleteVersion = client.delete(key, OPTIONS).version();
      String cursor = client.fetchChangeCursor(OPTIONS);
      cluster.requireReply("a", "CSET " + key + " third BACKFILL");
      assertThat(client.get(key, OPTIONS).getValue()).isNull();
      assertThat(readChangedKeys(cursor))
          .singleElement()
          .returns(null, Change::value)
          .returns(deleteVersion, Change::version);
    }
    assertThat(cluster.sendRequest("a", "a0", "CDEL key BACKFILL"))
        .startsWith("-ERR a delete cannot");
  }

  @Test
  void conditionalWriteReplacesNoVersionAboveItsMaximum() throws Exception {
    // Each shard stores one of the keys, so one of the commands is forwarded.
    for (String key : List.of("{a}conditional", "{b}conditional")) {
      long version = client.set(key, "live", OPTIONS).version();
      String command = "CSET %s conditional DEADLINE 20000 MAXVERSION %d";
      List<String> errors = new ArrayList<>();
      try (BulkWriter writer =
          client.createBulkWriter((_, _, _, error) -> errors.add(error.getMessage()))) {
        writer.setMaxReplacedVersion(version - 1);
        writer.deleteRow(SafeEncoder.encode(key));
      }
      assertThat(cluster.sendRequest("a", "a0", command.formatted(key, version - 1)))
          .startsWith("-");
      assertThat(client.get(key, OPTIONS).getValueAsString()).isEqualTo("live");
      assertThat(errors).singleElement().asString().contains("above MAXVERSION");

      cluster.requireReply("a", command.formatted(key, version));
      assertThat(client.get(key, OPTIONS).getValueAsString()).isEqualTo("conditional");
    }
  }

  @Test
  void deletesListedKeysAndExportsTheChanges() throws IOException {
    List<String> keys = createKeys("offer:");
    Path catalog = writeCatalog("offers.csv", keys);
    runCommand("import", catalog).assertSuccess();
    assertThat(runCommand("import", catalog, "--compare-only").assertSuccess())
        .contains("0 of 3000");
    Path cursorFile = directory.resolve("cursor");
    runCommand("export", directory.resolve("all.csv"), "--cursor-file", cursorFile).assertSuccess();
    String cursor = Files.readString(cursorFile);

    List<String> deletedKeys = keys.subList(1000, ROW_COUNT);
    assertThat(
            runCommand("delete", Files.write(directory.resolve("keys.txt"), deletedKeys))
                .assertSuccess())
        .contains("deleted 2000 rows");
    assertThat(readKeys(deletedKeys)).allMatch(result -> result.getValue() == null);
    assertThat(readKeys(keys.subList(0, 1000))).allMatch(result -> result.getValue() != null);
    String version = "%016x".formatted(client.set("offer:0", "=new", OPTIONS).version());
    String deleteVersion = "%016x".formatted(client.get("offer:1000", OPTIONS).getVersion());

    Path csv = directory.resolve("changes.csv");
    assertThat(runCommand("export", csv, "--since", cursor).assertSuccess())
        .contains("2001 changes", "next cursor: ");
    assertThat(Files.readAllLines(csv))
        .contains(
            "offer:0,base64:PW5ldw==,base64," + version + ",false",
            "offer:1000,,," + deleteVersion + ",true");
    runCommand("import", csv).assertFailure("mixes writes with deletes");
    Path jsonl = directory.resolve("changes.jsonl");
    runCommand("export", jsonl, "--since", cursor, "--cursor-file", cursorFile).assertSuccess();
    assertThat(Files.readAllLines(jsonl))
        .hasSize(2001)
        .contains(
            "{\"key\":\"offer:1000\",\"value\":null,\"version\":\""
                + deleteVersion
                + "\",\"deleted\":true}");
    runCommand("export", jsonl, "--since", Files.readString(cursorFile)).assertSuccess();
    assertThat(jsonl).isEmptyFile();
    runCommand("export", jsonl, "--since", cursor.substring(1))
        .assertFailure("the cursor is malformed");
    assertThat(readForwardedChanges(cursor))
        .hasSize(2001)
        .containsEntry("offer:0", "=new")
        .containsEntry("offer:1000", null);
  }

  @Test
  void importsUnquotedTsvBackslashEscapesAndJsonArrays() throws IOException {
    Map<String, String> textByName =
        Map.of(
            "plain.tsv", "key\tvalue\nplain.tsv\t\"Pro\" 27\" screen\n",
            "escaped.csv", "key,value\nescaped.csv,\"\\\"Pro\\\" 27\\\" screen\"\n",
            "array.json",
                "[\n{\"key\": \"array.json\", \"value\": \"\\\"Pro\\\" 27\\\" screen\"}\n]");
    for (Map.Entry<String, String> file : textByName.entrySet()) {
      runCommand("import", Files.writeString(directory.resolve(file.getKey()), file.getValue()))
          .assertSuccess();
      assertThat(client.get(file.getKey(), OPTIONS).getValueAsString())
          .as(file.getKey())
          .isEqualTo("\"Pro\" 27\" screen");
    }
  }

  /** Sends every page to one node, with a stock client. */
  private Map<String, String> readForwardedChanges(String firstCursor) throws IOException {
    Map<String, String> changes = new HashMap<>();
    try (Jedis jedis =
        new Jedis(
            HostAndPort.from(cluster.getAddress("a")),
            DefaultJedisClientConfig.builder().timeoutMillis(60_000).build())) {
      List<?> page = List.of(firstCursor, 0L);
      while (page.get(1).equals(0L)) {
        page =
            (List<?>)
                SafeEncoder.encodeObject(
                    jedis.sendCommand(
                        () -> "CHANGES".getBytes(UTF_8),
                        (String) page.get(0),
                        "COUNT",
                        "300",
                        "DEADLINE",
                        "30000"));
        for (Object item : (List<?>) page.get(2)) {
          changes.put((String) ((List<?>) item).get(0), (String) ((List<?>) item).get(1));
        }
      }
    }
    return changes;
  }

  private List<Change> readChangedKeys(String cursor) {
    List<Change> changes = new ArrayList<>();
    ChangePage page = new ChangePage(List.of(), cursor, false);
    while (!page.caughtUp()) {
      page = client.readChanges(page.nextCursor(), 100, OPTIONS);
      changes.addAll(page.changes());
    }
    return changes;
  }

  private void writeLiveRows(List<String> keys, Map<String, String> expected) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      expected.put(key, index % 2 == 0 ? "live" : null);
      writes.add(
          index % 2 == 0
              ? client.setAsync(key, "live", OPTIONS)
              : client.deleteAsync(key, OPTIONS));
    }
    writes.forEach(CompletableFuture::join);
  }

  private List<ReadResult> readKeys(List<String> keys) {
    return keys.stream().map(key -> client.getAsync(key, OPTIONS)).toList().stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static List<String> createKeys(String prefix) {
    return IntStream.range(0, ROW_COUNT).mapToObj(index -> prefix + index).toList();
  }

  private Path writeCatalog(String name, List<String> keys) throws IOException {
    return Files.write(
        directory.resolve(name),
        Stream.concat(Stream.of("key,value"), keys.stream().map(key -> key + ",old")).toList());
  }

  private CommandResult runCommand(String command, Object... arguments) {
    List<Object> words =
        new ArrayList<>(List.of(command, "--address=127.0.0.1:" + cluster.getBasePort()));
    words.addAll(List.of(arguments));
    if (!command.equals("export")) {
      words.add("--checkpoint-dir=" + directory);
    }
    return CommandResult.runCommand(words.toArray());
  }
}
