package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.Session;
import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens files that earlier releases wrote; {@code create-fixture.sh} says how. */
@Timeout(400)
class EarlierReleaseEndToEndTest {
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/earlier-releases");
  private static final String FIRST_RELEASE_WITH_ATTRIBUTES = "94ced6fb";
  private static final List<String> ATTRIBUTE_KEY_PREFIXES = List.of("table:", "log:");
  private static final long DEADLINE_MILLIS = 4_102_444_800_000L;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(30));
  private static final List<String> EXPECTED_ROWS =
      IntStream.range(0, 500)
          .filter(index -> index < 20 || index >= 40)
          .mapToObj(index -> "key" + index + (index < 20 ? ",new" : ",old") + index + ",")
          .toList();

  @TempDir private Path directory;

  private void extractArchive(String commit) throws IOException {
    try (FileSystem archive =
            FileSystems.newFileSystem(ARCHIVE_DIRECTORY.resolve(commit + ".zip"));
        Stream<Path> paths = Files.walk(archive.getPath("/"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path target = Path.of(directory.toString(), file.toString());
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"72d2396", "9bc03b84", "e6180f52", "e624171c"})
  void dataTokenAndCursorsWorkWithoutInit(String commit) throws IOException {
    extractArchive(commit);
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("cluster"))) {
      startExistingCluster(cluster);
      checkRows(cluster);
      checkToken(cluster);
      checkScanCursor(cluster);
      if (!commit.equals("72d2396")) {
        checkChangeCursor(cluster);
      }
      assertThat(cluster.attachCluster().getStatus())
          .allMatch(status -> status.info().get("feature_level").equals("1"))
          // From 0.2.0 on, a shard draws its identity.
          .allMatch(
              status ->
                  status.info().get("generation").startsWith("0000000000000001-")
                      != commit.equals("e624171c"));
      Path topologyFile = directory.resolve("cluster/topology.json");
      CommandResult.runCommand(
              "cluster",
              "add-reading-region",
              "x",
              "--hosts=127.0.0.1,127.0.0.1",
              "--topology",
              topologyFile)
          .assertFailure("needs feature level 2");
      assertThat(topologyFile).content().doesNotContain("reading_regions");
      assertThat(cluster.runCommand("finalize-upgrade").assertSuccess()).contains("now use");

      cluster.runCommand("reshard", "--shards=1").assertSuccess();
      checkRows(cluster);
      checkToken(cluster);
    }
  }

  @Test
  void tombstonesArePurged() throws IOException {
    extractArchive("72d2396");
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("cluster"))) {
      cluster
          .startCluster(
              "--set=warm_up=false", "--set=cache_size_mb=64", "--set=tombstone_retention_s=1")
          .assertSuccess();
      Polling.Condition hasPurged =
          () ->
              cluster.attachCluster().getStatus().stream()
                      .filter(status -> status.nodeId().startsWith("a"))
                      .mapToLong(
                          status ->
                              Long.parseLong(status.info().getOrDefault("purged_tombstones", "0")))
                      .sum()
                  == 20;
      assertThat(Polling.waitUntil(hasPurged, TestCluster.TIMEOUT)).isTrue();
      checkRows(cluster);
    }
  }

  @Test
  void rowsWithAttributesSurviveFinalizationAndAMove() throws IOException {
    extractArchive(FIRST_RELEASE_WITH_ATTRIBUTES);
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("cluster"))) {
      startExistingCluster(cluster);
      checkRows(cluster);
      checkAttributeRows(cluster);
      checkToken(cluster);
      checkScanCursor(cluster);
      checkChangeCursor(cluster);
      assertThat(cluster.attachCluster().getStatus())
          .allMatch(status -> status.info().get("feature_level").equals("2"));

      assertThat(cluster.runCommand("finalize-upgrade").assertSuccess()).contains("now use");
      cluster.runCommand("reshard", "--shards=1").assertSuccess();
      checkRows(cluster);
      checkAttributeRows(cluster);
      checkToken(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"72d2396", "9bc03b84", "e6180f52", "e624171c", FIRST_RELEASE_WITH_ATTRIBUTES})
  void backupRestores(String commit) throws IOException {
    extractArchive(commit);
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("new"))) {
      cluster
          .startCluster("--regions=1", "--set=warm_up=false", "--set=cache_size_mb=64")
          .assertSuccess();

      CommandResult.runCommand(
              "restore", directory.resolve("backup"), "--address", cluster.getAddress("a"))
          .assertSuccess();

      checkRows(cluster);
      if (commit.equals(FIRST_RELEASE_WITH_ATTRIBUTES)) {
        checkAttributeRows(cluster);
      }
    }
  }

  /** The markers of an earlier run of an archive would show its disks to be old copies. */
  private void startExistingCluster(TestCluster cluster) {
    cluster
        .startCluster(
            "--set=warm_up=false",
            "--set=cache_size_mb=64",
            "--set=marker_directory=" + directory.resolve("markers"),
            "--set=purge_tombstones=false",
            "--set=tombstone_retention_s=31536000")
        .assertSuccess();
  }

  private static void checkAttributeRows(TestCluster cluster) throws IOException {
    for (String prefix : ATTRIBUTE_KEY_PREFIXES) {
      assertThat(cluster.requireReply("a", "HGET " + prefix + "hash price")).isEqualTo("1999");
      assertThat(cluster.requireReply("a", "HGET " + prefix + "hash stock")).isEqualTo("2");
      assertThat(cluster.requireReply("a", "GET " + prefix + "expired")).isEqualTo("$-1");
      assertThat(cluster.requireReply("a", "GET " + prefix + "sequence")).isEqualTo("value");
      long ttlMillis =
          Long.parseLong(cluster.requireReply("a", "PTTL " + prefix + "deadline").substring(1));
      assertThat(System.currentTimeMillis() + ttlMillis)
          .isCloseTo(DEADLINE_MILLIS, within(60_000L));
      for (String key : List.of(prefix + "sequence", prefix + "deleted")) {
        assertThat(cluster.sendRequest("a", "a0", "CSET " + key + " x SEQUENCE 7 DEADLINE 30000"))
            .startsWith("-CONFLICT");
      }
    }
  }

  private static boolean isPlainRow(String row) {
    return ATTRIBUTE_KEY_PREFIXES.stream().noneMatch(row::startsWith);
  }

  private void checkRows(TestCluster cluster) throws IOException {
    Path file = directory.resolve("rows.csv");
    CommandResult.runCommand("export", file, "--address", cluster.getAddress("a")).assertSuccess();
    assertThat(Files.readAllLines(file).stream().skip(1))
        .filteredOn(EarlierReleaseEndToEndTest::isPlainRow)
        .containsExactlyInAnyOrderElementsOf(EXPECTED_ROWS);
    Files.delete(file);
  }

  /** The file has the cursor, and then the keys of the scan's first page. */
  private void checkScanCursor(TestCluster cluster) throws IOException {
    List<String> keys = new ArrayList<>(Files.readAllLines(directory.resolve("scan-cursor")));
    long cursor = Long.parseLong(keys.removeFirst());
    assertThat(cursor).isNotZero();
    try (CurrantClient client = CurrantClient.connect(cluster.getAddress("a"))) {
      while (cursor != 0) {
        ScanPage page = client.scanAsync(cursor, 1000, OPTIONS).join();
        page.keys().forEach(key -> keys.add(new String(key, UTF_8)));
        cursor = page.nextCursor();
      }
    }
    assertThat(keys)
        .filteredOn(EarlierReleaseEndToEndTest::isPlainRow)
        .containsExactlyInAnyOrderElementsOf(
            EXPECTED_ROWS.stream().map(EarlierReleaseEndToEndTest::getKey).toList());
  }

  private void checkChangeCursor(TestCluster cluster) throws IOException {
    Path file = directory.resolve("changes.csv");
    String cursor = Files.readString(directory.resolve("change-cursor")).strip();
    CommandResult.runCommand(
            "export", file, "--since", cursor, "--address", cluster.getAddress("a"))
        .assertSuccess();
    assertThat(Files.readAllLines(file).stream().map(EarlierReleaseEndToEndTest::getKey))
        .containsAll(IntStream.range(0, 40).mapToObj(index -> "key" + index).toList());
  }

  private static String getKey(String csvRow) {
    return csvRow.substring(0, csvRow.indexOf(','));
  }

  private void checkToken(TestCluster cluster) throws IOException {
    try (CurrantClient client =
        CurrantClient.connect(
            ClientConfig.createBuilder().addSeed(cluster.getAddress("a")).build())) {
      Session session = client.createSession();
      session.importToken(Files.readString(directory.resolve("token")));
      assertThat(session.get("key0", OPTIONS).getValueAsString()).isEqualTo("new0");
      for (int index = 20; index < 40; index++) {
        assertThat(session.get("key" + index, OPTIONS).getVersion())
            .as("the version of a deleted key")
            .isGreaterThan(session.get("key499", OPTIONS).getVersion());
      }
    }
  }
}
