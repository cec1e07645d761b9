package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.CurrantClient;
import dev.currant.protocol.Versions;
import dev.currant.transfer.MockNode.Outcome;
import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ImporterTest {
  private static final Duration WRITE_DEADLINE = MockNode.LATE_WRITE_DELAY.multipliedBy(5);

  private MockNode node;
  private CurrantClient client;
  private CheckpointFile checkpoint;
  private int batchRowCount = 1;
  private WriteMode mode = WriteMode.REPLACE;
  private PurgedKeyPolicy purgedKeyPolicy = PurgedKeyPolicy.FAIL;
  private long maxRowsPerSecond;
  private Duration writeDeadline = WRITE_DEADLINE;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    node = new MockNode(false);
    client = CurrantClient.connect(node.getAddress());
    checkpoint =
        new CheckpointFile(directory, "mock", Files.createFile(directory.resolve("input")), "");
  }

  @AfterEach
  void stopNode() throws IOException {
    client.close();
    node.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNKNOWN_APPLIED", "UNKNOWN_LOST", "UNKNOWN_LATE"})
  void savesTheLastRowOfEachKeyDespiteUnknownOutcomes(Outcome outcome) throws Exception {
    node.setValue("a", "old");
    Set<String> faultyValues = new HashSet<>(Set.of("a1", "b1", "c2"));
    node.outcomes = value -> faultyValues.remove(value) ? outcome : Outcome.COMMITTED;
    importRows("a1", "b1", "b2", "c1", "c2", "d1", "d2");
    node.lateWrites.forEach(CompletableFuture::join);
    assertThat(Stream.of("a", "b", "c", "d").map(node::getValue))
        .containsExactly("a1", "b2", "c2", "d2");
  }

  @Test
  void keepsLiveWriteThatFollowedAnUnconfirmedRow() throws Exception {
    node.outcomes =
        _ -> {
          node.setValue("a", "a1");
          node.setValue("a", "live");
          node.outcomes = _ -> Outcome.COMMITTED;
          return Outcome.UNKNOWN_LOST;
        };
    assertThat(importRows("a1").supersededRowCount()).isEqualTo(1);
    assertThat(node.getValue("a")).isEqualTo("live");
  }

  @Test
  void rerunAfterAPurgeSavesTheMissingRows() throws Exception {
    node.outcomes = _ -> Outcome.REFUSED;
    assertThatThrownBy(() -> importRows("a1")).hasMessageContaining("refused a row");
    node.purgeBound = Versions.computePurgeBound(Long.MAX_VALUE);
    node.outcomes = _ -> Outcome.COMMITTED;
    importRows("a1");
    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  @Test
  void rerunKeepsLiveWritesAndFinishesTheRest() throws Exception {
    node.setValue("f", "old");
    String[] values = {"a1", "b1", "c1", "d1", "e1", "e2", "d2", "f1", "g1"};
    node.outcomes =
        value ->
            Set.of("e2", "d2", "f1", "g1").contains(value) ? Outcome.REFUSED : Outcome.COMMITTED;
    assertThatThrownBy(() -> importRows(values))
        .hasMessageContaining("refused a row: ERR injected");
    node.setValue("a", "live");
    node.setValue("b", null);
    node.outcomes = value -> value.equals("f1") ? Outcome.REFUSED : Outcome.COMMITTED;
    assertThatThrownBy(() -> importRows(values)).hasMessageContaining("refused a row");
    node.outcomes = _ -> Outcome.COMMITTED;
    importRows(values);
    assertThat(Stream.of("a", "b", "c", "d", "e", "f", "g").map(node::getValue))
        .containsExactly("live", null, "c1", "d2", "e2", "f1", "g1");
  }

  @Test
  void rerunSkipsConfirmedRowsAndReplacesTheirValuesWithLaterRows() throws Exception {
    node.setValue("b", "live");
    checkpoint.writeCheckpoint(2, 2, 3, new TreeMap<>(Map.of(0, node.setValue("a", "a1"))));
    assertThat(importRows("a1", "b1", "a2", "c1")).isEqualTo(new Importer.Summary(4, 2, 0, 0));
    assertThat(Stream.of("a", "b", "c").map(node::getValue)).containsExactly("a2", "live", "c1");
  }

  @ParameterizedTest
  @CsvSource({"REPLACE,false", "REPLACE,true", "BACKFILL,false", "BACKFILL,true"})
  void rerunStopsIfAShardHasLostItsConfirmedRows(WriteMode writeMode, boolean hasPurged)
      throws Exception {
    connectToTwoShards(1);
    mode = writeMode;
    confirmRows("\0", "a1", "b1");
    node.eraseKey("a");
    node.setValue("b", "live");
    if (hasPurged) {
      node.purgeKey("other");
    }

    assertThatThrownBy(() -> importRows("\0", "a1", "b1", "c1"))
        .hasMessageContainingAll("the key 'a'", "--restart");
    assertThat(node.getValue("c")).isNull();

    checkpoint.ignoreCheckpoint();
    importRows("\0", "a1", "b1", "c1");
    assertThat(Stream.of("a", "c").map(node::getValue)).containsExactly("a1", "c1");
  }

  @ParameterizedTest
  @CsvSource({"FAIL,false", "SKIP,true", "WRITE,true"})
  void rerunKeepsPurgedDeletesOfConfirmedRows(PurgedKeyPolicy policy, boolean deletesAllRows)
      throws Exception {
    confirmRows("a1", "b1");
    node.purgeKey("a");
    if (deletesAllRows) {
      node.purgeKey("b");
      assertThatThrownBy(() -> importRows("a1", "b1", "c1"))
          .hasMessageContaining("pass --purged-keys");
    }
    purgedKeyPolicy = policy;

    importRows("a1", "b1", "c1");

    assertThat(Stream.of("a", "c").map(node::getValue)).containsExactly(null, "c1");
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "SKIP"})
  void repeatedCommandWithPurgedKeyPolicyStopsOnAnErasedShard(PurgedKeyPolicy policy)
      throws Exception {
    purgedKeyPolicy = policy;
    confirmRows("a1");
    node.eraseKey("a");
    node.purgeKey("other");

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatThrownBy(() -> importRows("a1", "b1"))
          .hasMessageContainingAll("the key 'a'", "--restart", "without --purged-keys");
    }
    assertThat(node.getValue("b")).isNull();
  }

  @Test
  void sendsOnlyTheLastRowOfEachKeyInOneBatch() throws Exception {
    batchRowCount = 4;
    List<String> sentValues = new ArrayList<>();
    node.outcomes =
        value -> {
          sentValues.add(value);
          return Outcome.COMMITTED;
        };
    assertThat(importRows("a1", "b1", "a2", "a3", "b2").rowCount()).isEqualTo(5);
    assertThat(sentValues).containsExactly("b1", "a3", "b2");
  }

  @Test
  void givesUpOnRowThatIsNeverConfirmed() {
    node.outcomes = _ -> Outcome.UNKNOWN_LOST;
    assertThatThrownBy(() -> importRows("a1")).hasMessageContaining("1 rows are unconfirmed");
    assertThat(checkpoint.readCheckpoint().confirmedRowCount()).isZero();
  }

  @Test
  void keepsLiveWriteAlthoughLaterRowsGotHigherVersions() throws Exception {
    connectToTwoShards(1);
    maxRowsPerSecond = 10;
    CompletableFuture<Outcome> stalledOutcome = new CompletableFuture<>();
    node.outcomes =
        value -> {
          if (value.equals("a1")) {
            node.setValue("\0", "live");
          } else if (value.equals("c1")) {
            node.outcomes = _ -> Outcome.COMMITTED;
            stalledOutcome.complete(Outcome.UNKNOWN_LOST);
          }
          return value.equals("\0") ? stalledOutcome.join() : Outcome.COMMITTED;
        };
    importRows("\0", "a1", "b1", "c1", "d1");
    assertThat(node.getValue("\0")).isEqualTo("live");
  }

  @Test
  void rerunKeepsLiveWriteBehindAStalledRow() throws Exception {
    connectToTwoShards(1);
    maxRowsPerSecond = 4;
    String[] values = {"\0", "a1", "b1", "c1", "d1", "e1", "f1", "g1", "h1"};
    CompletableFuture<Outcome> stalledOutcome = new CompletableFuture<>();
    node.outcomes =
        value -> {
          if (value.equals("b1")) {
            node.setValue("a", "live");
          } else if (value.equals("h1")) {
            stalledOutcome.complete(Outcome.REFUSED);
          }
          return value.equals("\0") ? stalledOutcome.join() : Outcome.COMMITTED;
        };
    assertThatThrownBy(() -> importRows(values)).hasMessageContaining("refused a row");
    node.outcomes = _ -> Outcome.COMMITTED;
    maxRowsPerSecond = 0;
    importRows(values);
    assertThat(Stream.of("\0", "a").map(node::getValue)).containsExactly("\0", "live");
  }

  @ParameterizedTest
  @CsvSource({"SKIP,", "WRITE,a1"})
  void rerunStopsIfAPurgeMayHideALaterDelete(PurgedKeyPolicy policy, String expectedValue)
      throws Exception {
    interruptAtLastRow("a1", "b1");
    node.purgeKey("a");
    assertThatThrownBy(() -> importRows("a1", "b1"))
        .hasMessageContaining("the key 'a' has no value");
    assertThat(node.getValue("a")).isNull();
    purgedKeyPolicy = policy;
    importRows("a1", "b1");
    assertThat(node.getValue("a")).isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACE", "DELETE"})
  void keepsLiveWriteWhileAnotherShardsClockLeads(WriteMode writeMode) throws Exception {
    mode = writeMode;
    connectToTwoShards(Duration.ofHours(1).toNanos());
    node.outcomes = value -> overwriteRow("a", value);
    importRows("a1");
    assertThat(node.getValue("a")).isEqualTo("live");
  }

  @Test
  void rerunReplacesAnEqualBackfilledValue() throws Exception {
    node.backfillValue("b", "b1");
    interruptAtLastRow("a1", "b1");
    node.backfillValue("b", "b1");
    importRows("a1", "b1");
    node.backfillValue("b", "backfilled");
    assertThat(node.getValue("b")).isEqualTo("b1");
  }

  @Test
  void resumedBackfillReplacesEarlierBackfillsAndKeepsLaterOnes() throws Exception {
    mode = WriteMode.BACKFILL;
    node.backfillValue("b", "earlier");
    interruptAtLastRow("a1", "b1");
    node.backfillValue("a", "corrected");
    importRows("a1", "b1");
    assertThat(Stream.of("a", "b").map(node::getValue)).containsExactly("corrected", "b1");
  }

  @Test
  void rerunKeepsLiveWriteThatEqualsAnEarlierRowOfItsKey() throws Exception {
    interruptAtLastRow("a1", "a2", "b1");
    node.setValue("a", "a1");
    importRows("a1", "a2", "b1");
    assertThat(Stream.of("a", "b").map(node::getValue)).containsExactly("a1", "b1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunWritesNothingBeforeTheInterruptedAttemptsExpire(boolean restarts) throws Exception {
    interruptAtLastRow("a1", "b1");
    if (restarts) {
      checkpoint.ignoreCheckpoint();
    }
    writeDeadline = WRITE_DEADLINE;
    long expiryNanos = System.nanoTime() + WRITE_DEADLINE.toNanos();
    node.outcomes = _ -> System.nanoTime() - expiryNanos < 0 ? Outcome.REFUSED : Outcome.COMMITTED;
    importRows("a1", "b1");
    assertThat(node.getValue("b")).isEqualTo("b1");
  }

  @ParameterizedTest
  @EnumSource
  void resendKeepsWriteThatFollowsTheReadOfItsKey(WriteMode writeMode) throws Exception {
    mode = writeMode;
    writeDeadline = Duration.ZERO;
    checkpoint.writeCheckpoint(0, 0, 1, new TreeMap<>(Map.of(0, node.setValue("b", "b1"))));
    node.outcomes =
        _ -> {
          long _ =
              mode == WriteMode.BACKFILL
                  ? node.backfillValue("a", "live")
                  : node.setValue("a", "live");
          return Outcome.COMMITTED;
        };
    Importer.Summary summary = importRows("a1");
    assertThat(node.getValue("a")).isEqualTo("live");
    assertThat(summary.supersededRowCount()).isEqualTo(1);
  }

  @Test
  void rerunContinuesARestartThatWasInterruptedInItsWait(@TempDir Path directory) throws Exception {
    Path input = Files.createFile(directory.resolve("input"));
    checkpoint = new CheckpointFile(directory, "mock", input, "");
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "wrong");
    checkpoint.ignoreCheckpoint();
    writeDeadline = Duration.ofHours(1);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> importRows("a1", "b1"))
        .isInstanceOfAny(InterruptedException.class, IOException.class);
    boolean _ = Thread.interrupted();

    checkpoint = new CheckpointFile(directory, "mock", input, "");
    assertThat(checkpoint.hasUnconfirmedRows()).isTrue();
    writeDeadline = Duration.ZERO;
    importRows("a1", "b1");
    assertThat(node.getValue("a")).isEqualTo("a1");
    assertThat(checkpoint.hasUnconfirmedRows()).isFalse();
  }

  /** The key "\0" is in slot 0, and so has a shard of its own. */
  private void connectToTwoShards(long firstSlotLeadNanos) {
    writeDeadline = Duration.ZERO;
    client.close();
    node.firstSlotLeadNanos = firstSlotLeadNanos;
    client = CurrantClient.connect(node.getAddress());
  }

  /** Commits a row without confirming it, and then a live write of its key. */
  private Outcome overwriteRow(String key, String value) {
    node.setValue(key, value);
    node.setValue(key, "live");
    node.outcomes = _ -> Outcome.COMMITTED;
    return Outcome.UNKNOWN_LOST;
  }

  /** Leaves a checkpoint that confirms these rows. */
  private void confirmRows(String... values) throws Exception {
    importRows(values);
    assertThat(checkpoint.readCheckpoint().confirmedRowCount()).isEqualTo(values.length);
  }

  /** Runs an import that commits all rows but the last, and leaves its checkpoint. */
  private void interruptAtLastRow(String... values) {
    writeDeadline = Duration.ZERO;
    String lastValue = values[values.length - 1];
    node.outcomes = value -> value.equals(lastValue) ? Outcome.REFUSED : Outcome.COMMITTED;
    assertThatThrownBy(() -> importRows(values)).hasMessageContaining("refused a row");
    node.outcomes = _ -> Outcome.COMMITTED;
  }

  /** Imports one row per value, whose key is its first character. */
  private Importer.Summary importRows(String... values) throws Exception {
    Iterator<Row> rows =
        Stream.of(values)
            .map(value -> new Row(value.substring(0, 1).getBytes(UTF_8), value.getBytes(UTF_8)))
            .iterator();
    return new Importer(
            new RowSender(client, mode, purgedKeyPolicy, writeDeadline),
            checkpoint,
            maxRowsPerSecond,
            batchRowCount)
        .importRows(() -> rows.hasNext() ? rows.next() : null);
  }
}
