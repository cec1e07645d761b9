package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.Slots;
import dev.currant.transfer.MockNode.Outcome;
import dev.currant.transfer.format.RowReader;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Which runs resume a job, which start a new one, and which stop. */
class ImportJobTest extends ImportFixture {
  private static final JobInput PIPE = new JobInput(null, "key", "CSV");
  private static final JobInput COPIED_FILE = createFileInput("other", "/copy.csv", "digest");
  private static final String RECOVERED_GENERATION = "1-1-5";

  static Stream<Arguments> listEquivalentInputs() {
    return Stream.of(
        Arguments.of(FILE, COPIED_FILE),
        Arguments.of(FILE, PIPE),
        Arguments.of(PIPE, FILE),
        Arguments.of(PIPE, PIPE));
  }

  /** Bugs 17 and 503. */
  @ParameterizedTest
  @MethodSource("listEquivalentInputs")
  void resumesFromAnotherMachineOrAPipe(JobInput first, JobInput second) throws Exception {
    input = first;
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "live");
    input = second;

    importRows("a1", "b1");
    openJob().deleteRecord();

    assertThat(getValues("a", "b")).containsExactly("live", "b1");
    assertThat(node.jobRows).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAPipeThatWasCutInsideABatch(boolean readsAhead) throws Exception {
    input = PIPE;
    allowsReadAhead = readsAhead;
    batchRowCount = 4;
    assertThatThrownBy(() -> importRows("a1", "b1", "b2", "!")).hasMessageContaining("syntax");
    node.setValue("a", "live");
    interruptAtLastRow("a1", "b1", "b2", "b3", "c1", "c2", "d1");
    node.setValue("c", "live");

    assertThat(importRows("a1", "b1", "b2", "b3", "c1", "c2", "d1").rowCount()).isEqualTo(7);

    assertThat(getValues("a", "b", "c", "d")).containsExactly("live", "b3", "live", "d1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a9 a2 b1 c1", "a1 a2 b9 c1", "a1 a2 b1 c9", "a1 a2", "a1 !", "!"})
  void stopsIfAPipeHasOtherRows(String otherRows) throws Exception {
    input = PIPE;
    interruptAtLastRow("a1", "a2", "b1", "c1");
    node.setValue("b", "live");

    assertThatThrownBy(() -> importRows(otherRows.split(" ")))
        .hasMessageContainingAll("differs", "--restart");

    assertThat(getValues("a", "b", "c")).containsExactly("a2", "live", null);
    importRows("a1", "a2", "b1", "c1");
    assertThat(getValues("a", "b", "c")).containsExactly("a2", "live", "c1");
  }

  @Test
  void changedFileReplacesTheJobOfItsPath() throws Exception {
    interruptAtLastRow("a1", "b1");
    input = new JobInput(new JobInput.InputFile("host", "/rows.csv", "new"), "other key", "CSV");
    assertThat(openJob().replacesOtherInput()).isTrue();
    assertThat(openJob().mayHaveAttemptsInFlight()).isTrue();

    importRows("b2", "a2");
    openJob().deleteRecord();

    assertThat(getValues("a", "b")).containsExactly("a2", "b2");
    assertThat(node.jobRows).isEmpty();
  }

  @Test
  void otherFileWithTheSameFirstKeyLeavesTheJobAlone() throws Exception {
    interruptAtLastRow("a1", "b1", "c1");
    input = createFileInput("host", "/other.csv", "other digest");
    importRows("a2");
    openJob().deleteRecord();
    input = PIPE;

    importRows("a1", "b1", "c1");

    assertThat(getValues("a", "c")).containsExactly("a2", "c1");
  }

  /** Bug 720. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pipeIgnoresAMalformedFileThatAnotherHasFollowed(boolean finishes) throws Exception {
    assertThatThrownBy(() -> importRows("a1", "!")).hasMessageContaining("syntax");
    input = createFileInput("host", "/corrected.csv", "other digest");
    if (finishes) {
      importRows("a1", "b1", "c1");
      openJob().deleteRecord();
    } else {
      interruptAtLastRow("a1", "b1", "c1");
    }
    node.setValue("b", "live");
    input = PIPE;

    assertThat(openJob().isResumed()).isEqualTo(!finishes);
    importRows("a1", "b1", "c1");
    assertThat(node.getValue("b")).isEqualTo(finishes ? "b1" : "live");
  }

  @Test
  void stopsIfAPipeMatchesTwoInterruptedFiles() throws Exception {
    interruptAtLastRow("a1", "b1");
    input = createFileInput("host", "/longer.csv", "other digest");
    interruptAtLastRow("a1", "b1", "c1", "d1");
    node.setValue("c", "live");
    input = PIPE;

    assertThatThrownBy(() -> importRows("a1", "b1", "c1", "d1"))
        .hasMessageContainingAll("/rows.csv", "/longer.csv", "--restart");
    assertThat(node.getValue("c")).isEqualTo("live");
  }

  /** Bug 726. */
  @Test
  void restartedPipeLeavesTheJobOfAFile() throws Exception {
    interruptAtLastRow("a1", "b1", "c1");
    node.setValue("b", "live");
    input = PIPE;
    restarts = true;
    importRows("a2");
    restarts = false;
    openJob().deleteRecord();
    input = FILE;

    importRows("a1", "b1", "c1");

    assertThat(getValues("a", "b", "c")).containsExactly("a2", "live", "c1");
  }

  @Test
  void acceptsOtherOptionsOnlyAfterAnInputError() throws Exception {
    JobInput otherOptions = new JobInput(FILE.file(), "other key", "JSONL");
    interruptAtLastRow("a1", "b1");
    input = otherOptions;
    assertThatThrownBy(this::openJob).hasMessageContainingAll("other options (CSV)", "--restart");
    input = FILE;
    assertThatThrownBy(() -> importRows("a1", "b1", "!")).hasMessageContaining("syntax");
    input = otherOptions;

    importRows("b2", "a2");
    openJob().deleteRecord();

    assertThat(getValues("a", "b")).containsExactly("a2", "b2");
    assertThat(node.jobRows).isEmpty();
  }

  /**
   * Bugs 392 and 450. No read of the keys shows this loss: the first row of each is still there.
   */
  @ParameterizedTest
  @CsvSource({
    "REPLACE,FAIL,1-1-5",
    "REPLACE,WRITE,2-0-0",
    "REPLACE,SKIP,2-1-0",
    "BACKFILL,FAIL,1-1-5",
    "DELETE,FAIL,1-1-5"
  })
  void stopsIfAShardHasANewGeneration(
      WriteMode writeMode, PurgedKeyPolicy policy, String generation) throws Exception {
    mode = writeMode;
    confirmRows("a1", "a2");
    node.eraseKey("a");
    node.backfillValue("a", "a1");
    node.backfillValue("b", "old");
    node.generation = generation;

    for (PurgedKeyPolicy runPolicy : List.of(PurgedKeyPolicy.FAIL, policy)) {
      purgedKeyPolicy = runPolicy;
      assertThatThrownBy(() -> importRows("a1", "a2", "b1"))
          .hasMessageContainingAll("erased", generation, "--restart");
      trustsRemovedShards = true;
    }
    assertThat(getValues("a", "b")).containsExactly("a1", "old");

    restarts = true;
    importRows("a1", "a2", "b1");
    assertThat(node.getValue("a")).isEqualTo(mode == WriteMode.DELETE ? null : "a2");
  }

  @Test
  void failsIfAShardGetsANewGenerationDuringTheRun() {
    node.outcomes =
        _ -> {
          node.generation = RECOVERED_GENERATION;
          return Outcome.COMMITTED;
        };
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatThrownBy(() -> importRows("a1", "b1")).hasMessageContaining("erased");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void stopsIfHalfOfTheSlotsHaveLostTheRecord(int erasedHalfIndex) throws Exception {
    confirmRows("a1");
    node.setValue("a", "live");
    node.jobRows
        .keySet()
        .removeIf(key -> 2 * MockNode.computeSlot(key) / Slots.SLOT_COUNT == erasedHalfIndex);
    node.generation = RECOVERED_GENERATION;

    assertThatThrownBy(() -> importRows("a1")).hasMessageContainingAll("lost", "--restart");

    assertThat(node.getValue("a")).isEqualTo("live");
    restarts = true;
    importRows("a1");
    assertThat(node.getValue("a")).isEqualTo("a1");
  }

  @Test
  void resumesAfterAShardWasAdded() throws Exception {
    confirmRows("a1");
    reconnectClient(1);
    assertThat(importRows("a1", "b1").resumedRowCount()).isEqualTo(1);
  }

  @Test
  void stopsIfAnAddedShardHasLostWrites() {
    GenerationCheck check = new GenerationCheck(List.of("1-0-0"), List.of(), null, null);
    assertThatThrownBy(() -> check.advanceTo(List.of("1-0-0", "2-1-0"), true))
        .hasMessageContaining("2-1-0");
  }

  @Test
  void resumesFromACheckpointOfRelease030() throws Exception {
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "live");
    JsonMapper mapper = new JsonMapper();
    List<String> newFields =
        List.of(
            "formerGenerations",
            "removalStep",
            "knownLosses",
            "undecidedRowCount",
            "startBounds",
            "writeId");
    node.jobRows.replaceAll(
        (key, text) ->
            key.contains("checkpoint:")
                ? ((ObjectNode) mapper.readTree(text)).remove(newFields).toString()
                : text);

    importRows("a1", "b1");

    assertThat(getValues("a", "b")).containsExactly("live", "b1");
  }

  /** Bug 1805. */
  @Test
  void continuesIfTheUpgradeIsFinalizedDuringACheckpoint() throws Exception {
    node.supportsUpdates = false;
    node.finalizesAtPlainCheckpoint = true;

    confirmRows("a1");
  }

  /** Bug 1684. */
  @Test
  void delayedFirstRunResumesTheJobThatAnotherHasBegun() throws Exception {
    ImportJob delayedJob = openJob();
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "live");
    Importer.Options options =
        new Importer.Options(mode, purgedKeyPolicy, 0, false, undecidedKeys::add);

    new Importer(client, runtime, delayedJob, options).importRows(createReader("a1", "b1"));

    assertThat(getValues("a", "b")).containsExactly("live", "b1");
  }

  /** Bug 1643. */
  @Test
  void stopsIfAShardWasAddedAndRemovedBetweenTwoChecks() throws Exception {
    node.removalStep = 4;
    node.outcomes =
        _ -> {
          node.removalStep = 8;
          return Outcome.COMMITTED;
        };
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatThrownBy(() -> importRows("a1")).hasMessageContaining("--trust-removed-shards");
    }
    trustsRemovedShards = true;
    assertThat(importRows("a1").rowCount()).isEqualTo(1);
  }

  /** Bug 1581. */
  @Test
  void acceptsAShrinkAndAGrowthOnlyWithTheOption() {
    GenerationCheck check = new GenerationCheck(List.of("1-0-0", "2-0-0"), List.of(), null, null);
    List<String> generations = List.of("1-0-0", "3-0-0");
    assertThatThrownBy(() -> check.advanceTo(generations, /* trustsRemovedShards= */ false))
        .hasMessageContaining("--trust-removed-shards");
    check.advanceTo(generations, /* trustsRemovedShards= */ true);
    assertThat(check.getCurrentGenerations()).isEqualTo(generations);
  }

  @Test
  void acceptsAShardThatGetsSlotsAgainUnlessItHasLostWritesSince() {
    GenerationCheck check = new GenerationCheck(List.of("1-1-5", "2-0-0"), List.of(), null, null);
    check.advanceTo(List.of("2-0-0"), /* trustsRemovedShards= */ true);
    assertThatThrownBy(
            () -> check.advanceTo(List.of("1-2-9", "2-0-0"), /* trustsRemovedShards= */ true))
        .hasMessageContaining("erased");
    check.advanceTo(List.of("1-1-5", "2-0-0"), /* trustsRemovedShards= */ true);
    assertThat(check.getCurrentGenerations()).hasSize(2);
  }

  @Test
  void resumesAfterAShardWasRemovedOnlyWithTheOption() throws Exception {
    reconnectClient(1);
    confirmRows("a1");
    reconnectClient(0);
    assertThatThrownBy(() -> importRows("a1", "b1")).hasMessageContaining("--trust-removed-shards");
    trustsRemovedShards = true;
    assertThat(importRows("a1", "b1").resumedRowCount()).isEqualTo(1);
  }

  @Test
  void stopsIfAnotherRunHasFinished() {
    interruptAtLastRow("a1", "b1");
    expiryWaitAction =
        () -> {
          expiryWaitAction = () -> {};
          assertThatCode(
                  () -> {
                    importRows("a1", "b1", "c1");
                    openJob().deleteRecord();
                  })
              .doesNotThrowAnyException();
          node.setValue("c", "live");
        };
    assertThatThrownBy(() -> importRows("a1", "b1", "c1")).hasMessageContaining("another run");
    assertThat(node.getValue("c")).isEqualTo("live");
  }

  @Test
  void stopsIfAnotherRunIsInProgress() {
    interruptAtLastRow("a1", "b1");
    interruptRunInNextWait(
        () ->
            interruptRunInNextWait(() -> node.setValue("c", "live"), "a1", "b1", "c1", "d1", "e1"),
        "a1",
        "b1",
        "c1");
    assertThatThrownBy(() -> importRows("a1", "b1", "c1", "d1", "e1"))
        .hasMessageContaining("another run");
    assertThat(getValues("c", "e")).containsExactly("live", null);
  }

  @Test
  void stopsIfAnotherRunHasRestartedTheJob() {
    interruptAtLastRow("a1", "b1");
    node.setValue("a", "live");
    expiryWaitAction =
        () -> {
          restarts = true;
          assertThatCode(() -> openJob().tryBeginRun()).doesNotThrowAnyException();
        };
    assertThatThrownBy(() -> importRows("a1", "b1")).hasMessageContaining("another run");
    assertThat(node.getValue("a")).isEqualTo("live");
  }

  /** The first run writes no checkpoint while it waits after UNKNOWN. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedRunSendsNoRowAfterAnotherHasTakenOver(boolean supportsUpdates) throws Exception {
    node.supportsUpdates = supportsUpdates;
    allowsReadAhead = false;
    batchRowCount = 2;
    node.outcomes =
        _ -> {
          node.outcomes = _ -> Outcome.COMMITTED;
          return Outcome.UNKNOWN_LOST;
        };
    RowReader rows = createReader("a1", "b1", "c1", "d1");
    expiryWaitAction =
        () -> {
          expiryWaitAction = () -> {};
          assertThatCode(() -> importRows("a1", "b1", "c1", "d1")).doesNotThrowAnyException();
          node.setValue("d", "live");
        };

    assertThatThrownBy(() -> importRows(rows)).hasMessageContaining("taken this job over");

    assertThat(getValues("a", "b", "c", "d")).containsExactly("a1", "b1", "c1", "live");
  }

  /** Known issue: see journal/import-after-an-unseen-end.md. The producer dies after a row. */
  @Test
  void expectedFailureRerunOfAPipeThatLookedCompleteReplacesALaterWrite() throws Exception {
    input = PIPE;
    importRows("a1");
    openJob().deleteRecord();
    node.setValue("a", "live");

    importRows("a1", "b1");

    assertThatThrownBy(() -> assertThat(node.getValue("a")).isEqualTo("live"))
        .isInstanceOf(AssertionError.class);
  }

  /** Bug 1115. */
  @ParameterizedTest
  @CsvSource({"false, live", "true, c1"})
  void continuesAfterALateCheckpointOfTheInterruptedRun(boolean isRestart, String expectedValue)
      throws Exception {
    interruptAtLastRow("a1", "b1");
    interruptRunInNextWait(() -> node.setValue("c", "live"), "a1", "b1", "c1", "d1");
    restarts = isRestart;

    importRows("a1", "b1", "c1", "d1");

    assertThat(getValues("c", "d")).containsExactly(expectedValue, "d1");
  }

  /** Makes another run change the checkpoint, and then calls {@code nextAction}. */
  private void interruptRunInNextWait(Runnable nextAction, String... values) {
    expiryWaitAction =
        () -> {
          expiryWaitAction = () -> {};
          interruptAtLastRow(values);
          nextAction.run();
        };
  }

  /** The input spans several read-ahead batches, so reservations are written within a segment. */
  @Test
  void sendsNoRowBeforeAStoredCheckpointReservesIt() throws Exception {
    allowsReadAhead = false;
    batchRowCount = 5000;
    AtomicInteger writeCount = new AtomicInteger();
    node.losesCheckpointWrite = () -> writeCount.incrementAndGet() % 3 != 0;
    JsonMapper mapper = new JsonMapper();
    List<Integer> unreservedIndexes = new CopyOnWriteArrayList<>();
    node.outcomes =
        value -> {
          int index = Integer.parseInt(value.substring(value.indexOf(':') + 1));
          if (index % batchRowCount == 0
              && index
                  >= mapper
                      .readValue(node.getCheckpointText(), Checkpoint.class)
                      .reservedRowCount()) {
            unreservedIndexes.add(index);
          }
          return Outcome.COMMITTED;
        };

    Importer.Summary summary =
        importRows(
            IntStream.range(0, 25_000)
                .mapToObj(index -> (char) (0x100 + index) + ":" + index)
                .toArray(String[]::new));

    assertThat(summary.rowCount()).isEqualTo(25_000);
    assertThat(unreservedIndexes).isEmpty();
  }
}
