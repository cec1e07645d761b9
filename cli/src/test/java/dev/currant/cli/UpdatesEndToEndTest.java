package dev.currant.cli;

import static dev.currant.cli.ExternalProgram.createBuilder;
import static dev.currant.cli.ExternalProgram.requireProgram;
import static dev.currant.cli.ExternalProgram.runProgram;
import static dev.currant.client.Expiry.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException.ConflictException;
import dev.currant.client.CurrantException.WrongTypeException;
import dev.currant.client.Expiry;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Update;
import dev.currant.client.UpdateResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's updates, and the examples that use updates, against real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UpdatesEndToEndTest {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));
  private static final Path CATALOG =
      Path.of("../examples/java-client/src/main/java/example/Catalog.java");
  private static final byte[] FIRST = {1};
  private static final byte[] SECOND = {2};

  @AutoClose private TestCluster cluster;
  private CurrantClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster("--rtt-ms", "12", "--set", "warm_up=false").assertSuccess();
    client = cluster.connectClient("a");
    // The first update compiles each node's code, which may take longer than a default deadline.
    applyUpdate("warm-up", Update.incrementValue(1));
  }

  @AfterAll
  void closeClient() {
    client.close();
  }

  @Test
  void conditionsReportWhetherTheyHeld() {
    assertThat(applyUpdate("lock", Update.setIfPresent(FIRST, NEVER))).isFalse();
    assertThat(applyUpdate("lock", Update.setIfAbsent(FIRST, NEVER))).isTrue();
    assertThat(applyUpdate("lock", Update.setIfEqual(FIRST, SECOND, NEVER))).isTrue();
    assertThat(applyUpdate("lock", Update.deleteIfEqual(FIRST))).isFalse();
    assertThat(applyUpdate("lock", Update.getAndSet(FIRST, NEVER))).isEqualTo(SECOND);
    assertThatThrownBy(() -> applyUpdate("lock", Update.deleteIfVersion(8)))
        .isInstanceOf(ConflictException.class);
    assertThat(applyUpdate("lock", Update.getAndDelete())).isEqualTo(FIRST);
    assertThat(applyUpdate("lock", Update.getAndDelete())).isNull();
  }

  @Test
  void expiryIsSetKeptAndRemoved() {
    Instant end = Instant.ofEpochMilli(Long.MAX_VALUE);
    Expiry hour = Expiry.createRelative(Duration.ofHours(1));
    client.set("offer", "text", Expiry.createAbsolute(end));
    applyUpdate("offer", Update.setKeepingExpiry(FIRST));

    assertThat(applyUpdate("offer", Update.setExpiry(hour, Update.ExpiryCondition.IF_LATER)))
        .isFalse();
    assertThat(client.getExpiry("offer")).contains(end);
    assertThat(applyUpdate("offer", Update.getAndSetExpiry(hour))).isEqualTo(FIRST);
    assertThat(client.getExpiry("offer").orElseThrow())
        .isBetween(Instant.now(), Instant.now().plusSeconds(3700));
    assertThat(applyUpdate("offer", Update.setExpiry(NEVER))).isTrue();
    assertThat(client.getExpiry("offer")).isEmpty();
  }

  @Test
  void hashIsReadOnlyAsFields() {
    applyUpdate("hash", Update.setBinaryFields(Map.of("first", FIRST, "größe", SECOND)));
    assertThat(applyUpdate("hash", Update.setFieldIfAbsent("größe", FIRST))).isFalse();
    assertThat(applyUpdate("hash", Update.deleteFields(List.of("first", "missing")))).isOne();
    assertThat(applyUpdate("hash", Update.incrementField("count", Long.MIN_VALUE)))
        .isEqualTo(Long.MIN_VALUE);

    ReadResult read = client.get("hash", OPTIONS);
    assertThat(read.getFields()).isEqualTo(Map.of("größe", "\2", "count", "-9223372036854775808"));
    assertThatThrownBy(read::getValue).isInstanceOf(WrongTypeException.class);
  }

  @Test
  void overlappingWritesAndUpdatesOfASessionApplyInCallOrder() {
    byte[] key = "ordered".getBytes(UTF_8);
    List<CompletableFuture<UpdateResult<Long>>> sums = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      sums.add(client.updateAsync(key, Update.incrementValue(1), OPTIONS));
      var _ = client.setAsync("ordered", Integer.toString(10 * (index + 1)), OPTIONS);
    }

    for (int index = 0; index < sums.size(); index++) {
      assertThat(sums.get(index).join().value()).isEqualTo(10L * index + 1);
    }
  }

  @Test
  void guideQuotesAServiceThatRuns() throws Exception {
    String source = Files.readString(CATALOG);
    assertThat(findInGuide("(?s)```java\n(.*?)```"))
        .isNotEmpty()
        .allSatisfy(block -> assertThat(source).containsIgnoringWhitespaces(block.group(1)));

    String classPath = System.getProperty("java.class.path");
    assertThat(
            runProgram(
                createBuilder(
                    ExternalProgram.JAVA, "-cp", classPath, CATALOG, cluster.getAddress("a"))))
        .endsWith(
            """
            purchases: [SOLD, SOLD_OUT]
            in the sale: [9.99 (1 left), not found]
            after it: [19.99 (1 left)]
            feed: [true, false]
            tags: new\
            """);
  }

  @Test
  void guideShowsTheRepliesOfItsCommands() throws Exception {
    requireProgram("redis-cli");
    List<MatchResult> examples = findInGuide("(?m)^> (.*)\n(.*)");
    assertThat(examples).isNotEmpty();
    for (MatchResult example : examples) {
      List<Object> command = new ArrayList<>(List.of("redis-cli", "-p", cluster.getPort("a")));
      command.addAll(List.of(example.group(1).split(" ", -1)));
      assertThat(runProgram(createBuilder(command.toArray())).lines().findFirst().orElseThrow())
          .matches(
              example.group(2).equals("...") ? "[0-9a-f]{16}" : Pattern.quote(example.group(2)));
    }
  }

  @Test
  void springBootExampleCachesEvictsAndSellsItsStock() throws Exception {
    requireProgram("mvn");
    ProcessBuilder maven =
        createBuilder(
            "mvn",
            "-q",
            "-B",
            "-f",
            "../examples/spring-boot",
            "spring-boot:run",
            "-Dspring-boot.run.arguments=--spring.data.redis.port=" + cluster.getPort("a"));

    assertThat(runProgram(maven))
        .contains(
            "cached: lamp costs 19.99 (render 1)",
            "evicted: lamp costs 14.99 (render 2)",
            "12 buyers got 5 units")
        .containsPattern("expires in (600|5\\d\\d) s");
  }

  private <T> T applyUpdate(String key, Update<T> update) {
    return client.update(key, update, OPTIONS).value();
  }

  private static List<MatchResult> findInGuide(String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(Path.of("../docs/catalog-guide.md")))
        .results()
        .toList();
  }
}
