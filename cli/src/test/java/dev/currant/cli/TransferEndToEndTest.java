package dev.currant.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.WriteResult;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.process.Polling;
import dev.currant.protocol.Limits;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.PurgedKeyPolicy;
import dev.currant.transfer.TransferRuntime;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.BackupReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Import, export, backup and restore against node processes. */
@Timeout(300)
class TransferEndToEndTest {
  private static final int ROW_COUNT = 20_000;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(30));

  @TempDir private Path directory;

  @Test
  void importSurvivesKilledImporterAndKilledNode() throws Exception {
    Path file = directory.resolve("catalog.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("\ufeffCatalog;", "Key;Value", "twice;first", "bad row", "twice;last"),
                IntStream.range(0, ROW_COUNT).mapToObj(index -> "item:" + index + ";" + index))
            .toList());
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--rtt-ms", "2,4,4").assertSuccess();
      LocalNode node = cluster.attachCluster().getNode("a0");
      List<String> arguments =
          List.of(
              "import",
              file.toString(),
              "--address",
              node.getAddress("a"),
              "--checkpoint-dir",
              directory.toString(),
              "--rate",
              "2000");
      try (CurrantClient client = CurrantClient.connect(node.getAddress("a"))) {
        Process importer = createProcessBuilder(arguments).start();
        try {
          awaitKey(client, "item:6000");
        } finally {
          importer.destroyForcibly().waitFor();
        }
        client.set("item:0", "live", OPTIONS);
        client.set("item:6000", "live", OPTIONS);
        client.delete("item:5999", OPTIONS);

        CompletableFuture<CommandResult> rerun =
            CompletableFuture.supplyAsync(() -> CommandResult.runCommand(arguments.toArray()));
        awaitKey(client, "item:12000");
        ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly();
        assertThat(rerun.get().errorOutput())
            .contains("resuming", "line 4: not imported", "1 bad rows")
            .contains("1 keys are repeated", "'twice' (2 rows)");
        assertThat(rerun.get().exitCode()).isEqualTo(2);
        assertThat(rerun.get().output()).contains("imported " + (ROW_COUNT + 2) + " rows");

        Map<String, String> expected = new HashMap<>();
        IntStream.range(0, ROW_COUNT).forEach(index -> expected.put("item:" + index, "" + index));
        expected.putAll(Map.of("twice", "last", "item:0", "live", "item:6000", "live"));
        expected.remove("item:5999");
        assertThat(scanRows(client)).isEqualTo(expected);
      }
    }
  }

  @Test
  void standardStreamsCarryOnlyDataAndShareTheShellsOffset() throws Exception {
    Files.writeString(directory.resolve("rows.csv"), "value,key\nkey,value\nitem,1\n");
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--regions", "1").assertSuccess();
      String script =
          """
          set -e
          { read -r line; "$0" import - "$1" --checkpoint-dir=.; } <rows.csv >summary
          export CURRANT_JAVA_OPTIONS='-Xmx512m -Xlog:gc -XX:+PrintCommandLineFlags'
          { echo first; "$0" export - "$1"; "$0" export /dev/fd/3 "$1" 3>&1; echo last; } >output
          "$0" backup - "$1" | cat >backup
          "$0" restore backup "$1" --compare-only
          """;
      ExternalProgram.runProgram(
          ExternalProgram.createBuilder(
                  "bash",
                  "-c",
                  script,
                  Path.of("../currant").toAbsolutePath(),
                  "--address=" + cluster.getAddress("a"))
              .directory(directory.toFile()));
      assertThat(directory.resolve("summary")).content().startsWith("imported 1 rows");
      assertThat(directory.resolve("output"))
          .content()
          .isEqualTo("first\n" + "key,value,encoding\r\nitem,1,\r\n".repeat(2) + "last\n");
      assertThat(directory.resolve("-")).doesNotExist();
      checkExitCodesOfInvalidInput(cluster);
    }
  }

  @Test
  void exportsAndBackupsReturnEveryRowExactly() throws Exception {
    Path backup = directory.resolve("cluster.backup");
    Map<String, String> expected =
        new HashMap<>(
            Map.of(
                "",
                "",
                "=key",
                "@value",
                " padded ",
                "a\r\n\"b\",c",
                "large",
                "\u00ff".repeat(Limits.MAX_VALUE_BYTES)));
    Random random = new Random(8);
    while (expected.size() < ROW_COUNT) {
      expected.put(createBinaryText(random), createBinaryText(random));
    }
    try (TestCluster cluster = new TestCluster(directory.resolve("source"))) {
      cluster.startCluster("--rtt-ms", "2,4,4").assertSuccess();
      try (CurrantClient client = cluster.connectClient("a")) {
        try (BulkWriter writer =
            client.createBulkWriter(
                (_, _, _, error) -> {
                  throw error;
                })) {
          for (Map.Entry<String, String> row : expected.entrySet()) {
            writer.writeRow(row.getKey().getBytes(ISO_8859_1), row.getValue().getBytes(ISO_8859_1));
          }
        }
        client.set("deleted", "value", OPTIONS);
        client.delete("deleted", OPTIONS);
      }
      runTransfer(cluster, "c", "backup", backup).assertSuccess();
      runTransfer(cluster, "b", "export", directory.resolve("rows.csv")).assertSuccess();
      runTransfer(cluster, "c", "export", directory.resolve("rows.jsonl")).assertSuccess();
    }
    try (TestCluster cluster = new TestCluster(directory.resolve("target"))) {
      cluster.startCluster("--regions", "1", "--shards", "2").assertSuccess();
      try (CurrantClient client = cluster.connectClient("a")) {
        checkRestore(cluster, client, backup);
        assertThat(scanRows(client)).isEqualTo(expected);
        checkComparison(cluster, client, backup);
        for (String name : List.of("rows.csv", "rows.jsonl")) {
          deleteRows(client);
          assertThat(runTransfer(cluster, "a", "import", directory.resolve(name)).assertSuccess())
              .contains("imported " + ROW_COUNT + " rows");
          assertThat(scanRows(client)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void importAndRestoreReadUnlinkedFilesFromStandardInput() throws Exception {
    Files.writeString(directory.resolve("rows.csv"), "key,value\nimported,2\n");
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--regions", "1").assertSuccess();
      try (CurrantClient client = cluster.connectClient("a")) {
        client.set("restored", "1", OPTIONS);
        runTransfer(cluster, "a", "backup", directory.resolve("backup")).assertSuccess();
        deleteRows(client);
        String script =
            """
            set -e
            { rm backup; "$@" restore /dev/stdin "$0" --checkpoint-dir=.; } <backup
            { rm rows.csv; "$@" import - "$0" --checkpoint-dir=.; } <rows.csv
            """;
        List<String> command =
            new ArrayList<>(List.of("bash", "-c", script, "--address=" + cluster.getAddress("a")));
        command.addAll(createProcessBuilder(List.of()).command());

        ExternalProgram.runProgram(
            ExternalProgram.createBuilder(command.toArray()).directory(directory.toFile()));

        assertThat(scanRows(client)).isEqualTo(Map.of("restored", "1", "imported", "2"));
      }
    }
  }

  @Test
  void restartedRestoreRefusesAClusterThatHoldsKeys() throws Exception {
    Path backup = directory.resolve("cluster.backup");
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--regions", "1").assertSuccess();
      try (CurrantClient client = cluster.connectClient("a")) {
        client.set("item", "old", OPTIONS);
        runTransfer(cluster, "a", "backup", backup).assertSuccess();
        interruptRestore(client, backup, backup);
        client.set("item", "live", OPTIONS);

        CommandResult.runCommand(
                "restore",
                backup,
                "--restart",
                "--address=" + cluster.getAddress("a"),
                "--checkpoint-dir=" + directory)
            .assertFailure("already holds keys");
        assertThat(runTransfer(cluster, "a", "restore", backup).errorOutput()).contains("resuming");
        assertThat(scanRows(client)).isEqualTo(Map.of("item", "live"));
      }
    }
  }

  private void checkExitCodesOfInvalidInput(TestCluster cluster) throws IOException {
    Path file = directory.resolve("missing");
    assertThat(runTransfer(cluster, "a", "import", file).exitCode()).isEqualTo(2);
    assertThat(runTransfer(cluster, "a", "restore", file).exitCode()).isEqualTo(2);
    CommandResult export =
        CommandResult.runCommand("export", file, "--since=x", "--address", cluster.getAddress("a"));
    assertThat(export.exitCode()).isEqualTo(2);
    // These keys need a temporary file, which cannot be created below a regular one.
    Path rows =
        Files.writeString(
            directory.resolve("restarted.csv"),
            "key,value\n" + ("a".repeat(1000) + ",1\n").repeat(100));
    CommandResult.runCommand(
            "import",
            rows,
            "--restart",
            "--checkpoint-dir",
            rows,
            "--address",
            cluster.getAddress("a"))
        .assertFailure("again, without --restart, to resume");

    try (CurrantClient client = cluster.connectClient("a")) {
      UUID name =
          UUID.nameUUIDFromBytes(
              (client.getClusterId() + "\n" + rows.toRealPath()).getBytes(UTF_8));
      Files.createFile(directory.resolve(name + ".json"));
    }
    runTransfer(cluster, "a", "import", rows).assertFailure("earlier release");
  }

  private void checkRestore(TestCluster cluster, CurrantClient client, Path backup)
      throws Exception {
    byte[] bytes = Files.readAllBytes(backup);
    Path invalid =
        Files.write(directory.resolve("invalid.backup"), Arrays.copyOf(bytes, bytes.length - 8));
    runTransfer(cluster, "a", "restore", invalid).assertFailure("the backup is truncated");
    bytes[bytes.length - 100]++;
    runTransfer(cluster, "a", "restore", Files.write(invalid, bytes))
        .assertFailure("does not match its checksum");
    Path emptyFile = Files.createFile(directory.resolve("empty.csv"));
    assertThat(runTransfer(cluster, "a", "import", emptyFile).errorOutput())
        .contains("has no valid row");
    assertThat(scanRows(client)).isEmpty();
    assertThat(runTransfer(cluster, "a", "restore", backup).assertSuccess())
        .contains("exactly the " + ROW_COUNT + " rows");
    runTransfer(cluster, "a", "restore", backup).assertFailure("already holds keys");

    // An unfinished restore of an earlier file with this name must not waive the check.
    Path original = Files.move(backup, directory.resolve("original.backup"));
    interruptRestore(client, Files.writeString(backup, "earlier"), original);
    Files.move(original, backup, StandardCopyOption.REPLACE_EXISTING);
    runTransfer(cluster, "a", "restore", backup).assertFailure("already holds keys");
  }

  /** Leaves the job record of a restore of {@code file} that ended before its comparison. */
  private static void interruptRestore(CurrantClient client, Path file, Path rowFile)
      throws Exception {
    TransferRuntime runtime = TransferRuntime.SYSTEM;
    ImportJob job =
        ImportJob.openJob(client, runtime, "default", RestoreCommand.describeInput(file), false);
    new Importer(
            client,
            runtime,
            job,
            new Importer.Options(WriteMode.REPLACE, PurgedKeyPolicy.FAIL, 0, false, _ -> {}))
        .importRows(new BackupReader(new ByteArrayInputStream(Files.readAllBytes(rowFile))));
  }

  private void checkComparison(TestCluster cluster, CurrantClient client, Path backup)
      throws IOException {
    client.set("=key", "changed", OPTIONS);
    client.set("extra", "value", OPTIONS);
    client.delete("large", OPTIONS);
    CommandResult result =
        CommandResult.runCommand(
            "restore", backup, "--address", cluster.getAddress("a"), "--compare-only");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains(
            "'=key' has another value",
            "'extra' is not in the backup",
            "'large' is missing",
            "in 3 keys");
  }

  private CommandResult runTransfer(TestCluster cluster, String region, String command, Path file)
      throws IOException {
    List<Object> arguments =
        new ArrayList<>(List.of(command, file, "--address", cluster.getAddress(region)));
    if (command.equals("import") || command.equals("restore")) {
      arguments.addAll(List.of("--checkpoint-dir", directory));
    }
    return CommandResult.runCommand(arguments.toArray());
  }

  private ProcessBuilder createProcessBuilder(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                ExternalProgram.JAVA.toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectError(directory.resolve("process.log").toFile());
  }

  private static void awaitKey(CurrantClient client, String key) throws IOException {
    Polling.waitUntil(() -> client.get(key, OPTIONS).getValue() != null, TestCluster.TIMEOUT);
    assertThat(client.get(key, OPTIONS).getValue()).isNotNull();
  }

  private static void deleteRows(CurrantClient client) {
    Iterator<String> keys = scanRows(client).keySet().iterator();
    while (keys.hasNext()) {
      List<CompletableFuture<WriteResult>> deletes = new ArrayList<>();
      while (keys.hasNext() && deletes.size() < 1000) {
        deletes.add(client.deleteAsync(keys.next().getBytes(ISO_8859_1), OPTIONS));
      }
      deletes.forEach(CompletableFuture::join);
    }
  }

  /** Returns keys and values with one character per byte. */
  private static Map<String, String> scanRows(CurrantClient client) {
    Map<String, String> rows = new HashMap<>();
    long cursor = 0;
    do {
      ScanPage page = client.scanAsync(cursor, 3000, OPTIONS).join();
      for (int index = 0; index < page.keys().size(); index++) {
        assertThat(
                rows.put(
                    new String(page.keys().get(index), ISO_8859_1),
                    new String(page.values().get(index), ISO_8859_1)))
            .isNull();
      }
      cursor = page.nextCursor();
    } while (cursor != 0);
    return rows;
  }

  private static String createBinaryText(Random random) {
    byte[] bytes = new byte[1 + random.nextInt(200)];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
