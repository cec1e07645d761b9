package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.MockNode.Outcome;
import dev.currant.transfer.format.BackupWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports, backups and backfills beside a shard that is erased. */
class LostWritesTest extends ImportFixture {
  private static final String ERASED_GENERATION = "2-1-5";
  private static final String UPGRADED_GENERATION = "0000000000000001-199600507-3";
  private static final List<String> EARLIER_LOSS = List.of("0:1-1-3");
  private static final List<String> REMOVED_SHARD_LOSS = List.of("1:" + ERASED_GENERATION);

  /** Bug 2046. The remaining shard keeps its generation. */
  @Test
  void importStopsIfARemovedShardHasLostWrites() {
    setLosses(EARLIER_LOSS, List.of());
    node.outcomes =
        _ -> {
          setLosses(EARLIER_LOSS, REMOVED_SHARD_LOSS);
          return Outcome.COMMITTED;
        };
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThatIllegalStateException()
          .isThrownBy(() -> importRows("a1"))
          .withMessageContainingAll("erased", ERASED_GENERATION);
      trustsRemovedShards = true;
    }
  }

  @Test
  void importResumesAfterAShardWasRemovedWithoutANewLoss() throws Exception {
    reconnectClient(1);
    setLosses(List.of(), REMOVED_SHARD_LOSS);
    confirmRows("a1");
    reconnectClient(0);
    node.removalStep = 4;
    setLosses(REMOVED_SHARD_LOSS, REMOVED_SHARD_LOSS);

    assertThat(importRows("a1", "b1").resumedRowCount()).isEqualTo(1);
  }

  @Test
  void importAdoptsTheFirstHistoryAfterTheUpgrade() throws Exception {
    confirmRows("a1");
    setLosses(EARLIER_LOSS, List.of());
    confirmRows("a1", "b1");
    setLosses(EARLIER_LOSS, REMOVED_SHARD_LOSS);

    assertThatIllegalStateException()
        .isThrownBy(() -> importRows("a1", "b1", "c1"))
        .withMessageContaining("erased");
  }

  @Test
  void shardWithAKnownLossMayGetSlotsAgain() throws Exception {
    setLosses(List.of(), REMOVED_SHARD_LOSS);
    ClusterReader cluster = new ClusterReader(client, runtime);
    GenerationCheck check = GenerationCheck.fetchInitialCheck(cluster);
    node.generation = ERASED_GENERATION;

    assertThat(check.findsLoss(cluster)).isFalse();
  }

  /** Bug 2046. Below feature level 3, nothing shows whether the removed shard had a loss. */
  @Test
  void importStopsAtARemovalBeforeFinalization() throws Exception {
    ClusterReader cluster = new ClusterReader(client, runtime);
    GenerationCheck check = new GenerationCheck(List.of("1-0-0", "2-0-0"), List.of(), null, null);

    assertThatIllegalStateException()
        .isThrownBy(() -> check.checkCluster(cluster, /* trustsRemovedShards= */ false))
        .withMessageContaining("--trust-removed-shards");
    check.checkCluster(cluster, /* trustsRemovedShards= */ true);
  }

  /** Bug 2046. */
  @Test
  void backupFailsAtARemovalBeforeFinalization(@TempDir Path directory) {
    Path file = directory.resolve("shop.backup");
    ProgressDisplay display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false);
    Exporter.WriterFactory removingFactory =
        output -> {
          node.removalStep = 4;
          return new BackupWriter(output);
        };

    assertThatIOException()
        .isThrownBy(
            () ->
                Exporter.exportRows(client, file, removingFactory, display, runtime.getWallNanos()))
        .withMessageContaining("has removed a shard");
    assertThat(file).doesNotExist();
  }

  /** Bug 2341. */
  @Test
  void firstStartOfAnEarlierFormatIsNoLoss() throws Exception {
    setLosses(List.of(), List.of());
    node.generation = UPGRADED_GENERATION;
    BackfillCheck.requireWholeHistory(client, PurgedKeyPolicy.FAIL);

    GenerationCheck check = new GenerationCheck(List.of("2-0-0"), List.of(), null, List.of());
    assertThatNoException()
        .as("the shard gets slots again")
        .isThrownBy(
            () ->
                check.advanceTo(
                    List.of("2-0-0", UPGRADED_GENERATION), /* trustsRemovedShards= */ true));
  }

  /** Bug 2060. The loss has a clock of {@code lossOffsetSeconds} after the command's start. */
  @ParameterizedTest
  @CsvSource({"-5, false", "5, true", "3600, false"})
  void backupFailsIfItsFirstRequestWaitedForTheErasure(
      int lossOffsetSeconds, boolean expectsFailure, @TempDir Path directory) {
    long startNanos = runtime.getWallNanos() - TimeUnit.SECONDS.toNanos(10);
    node.generation = "2-1-%x".formatted(startNanos + TimeUnit.SECONDS.toNanos(lossOffsetSeconds));
    Path file = directory.resolve("shop.backup");
    ProgressDisplay display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false);

    Throwable failure =
        catchThrowable(
            () -> Exporter.exportRows(client, file, BackupWriter::new, display, startNanos));

    assertThat(failure != null).isEqualTo(expectsFailure);
    assertThat(Files.exists(file)).isEqualTo(!expectsFailure);
  }

  /** Bug 2047. */
  @Test
  void markerStopsARerunWhoseRecordWasErased(@TempDir Path directory) throws Exception {
    JobMarker marker = new JobMarker(directory, client, "default", input);
    assertThat(marker.tryWriteMarker(openJob())).isTrue();
    interruptAtLastRow("a1", "b1");
    node.jobRows.clear();
    assertThatNoException()
        .as("another machine has finished the job")
        .isThrownBy(() -> marker.checkJob(openJob()));
    node.generation = "2-0-0";
    assertThatNoException()
        .as("the cluster was created anew")
        .isThrownBy(() -> marker.checkJob(openJob()));
    node.generation = ERASED_GENERATION;

    assertThatIllegalStateException()
        .isThrownBy(() -> marker.checkJob(openJob()))
        .withMessageContaining("--restart");
    restarts = true;
    marker.checkJob(openJob());
    marker.deleteMarker();
    assertThat(directory).isEmptyDirectory();
  }

  /** Bug 2047. The rerun has no marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunOnAnotherMachineStopsUntilTheLossIsIgnored(boolean hasLossHistory) throws Exception {
    LostJobCheck check = new LostJobCheck(client, runtime, "default");
    node.scansRows = true;
    interruptAtLastRow("a1", "b1");
    for (String generation : List.of(ERASED_GENERATION, "3-1-9")) {
      node.jobRows.keySet().removeIf(key -> !key.endsWith("ignored-losses"));
      node.generation = generation;
      if (hasLossHistory) {
        setLosses(List.of("0:" + generation), List.of("0:" + generation));
      }
      assertThatIllegalStateException()
          .isThrownBy(() -> check.checkJob(openJob()))
          .withMessageContainingAll("--restart", "--ignore-lost-jobs");
      restarts = true;
      check.checkJob(openJob());
      restarts = false;
      check.ignoreLosses();
      check.checkJob(openJob());
    }
  }

  /** Bug 2370. Shard 1 was added after the erasure of shard 0, below feature level 3. */
  @Test
  void rerunStopsAlthoughAnAddedShardHasNoLoss() throws Exception {
    node.scansRows = true;
    node.setValue("a", "later");
    CurrantClient grownClient =
        (CurrantClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CurrantClient.class},
                (_, method, arguments) -> {
                  try {
                    return method.getName().equals("fetchShardGenerations")
                        ? List.of(ERASED_GENERATION, "3-0-0")
                        : method.invoke(client, arguments);
                  } catch (InvocationTargetException exception) {
                    throw exception.getCause();
                  }
                });

    assertThatIllegalStateException()
        .isThrownBy(() -> new LostJobCheck(grownClient, runtime, "default").checkJob(openJob()))
        .withMessageContaining("--ignore-lost-jobs");
  }

  /** An expected failure of bug 2370: the rerun should stop after the finalization too. */
  @Test
  void knownIssueSlotsThatMovedBeforeFinalizationHideALostRecord() throws Exception {
    node.scansRows = true;
    interruptAtLastRow("a1", "b1");
    node.jobRows.clear();
    setLosses(List.of("0:" + ERASED_GENERATION), List.of());

    assertThatNoException()
        .isThrownBy(() -> new LostJobCheck(client, runtime, "default").checkJob(openJob()));
  }

  @Test
  void firstRunNeedsNoOptionIfNoRecordOrNoLaterWriteCanBeLost() throws Exception {
    LostJobCheck check = new LostJobCheck(client, runtime, "default");
    node.scansRows = true;
    setLosses(EARLIER_LOSS, EARLIER_LOSS);
    assertThatNoException().as("an empty cluster").isThrownBy(() -> check.checkJob(openJob()));
    node.setValue("a", "later");
    setLosses(List.of(), REMOVED_SHARD_LOSS);
    assertThatNoException().as("an intact copy").isThrownBy(() -> check.checkJob(openJob()));
    node.slotLosses = null;
    node.generation = UPGRADED_GENERATION;
    assertThatNoException().as("an upgraded shard").isThrownBy(() -> check.checkJob(openJob()));
  }

  /** Bug 2045. */
  @Test
  void backupFailsIfARemovedShardHasLostWrites(@TempDir Path directory) {
    setLosses(List.of(), List.of());
    Path file = directory.resolve("shop.backup");
    ProgressDisplay display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false);
    Exporter.WriterFactory erasingFactory =
        output -> {
          setLosses(List.of(), REMOVED_SHARD_LOSS);
          return new BackupWriter(output);
        };

    assertThatIOException()
        .isThrownBy(
            () ->
                Exporter.exportRows(client, file, erasingFactory, display, runtime.getWallNanos()))
        .withMessageContaining("erased");
    assertThat(file).doesNotExist();
  }

  /** Bug 2040. */
  @Test
  void backfillNeedsTheOptionAfterTheErasedShardWasRemoved() {
    setLosses(List.of(), REMOVED_SHARD_LOSS);

    assertThatIllegalStateException()
        .isThrownBy(() -> BackfillCheck.requireWholeHistory(client, PurgedKeyPolicy.FAIL))
        .withMessageContaining("--purged-keys=write");
  }

  /** Bug 2045. */
  @Test
  void backupThatSpansAnErasureKeepsTheEarlierFile(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("shop.backup"), "earlier");
    ProgressDisplay display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false);
    Exporter.WriterFactory erasingFactory =
        output -> {
          node.generation = ERASED_GENERATION;
          return new BackupWriter(output);
        };

    assertThatIOException()
        .isThrownBy(
            () ->
                Exporter.exportRows(client, file, erasingFactory, display, runtime.getWallNanos()))
        .withMessageContaining("erased");
    assertThat(file).hasContent("earlier");

    Exporter.exportRows(client, file, BackupWriter::new, display, runtime.getWallNanos());
    assertThat(Backups.checkFile(file, display)).isZero();
  }

  /** Bug 2040. */
  @Test
  void backfillNeedsTheOptionOnceAShardHasLostWrites() throws Exception {
    BackfillCheck.requireWholeHistory(client, PurgedKeyPolicy.FAIL);
    node.generation = ERASED_GENERATION;

    assertThatIllegalStateException()
        .isThrownBy(() -> BackfillCheck.requireWholeHistory(client, PurgedKeyPolicy.FAIL))
        .withMessageContaining("--purged-keys=write");
    BackfillCheck.requireWholeHistory(client, PurgedKeyPolicy.WRITE);
  }
}
