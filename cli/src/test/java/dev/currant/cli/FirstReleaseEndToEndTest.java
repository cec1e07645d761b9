package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens files that commit 72d2396 wrote; {@code create-fixture.sh} says how. */
@Timeout(400)
class FirstReleaseEndToEndTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/first-release/files.zip");
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(30));
  private static final List<String> EXPECTED_ROWS =
      IntStream.range(0, 500)
          .filter(index -> index < 20 || index >= 40)
          .mapToObj(index -> "key" + index + (index < 20 ? ",new" : ",old") + index + ",")
          .toList();

  @TempDir private Path directory;

  @BeforeEach
  void extractArchive() throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE);
        Stream<Path> paths = Files.walk(archive.getPath("/"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path target = Path.of(directory.toString(), file.toString());
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  @Test
  void dataDirectoriesAndTokenWorkBeforeAndAfterReshard() throws IOException {
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("cluster"))) {
      cluster
          .startCluster(
              "--set=warm_up=false", "--set=cache_size_mb=64", "--set=purge_tombstones=false")
          .assertSuccess();
      checkRows(cluster);
      checkToken(cluster);

      cluster.runCommand("reshard", "--shards=1").assertSuccess();
      checkRows(cluster);
      checkToken(cluster);
    }
  }

  @Test
  void tombstonesArePurged() throws IOException {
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
  void backupRestores() throws IOException {
    try (TestCluster cluster = TestCluster.createWithReshardPorts(directory.resolve("new"))) {
      cluster
          .startCluster("--regions=1", "--set=warm_up=false", "--set=cache_size_mb=64")
          .assertSuccess();

      CommandResult.runCommand(
              "restore", directory.resolve("backup"), "--address", cluster.getAddress("a"))
          .assertSuccess();

      checkRows(cluster);
    }
  }

  private void checkRows(TestCluster cluster) throws IOException {
    Path file = directory.resolve("rows.csv");
    CommandResult.runCommand("export", file, "--address", cluster.getAddress("a")).assertSuccess();
    assertThat(Files.readAllLines(file).stream().skip(1))
        .containsExactlyInAnyOrderElementsOf(EXPECTED_ROWS);
    Files.delete(file);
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
