package dev.currant.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.BulkWriter;
import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.Expiry;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.Update;
import dev.currant.cluster.process.Polling;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.ReadPath;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.JobInput;
import dev.currant.transfer.PurgedKeyPolicy;
import dev.currant.transfer.TransferRuntime;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Types, deadlines and sequence numbers in scans, the changes feed, files and the near cache. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AttributesEndToEndTest {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(60));
  private static final long DEADLINE_MILLIS = 4_000_000_000_000L;
  private static final Expiry DISTANT_EXPIRY =
      Expiry.createAbsolute(Instant.ofEpochMilli(DEADLINE_MILLIS));
  private static final byte[] VALUE = {'v'};

  @AutoClose private TestCluster cluster;
  private CurrantClient client;
  private Path directory;
  private String changeCursor;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--rtt-ms", "12", "--set", "warm_up=false").assertSuccess();
    client = cluster.connectClient("a");
  }

  @AfterAll
  void closeClient() {
    client.close();
  }

  @BeforeEach
  void writeRows() {
    deleteRows();
    changeCursor = client.fetchChangeCursor(OPTIONS);
    client.set("plain", "v", OPTIONS);
    client.update("offer", Update.setWithSequence(3, VALUE, DISTANT_EXPIRY), OPTIONS);
    client.update(
        "hash",
        Update.setBinaryFields(Map.of("größe", VALUE, "binary", new byte[] {0, -1})),
        OPTIONS);
    client.update("hash", Update.setExpiry(DISTANT_EXPIRY), OPTIONS);
    client.update("deleted", Update.deleteWithSequence(7), OPTIONS);
  }

  @Test
  void scanAndChangesReportAttributes() {
    Map<String, String> rows = scanRows();
    assertThat(rows)
        .hasSize(4)
        .containsEntry("plain", " [118]")
        .containsEntry("offer", "deadline=4000000000000 sequence=3 [118]")
        .containsEntry("deleted", "deleted sequence=7 null");
    assertThat(rows.get("hash")).startsWith("hash deadline=4000000000000 [");

    Map<String, String> changes = new HashMap<>();
    ChangePage page;
    do {
      page = client.readChangesAsync(changeCursor, 100, OPTIONS).join();
      page.changes().forEach(change -> addRow(changes, change));
      changeCursor = page.nextCursor();
    } while (!page.caughtUp());
    assertThat(changes).containsAllEntriesOf(rows);
  }

  @Test
  void restoreKeepsAttributesAndLeavesOutExpiredKeys() throws IOException {
    Expiry soon = Expiry.createRelative(Duration.ofSeconds(2));
    client.update("ends", Update.setWithSequence(9, VALUE, soon), OPTIONS);
    client.set("ends too", "v", soon);
    Path file = directory.resolve("backup");
    CommandResult.runCommand("backup", file, "--address", cluster.getAddress("a")).assertSuccess();
    Polling.waitUntil(
        () -> client.get("ends too", OPTIONS).getValue() == null, TestCluster.TIMEOUT);
    Map<String, String> expected = scanRows();
    assertThat(expected)
        .containsEntry("ends", "deleted sequence=9 null")
        .doesNotContainKey("ends too");

    deleteRows();
    loadFile("restore", file);
    assertThat(scanRows()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows.csv", "rows.jsonl"})
  void importKeepsTheAttributesOfAnExport(String fileName) throws IOException {
    Map<String, String> expected = scanRows();
    expected.remove("deleted");
    Path file = directory.resolve(fileName);
    CommandResult.runCommand("export", file, "--address", cluster.getAddress("a")).assertSuccess();
    assertThat(Files.readString(file)).contains("größe", "base64:AP8=");

    deleteRows();
    loadFile("import", file);
    assertThat(scanRows()).isEqualTo(expected);
  }

  @Test
  void readReportsTheWriteVersionOfAnExpiredKey() throws IOException {
    long version = client.set("ends", "v", Expiry.createRelative(Duration.ofMillis(100))).version();
    RequestOptions options = OPTIONS.withWriteVersion(true);
    Polling.waitUntil(() -> client.get("ends", options).getValue() == null, TestCluster.TIMEOUT);

    ReadResult result = client.get("ends", options);
    assertThat(result.getWriteVersion()).isEqualTo(version).isLessThan(result.getVersion());
    assertThat(client.getExpiry("ends")).isEmpty();
    assertThat(client.get("hash", options).getFields()).hasSize(2);
  }

  @Test
  void nearCacheHoldsAHashWithADeadline() throws IOException {
    try (CurrantClient cached =
        CurrantClient.connect(
            ClientConfig.createBuilder()
                .addSeed(cluster.getAddress("a"))
                .setNearCacheBytes(1 << 20)
                .build())) {
      Polling.waitUntil(() -> cached.get("hash").getPath() == ReadPath.LEASE, TestCluster.TIMEOUT);
      assertThat(cached.getStatistics().nearCacheHitCount()).isPositive();
      assertThat(cached.get("hash").getFields()).containsEntry("größe", "v");
    }
  }

  /** Bug 1070. */
  @Test
  void resumedImportReplacesValuesThatExpiredSinceItsInterruption() throws Exception {
    List<String> keys = List.of("plain", "expired", "deleted live", "expired live");
    Expiry soon = Expiry.createRelative(Duration.ofSeconds(2));
    client.set("expired", "old", soon);
    client.set("deleted live", "old", soon);
    assertThatThrownBy(() -> importKeys(keys, /* interruptsSleep= */ true))
        .isInstanceOf(InterruptedException.class);
    client.delete("deleted live", OPTIONS);
    client.set("expired live", "live", soon);
    Polling.waitUntil(
        () -> client.get("expired live", OPTIONS).getValue() == null, TestCluster.TIMEOUT);

    Importer.Summary summary = importKeys(keys, /* interruptsSleep= */ false);

    assertThat(scanRows())
        .containsEntry("expired", " [118]")
        .doesNotContainKeys("deleted live", "expired live");
    assertThat(summary.supersededRowCount()).isEqualTo(2);
  }

  /** Bug 1501. The interrupted run sends at most its first two rows. */
  @Test
  void resumedImportReplacesOnlyTheUpdatesOfEarlierRows() throws Exception {
    List<String> keys = List.of("sent", "plain", "hash", "offer", "sequenced", "new");
    assertThatThrownBy(() -> importKeys(keys, /* interruptsSleep= */ true))
        .isInstanceOf(InterruptedException.class);
    TestCluster.waitUntil(() -> client.get("sent", OPTIONS).getValue() != null);
    client.update("sent", Update.setExpiry(DISTANT_EXPIRY), OPTIONS);
    client.update("hash", Update.incrementField("stock", -1), OPTIONS);
    client.update("offer", Update.setExpiry(Expiry.NEVER), OPTIONS);
    client.update("sequenced", Update.setWithSequence(1, new byte[0], Expiry.NEVER), OPTIONS);
    client.update("new", Update.incrementValue(1), OPTIONS);

    assertThat(importKeys(keys, /* interruptsSleep= */ false).undecidedRowCount()).isZero();

    assertThat(scanRows())
        .containsEntry("sent", "deadline=4000000000000 [118]")
        .containsEntry("hash", " [118]")
        .containsEntry("offer", " [118]")
        .containsEntry("sequenced", "sequence=1 []")
        .containsEntry("new", " [118]");
  }

  /** Bug 1506. */
  @Test
  void backfillNamesTheKeysThatUpdatesFoundMissing() throws IOException {
    client.update("b:redeemed", Update.getAndDelete(), OPTIONS);
    client.update("b:released", Update.deleteIfEqual(VALUE), OPTIONS);
    client.update("b:emptied", Update.deleteFields(List.of("field")), OPTIONS);
    client.update("b:limited", Update.setExpiry(DISTANT_EXPIRY), OPTIONS);
    client.update("b:sold", Update.incrementField("stock", -1), OPTIONS);
    client.set("b:written", "1", OPTIONS);
    client.update("b:written", Update.incrementValue(1), OPTIONS);
    List<String> lostKeys = List.of("b:redeemed", "b:released", "b:emptied", "b:limited", "b:sold");
    Path file =
        Files.writeString(
            directory.resolve("dump.csv"),
            "key,value\nb:written,v\nb:loaded,v\n" + String.join(",v\n", lostKeys) + ",v\n");

    CommandResult result = runTool("import", file, "--backfill");

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.errorOutput()).contains(lostKeys).doesNotContain("b:written", "b:loaded");
    assertThat(scanRows().keySet().stream().filter(key -> key.startsWith("b:")))
        .containsExactlyInAnyOrder("b:sold", "b:written", "b:loaded");
  }

  /** Bug 1682. */
  @Test
  void bulkWriterReportsARowWhoseKeyAnUpdateFoundMissing() throws InterruptedException {
    client.update("w:lost", Update.setExpiry(DISTANT_EXPIRY), OPTIONS);
    Map<Long, ErrorReason> reasonsByRowIndex = new HashMap<>();

    try (BulkWriter writer =
        client.createBulkWriter(
            (rowIndex, _, _, error) -> reasonsByRowIndex.put(rowIndex, error.getReason()))) {
      writer.backfillRow("w:loaded".getBytes(UTF_8), VALUE);
      writer.backfillRow("w:lost".getBytes(UTF_8), VALUE);
      writer.flushRows();
      assertThat(writer.getSavedRowCount()).isOne();
    }

    assertThat(reasonsByRowIndex).isEqualTo(Map.of(1L, ErrorReason.BACKFILL_AFTER_UPDATE));
  }

  /** Bug 1507. */
  @Test
  void comparisonReportsDeadlinesAndSequenceNumbers() throws IOException {
    client.set("ended", "v", OPTIONS);
    client.set("limited", "v", OPTIONS);
    client.update("limited", Update.setExpiry(DISTANT_EXPIRY), OPTIONS);
    Path file =
        Files.writeString(
            directory.resolve("compared.csv"),
            """
            key,value,encoding
            offer,v,deadline=4000000000000 sequence=3
            expired,v,deadline=1
            plain,v,sequence=3
            ended,v,deadline=1
            limited,v,
            """);

    CommandResult result = runTool("import", file, "--compare-only");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output().replaceAll(" at \\S+", "").lines())
        .containsExactly(
            "'plain' got another sequence number",
            "'ended' got another deadline",
            "'limited' got another deadline by an atomic update",
            "3 of 5 rows differ");
  }

  /**
   * Starts or resumes one job at one row per second. The sleeps return at once, so the second is
   * the first that is longer.
   */
  private Importer.Summary importKeys(List<String> keys, boolean interruptsSleep) throws Exception {
    TransferRuntime runtime =
        new TransferRuntime() {
          @Override
          public long getMonotonicNanos() {
            return System.nanoTime();
          }

          @Override
          public void sleepNanos(long durationNanos) throws InterruptedException {
            if (interruptsSleep && durationNanos > Duration.ofSeconds(1).toNanos()) {
              throw new InterruptedException();
            }
          }

          @Override
          public boolean allowsReadAhead() {
            return false;
          }
        };
    ImportJob job =
        ImportJob.openJob(client, runtime, "default", JobInput.describePipe(VALUE, "test"), false);
    Iterator<Row> rows =
        keys.stream().map(key -> new Row(key.getBytes(ISO_8859_1), VALUE)).iterator();
    Importer.Options options =
        new Importer.Options(WriteMode.REPLACE, PurgedKeyPolicy.FAIL, 1, false, _ -> {});
    Importer.Summary summary =
        new Importer(client, runtime, job, options)
            .importRows(() -> rows.hasNext() ? rows.next() : null);
    job.deleteRecord();
    return summary;
  }

  private void loadFile(String command, Path file) throws IOException {
    runTool(command, file).assertSuccess();
  }

  private CommandResult runTool(Object... arguments) throws IOException {
    Stream<Object> options =
        Stream.of("--address", cluster.getAddress("b"), "--checkpoint-dir", directory);
    return CommandResult.runCommand(Stream.concat(Stream.of(arguments), options).toArray());
  }

  private void deleteRows() {
    scanRows().keySet().forEach(key -> client.delete(key, OPTIONS));
  }

  private Map<String, String> scanRows() {
    ScanPage page = client.scanAsync(0, 1000, OPTIONS).join();
    Map<String, String> rows = new HashMap<>();
    for (int index = 0; index < page.keys().size(); index++) {
      KeyAttributes attributes = page.attributes().get(index);
      addRow(rows, new Change(page.keys().get(index), page.values().get(index), 0, attributes));
    }
    page.deletedKeys().forEach(deleted -> addRow(rows, deleted));
    return rows;
  }

  private static void addRow(Map<String, String> rows, Change row) {
    rows.put(
        new String(row.key(), ISO_8859_1),
        row.attributes().formatText() + " " + Arrays.toString(row.value()));
  }
}
