package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.RowBatch;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The voters' rules. Voter 1 is the sequencer, voter 0 grants, and voter 2 has the competing entry.
 */
class ReservationTest {
  private static final int GRANTOR_INDEX = 0;
  private static final int WRITER_INDEX = 2;

  enum GrantorFault {
    NONE,
    RESTART,
    EMPTY_DISK
  }

  private final Scenario scenario = createScenario();
  private final ScriptedCounter counter = ScriptedCounter.startShard(scenario);
  private final ScriptedShard shard = counter.shard();

  private static Scenario createScenario() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.addReadReplica(WRITER_INDEX);
    return scenario;
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "NONE, 2500", "RESTART, 500", "EMPTY_DISK, 500"})
  void discardsWriteBelowACommittedResult(GrantorFault fault, long delayMillis) {
    CompletableFuture<Long> write = counter.startPendingSet(WRITER_INDEX, 100);
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount++);
    assertThat(shard.awaitSuccess(counter.startIncrement(SEQUENCER_INDEX, 1)).number()).isOne();
    shard.runFor(delayMillis);

    injectFault(fault);
    shard.getLink(WRITER_INDEX, GRANTOR_INDEX).cutCount--;
    shard.runUntil(write::isDone);

    assertThat(write).isCompletedExceptionally();
    assertThat(write.exceptionNow())
        .hasMessageStartingWith("UNKNOWN an atomic update of the key overtook");
    assertThat(healAndReadValue()).isOne();
  }

  /** The grantor hears the write long before the result, which has missed that write. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "RESTART"})
  void withholdsVoteUntilARewriteHasReplacedTheDelayedResult(GrantorFault fault) {
    CompletableFuture<Long> write = counter.startPendingSet(WRITER_INDEX, 100);
    CompletableFuture<UpdateReply> increment = computeResultWithoutTheWriter();

    injectFault(fault);
    shard.getLink(WRITER_INDEX, GRANTOR_INDEX).cutCount--;
    shard.runFor(2000);

    assertThat(write).isCompletedExceptionally();
    assertThat(counter.readValue(GRANTOR_INDEX)).isEqualTo(100);
    assertThat(healAndReadValue()).isEqualTo(increment.isCompletedExceptionally() ? 100 : 101);
  }

  @Test
  void voterWithAnEmptyDiskCopiesTheReservationsOfItsDonors() {
    CompletableFuture<Long> write = counter.startPendingSet(WRITER_INDEX, 100);
    CompletableFuture<UpdateReply> increment = computeResultWithoutTheWriter();

    injectFault(GrantorFault.EMPTY_DISK);
    shard.getLink(WRITER_INDEX, GRANTOR_INDEX).cutCount--;
    shard.getLink(SEQUENCER_INDEX, GRANTOR_INDEX).cutCount--;

    shard.runUntil(write::isDone);

    assertThat(healAndReadValue()).isOne();
    assertThat(shard.awaitSuccess(increment).number()).isOne();
    assertThat(write).isCompletedExceptionally();
    assertThat(write.exceptionNow())
        .hasMessageStartingWith("UNKNOWN an atomic update of the key overtook");
  }

  /** A plain row hides the second sequencer's result by the time that the first one's arrives. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "RESTART"})
  void discardsDelayedResultBelowAPlainRow(GrantorFault fault) {
    CompletableFuture<UpdateReply> delayed = counter.startIncrement(SEQUENCER_INDEX, 1);
    isolateSequencerAtItsResult();
    assertThat(shard.awaitSuccess(counter.startIncrement(GRANTOR_INDEX, 10)).number())
        .isEqualTo(10);
    shard.awaitSuccess(counter.startSet(GRANTOR_INDEX, 100));

    injectFault(fault);
    shard.runUntilServing();

    assertThat(healAndReadValue()).isEqualTo(100);
    assertThat(delayed).isCompletedExceptionally();
  }

  @Test
  void keepsTheOtherRowsOfABatchWithADiscardedRow() {
    RowBatch rows = new RowBatch(0);
    for (int keyIndex = 0; keyIndex < 2; keyIndex++) {
      byte[] key = shard.getKey(keyIndex);
      assertThat(rows.tryAddRow(key, ScriptedCounter.formatValue(100), Slots.computeSlot(key)))
          .isTrue();
    }
    CompletableFuture<Long> batch = new CompletableFuture<>();
    shard
        .getReplica(WRITER_INDEX)
        .submitBatch(
            rows, ScriptedCounter.createLongDeadlineOptions(), ScriptedShard.createCallback(batch));
    shard.runStepwiseUntil(() -> shard.getPendingCount(WRITER_INDEX) > 0);
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount++);
    shard.awaitSuccess(counter.startIncrement(SEQUENCER_INDEX, 1));

    assertThat(healAndReadValue()).isOne();
    assertThat(batch).isCompletedExceptionally();
    assertThat(shard.listHoldersAfterRecovery(1)).hasSize(scenario.getNodeCount());
  }

  /**
   * No voter serves before its withheld entry has ended, so one that only votes must rewrite the
   * key.
   */
  @Test
  void shardRestartsWithAnAbandonedReservation() {
    var _ = counter.startPendingSet(WRITER_INDEX, 100);
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount++);
    shard.getLink(GRANTOR_INDEX, SEQUENCER_INDEX).extraDelayNanos = 20 * MILLISECOND;
    var _ = counter.startIncrement(SEQUENCER_INDEX, 1);
    shard.runUntil(() -> counter.getStatusNumber(GRANTOR_INDEX, "key_reservations") > 0);
    shard.runFor(15);

    for (int voterIndex = 0; voterIndex < scenario.replicaCount; voterIndex++) {
      shard.killNode(voterIndex, 1);
    }

    assertThat(healAndReadValue()).isIn(0L, 100L);
  }

  private CompletableFuture<UpdateReply> computeResultWithoutTheWriter() {
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount++);
    shard.getLink(SEQUENCER_INDEX, WRITER_INDEX).cutCount++;
    CompletableFuture<UpdateReply> increment = counter.startIncrement(SEQUENCER_INDEX, 1);
    shard.runStepwiseUntil(() -> counter.getStatusNumber(SEQUENCER_INDEX, "update_results") > 0);
    shard.changeLinksFrom(SEQUENCER_INDEX, link -> link.cutCount++);
    return increment;
  }

  private void isolateSequencerAtItsResult() {
    shard.runStepwiseUntil(() -> counter.getStatusNumber(SEQUENCER_INDEX, "update_results") > 0);
    shard.changeLinksFrom(SEQUENCER_INDEX, link -> link.cutCount++);
    shard.changeLinksTo(SEQUENCER_INDEX, link -> link.cutCount++);
  }

  private void injectFault(GrantorFault fault) {
    switch (fault) {
      case NONE -> {}
      case RESTART -> shard.killNode(GRANTOR_INDEX, 1);
      case EMPTY_DISK -> shard.restartWithDisk(GRANTOR_INDEX, new Disk(scenario.keyCount));
    }
  }

  /** Also asserts that no member keeps a pending entry or a reservation. */
  private long healAndReadValue() {
    for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
      shard.changeLinksFrom(nodeIndex, link -> link.cutCount = 0);
    }
    shard.runFor(4500);
    for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
      assertThat(shard.getPendingCount(nodeIndex))
          .as("pending entries of node %d", nodeIndex)
          .isZero();
      assertThat(counter.getStatusNumber(nodeIndex, "key_reservations")).isZero();
    }
    return counter.readValue(GRANTOR_INDEX);
  }
}
