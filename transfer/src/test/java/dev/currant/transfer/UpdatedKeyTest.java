package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.transfer.MockNode.Outcome;
import dev.currant.transfer.format.Row;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports, deletes and backfills of keys that get atomic updates. Bugs 1501 and 1506. */
class UpdatedKeyTest extends ImportFixture {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"UNKNOWN_LOST, a1", "UNKNOWN_APPLIED, a1+"})
  void savesAnUnconfirmedRowUnlessAnUpdateHasBuiltOnIt(Outcome outcome, String expectedValue)
      throws Exception {
    node.setValue("a", "old");
    node.outcomes = _ -> outcome;
    expiryWaitAction = () -> node.appendValue("a", "+");

    assertThat(importRows("a1").undecidedRowCount()).isZero();
    assertThat(node.getValue("a")).isEqualTo(expectedValue);
  }

  @Test
  void rerunSavesOnlyTheRowsThatUpdatesHaveNotBuiltOn() throws Exception {
    Stream.of("a", "b", "c").forEach(key -> node.setValue(key, "old"));
    batchRowCount = 4;
    node.outcomes = value -> value.equals("a1") ? Outcome.COMMITTED : Outcome.REFUSED;
    assertThatThrownBy(() -> importRows("a1", "b1", "c1", "d1")).hasMessageContaining("refused");
    node.setValue("c", "live");
    Stream.of("a", "b", "c", "d").forEach(key -> node.appendValue(key, "+"));

    importRows("a1", "b1", "c1", "d1");

    assertThat(getValues("a", "b", "c", "d")).containsExactly("a1+", "b1", "live+", "d1");
    assertThat(undecidedKeys).isEmpty();
  }

  @Test
  void keepsAWriteThatFollowsTheReadOfAnUpdatedKey() throws Exception {
    node.outcomes = _ -> Outcome.UNKNOWN_LOST;
    expiryWaitAction = () -> node.appendValue("a", "+");
    node.storeAction = () -> node.setValue("a", "live");

    assertThat(importRows("a1").supersededRowCount()).isEqualTo(1);
    assertThat(node.getValue("a")).isEqualTo("live");
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN_LOST,", "UNKNOWN_APPLIED, +"})
  void deletesAnUpdatedKeyUnlessTheUpdateFollowedTheDelete(Outcome outcome, String expectedValue)
      throws Exception {
    mode = WriteMode.DELETE;
    node.setValue("a", "old");
    node.outcomes = _ -> outcome;
    expiryWaitAction = () -> node.appendValue("a", "+");
    Iterator<Row> rows = Stream.of(new Row("a".getBytes(UTF_8), new byte[0])).iterator();

    importRows(() -> rows.hasNext() ? rows.next() : null);

    assertThat(node.getValue("a")).isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnUpdatedKeyBelowFeatureLevel3(boolean supportsMetadata) throws Exception {
    node.supportsMetadata = supportsMetadata;
    node.storesBlindWriteVersions = false;
    node.setValue("a", "old");
    node.outcomes = value -> value.equals("a1") ? Outcome.UNKNOWN_LOST : Outcome.COMMITTED;
    expiryWaitAction = () -> node.appendValue("a", "+");

    assertThat(importRows("a1", "b1").undecidedRowCount()).isEqualTo(1);
    assertThat(getValues("a", "b")).containsExactly("old+", "b1");
    assertThat(undecidedKeys).singleElement().asString().startsWith("'a' has changed");
    assertThat(importRows("a1", "b1").undecidedRowCount()).as("after a resume").isEqualTo(1);
  }

  @Test
  void backfillReportsOnlyTheRowsThatLostToAnUpdate() throws Exception {
    mode = WriteMode.BACKFILL;
    node.appendValue("a", "+");
    node.backfillValue("b", "b0");
    node.appendValue("b", "+");
    node.setValue("c", "live");
    node.appendValue("c", "+");
    node.appendValue("d", "d1");
    node.setValue("e", null);
    confirmRows("a1", "b1", "c1", "d1", "e1", "f1");
    node.appendValue("f", "+");

    try (BackfillCheck check =
        new BackfillCheck(createReader("a1", "b1", "c1", "d1", "e1", "f1", "g1"), directory)) {
      Importer.Summary summary = importRows(check);
      assertThat(check.reportLostRows(client, runtime, summary.startBounds(), undecidedKeys::add))
          .isEqualTo(2);
    }
    assertThat(undecidedKeys)
        .containsExactlyInAnyOrder(
            "'a' got an atomic update while it was missing, before its row arrived",
            "'b' got an atomic update, or expired, after an earlier backfilled row");
  }
}
