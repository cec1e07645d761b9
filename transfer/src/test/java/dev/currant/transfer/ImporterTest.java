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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class ImporterTest {
  private static final Duration WRITE_DEADLINE = MockNode.LATE_WRITE_DELAY.multipliedBy(5);

  private MockNode node;
  private CurrantClient client;
  private CheckpointFile checkpoint;
  private int batchRowCount = 1;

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
    checkpoint.writeCheckpoint(2, 3, node.setValue("a", "a1"));
    assertThat(importRows("a1", "b1", "a2", "c1")).isEqualTo(new Importer.Summary(4, 2, 0));
    assertThat(Stream.of("a", "b", "c").map(node::getValue)).containsExactly("a2", "live", "c1");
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

  /** Imports one row per value, whose key is its first character. */
  private Importer.Summary importRows(String... values) throws Exception {
    Iterator<Row> rows =
        Stream.of(values)
            .map(value -> new Row(value.substring(0, 1).getBytes(UTF_8), value.getBytes(UTF_8)))
            .iterator();
    return new Importer(
            new RowSender(client, WriteMode.REPLACE, WRITE_DEADLINE), checkpoint, 0, batchRowCount)
        .importRows(() -> rows.hasNext() ? rows.next() : null);
  }
}
