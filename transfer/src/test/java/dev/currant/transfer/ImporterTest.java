package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.BulkWriter;
import dev.currant.protocol.Versions;
import dev.currant.transfer.MockNode.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How an import settles the rows whose outcome is unknown. */
class ImporterTest extends ImportFixture {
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
    interruptAfterLostAttempts("a1", "b1", "a2");
    node.setValue("b", "live");
    assertThat(importRows("a1", "b1", "a2", "c1"))
        .usingRecursiveComparison()
        .ignoringFields("startBounds")
        .isEqualTo(new Importer.Summary(4, 2, 0, 0, 0, new TreeMap<>()));
    assertThat(Stream.of("a", "b", "c").map(node::getValue)).containsExactly("a2", "live", "c1");
  }

  @ParameterizedTest
  @EnumSource
  void rerunKeepsPurgedDeletesOfConfirmedRows(PurgedKeyPolicy policy) throws Exception {
    confirmRows("a1", "b1");
    node.purgeKey("a");
    node.purgeKey("b");
    purgedKeyPolicy = policy;

    importRows("a1", "b1", "c1");

    assertThat(getValues("a", "b", "c")).containsExactly(null, null, "c1");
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
  void givesUpOnRowThatIsNeverConfirmed() throws Exception {
    node.outcomes = _ -> Outcome.UNKNOWN_LOST;
    assertThatThrownBy(() -> importRows("a1")).hasMessageContaining("1 rows are unconfirmed");
    assertThat(openJob().getStartCheckpoint().confirmedRowCount()).isZero();
  }

  @Test
  void keepsLiveWriteAlthoughLaterRowsGotHigherVersions() throws Exception {
    reconnectClient(1);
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
    reconnectClient(1);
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
    reconnectClient(Duration.ofHours(1).toNanos());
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
  void rerunWritesNothingBeforeTheInterruptedAttemptsExpire(boolean isRestart) throws Exception {
    interruptAtLastRow("a1", "b1");
    restarts = isRestart;
    long expiryNanos = runtime.getMonotonicNanos() + BulkWriter.WRITE_DEADLINE.toNanos();
    node.outcomes =
        _ -> runtime.getMonotonicNanos() < expiryNanos ? Outcome.REFUSED : Outcome.COMMITTED;
    importRows("a1", "b1");
    assertThat(node.getValue("b")).isEqualTo("b1");
  }

  @ParameterizedTest
  @EnumSource
  void resendKeepsWriteThatFollowsTheReadOfItsKey(WriteMode writeMode) throws Exception {
    mode = writeMode;
    interruptAfterLostAttempts("a1");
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
  void rerunContinuesARestartThatWasInterruptedInItsWait() throws Exception {
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "wrong");
    restarts = true;
    expiryWaitAction =
        () -> {
          throw new IllegalStateException("killed");
        };
    assertThatThrownBy(() -> importRows("a1", "b1")).hasMessage("killed");

    restarts = false;
    expiryWaitAction = () -> {};
    assertThat(openJob().mayHaveAttemptsInFlight()).isTrue();
    importRows("a1", "b1");
    assertThat(node.getValue("a")).isEqualTo("a1");
    assertThat(openJob().mayHaveAttemptsInFlight()).isFalse();
  }

  /** Commits a row without confirming it, and then a live write of its key. */
  private Outcome overwriteRow(String key, String value) {
    node.setValue(key, value);
    node.setValue(key, "live");
    node.outcomes = _ -> Outcome.COMMITTED;
    return Outcome.UNKNOWN_LOST;
  }

  /** Runs an import in which every attempt of the last row is lost, and leaves its checkpoint. */
  private void interruptAfterLostAttempts(String... values) {
    String lastValue = values[values.length - 1];
    node.outcomes =
        value ->
            value == null || value.equals(lastValue) ? Outcome.UNKNOWN_LOST : Outcome.COMMITTED;
    assertThatThrownBy(() -> importRows(values)).hasMessageContaining("rows are unconfirmed");
    node.outcomes = _ -> Outcome.COMMITTED;
  }
}
