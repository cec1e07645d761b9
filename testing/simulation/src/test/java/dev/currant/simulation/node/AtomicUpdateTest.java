package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static dev.currant.simulation.node.ScriptedCounter.createIncrement;
import static dev.currant.simulation.node.ScriptedCounter.createLongDeadlineOptions;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replies, versions and retries of {@code Replica.submitUpdates}. */
class AtomicUpdateTest {
  private static final long ATTEMPT_WINDOW_NANOS = 300 * MILLISECOND;

  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();

  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,2", "3,3", "4,3", "5,3", "5,4"})
  void appliesConcurrentIncrementsOfAllVoters(int replicaCount, int writeQuorum) {
    ScriptedCounter other = ScriptedCounter.startShard(new Scenario(1, replicaCount, writeQuorum));

    List<CompletableFuture<UpdateReply>> increments =
        IntStream.range(0, 5)
            .mapToObj(index -> other.startIncrement(index % replicaCount, 1))
            .toList();

    assertThat(increments)
        .map(increment -> other.shard().awaitSuccess(increment).number())
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void eachChangeOfAGroupHasItsOwnVersionAndTheLastIsThatOfTheRow() {
    List<UpdateReply> replies =
        shard.awaitSuccess(
            counter.startUpdates(
                2,
                List.of(
                    createIncrement(2),
                    createIncrement(-3),
                    createIncrement(1),
                    createIncrement(-4)),
                new RequestOptions()));

    assertThat(replies).map(UpdateReply::isApplied).containsExactly(true, false, true, false);
    long firstVersion = replies.getFirst().version();
    assertThat(firstVersion).isLessThan(getRowVersion(2));
    assertThat(replies)
        .map(UpdateReply::version)
        .containsExactly(firstVersion, firstVersion, getRowVersion(2), getRowVersion(2));
  }

  @Test
  void failedConditionKeepsTheKeysVersion() {
    shard.awaitSuccess(counter.startSet(0, 1));

    CompletableFuture<UpdateReply> winner = counter.startIncrement(0, -1);
    shard.runFor(30);
    UpdateReply concurrentLoser = shard.awaitSuccess(counter.startIncrement(0, -1));
    UpdateReply laterLoser = shard.awaitSuccess(counter.startIncrement(2, -1));

    assertThat(List.of(concurrentLoser, laterLoser)).noneMatch(UpdateReply::isApplied);
    assertThat(getRowVersion(0)).isEqualTo(shard.awaitSuccess(winner).version());
  }

  @Test
  void conditionSeesAWriteThatHasNotReachedTheSequencer() {
    shard.changeLinksTo(SEQUENCER_INDEX, link -> link.extraDelayNanos = 300 * MILLISECOND);
    shard.awaitSuccess(counter.startSet(0, 1));

    assertThat(shard.awaitSuccess(counter.startIncrement(SEQUENCER_INDEX, -1)).isApplied())
        .isTrue();
  }

  /** Bug 902. */
  @Test
  void slowRegionFailsNoUpdateInTheOthers() {
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 470 * MILLISECOND);
    shard.changeLinksTo(2, link -> link.extraDelayNanos = 470 * MILLISECOND);

    for (int count = 1; count <= 20; count++) {
      shard.runFor(2000);
      assertThat(
              shard
                  .awaitSuccess(counter.startIncrement(count % 2, 1, new RequestOptions()))
                  .number())
          .isEqualTo(count);
    }
  }

  @Test
  void retryAtAnotherVoterRepeatsTheReplyAfterTheSequencersDeath() {
    shard.awaitSuccess(counter.startSet(0, 2));
    RequestOptions first = createFirstAttempt(shard);
    UpdateReply firstReply = shard.awaitSuccess(counter.startIncrement(SEQUENCER_INDEX, -1, first));
    shard.awaitSuccess(counter.startIncrement(0, -1));
    shard.killNode(SEQUENCER_INDEX, 20_000);

    assertThat(shard.awaitSuccess(counter.startIncrement(2, -1, createRetry(first))))
        .isEqualTo(firstReply);
  }

  @Test
  void retryAppliesOnceAlthoughTheFirstAttemptArrivesLater() {
    RequestOptions first = createFirstAttempt(shard);
    CompletableFuture<UpdateReply> delayed = counter.startIncrement(2, 1, first);
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 1000 * MILLISECOND);

    assertThat(shard.awaitSuccess(counter.startIncrement(0, 1, createRetry(first))).number())
        .isOne();
    shard.runFor(2000);

    assertThat(delayed).isCompletedExceptionally();
    assertThat(counter.readValue(0)).isOne();
  }

  @Test
  void retryBehindAPlainWriteIsUnknownAndAppliesNothing() {
    RequestOptions first = createFirstAttempt(shard);
    shard.awaitSuccess(counter.startIncrement(0, 1, first));
    shard.awaitSuccess(counter.startSet(0, 100));

    CompletableFuture<UpdateReply> retry = counter.startIncrement(0, 1, createRetry(first));
    shard.runUntil(retry::isDone);

    assertThat(retry).isCompletedExceptionally();
    assertThat(retry.exceptionNow()).hasMessageStartingWith("UNKNOWN");
    assertThat(counter.readValue(0)).isEqualTo(100);
  }

  /** Bug 1382. A later update of the missing key must not hide the gap in the chain either. */
  @ParameterizedTest
  @CsvSource({"0", "1"})
  void retryBehindAPurgedDeleteIsUnknownAndAppliesNothing(int laterIncrementCount) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.purgePolicy = new PurgePolicy(true, 1000 * MILLISECOND);
    ScriptedCounter purging = ScriptedCounter.startShard(scenario);
    ScriptedShard purgingShard = purging.shard();
    RequestOptions first = createFirstAttempt(purgingShard);
    purgingShard.awaitSuccess(purging.startIncrement(0, 1, first));
    long deleteVersion = purgingShard.writeKey(0, null);
    purgingShard.runUntil(() -> purgingShard.getReplica(0).getPurgeBound() > deleteVersion);
    purgingShard.runFor(500);
    for (int count = 0; count < laterIncrementCount; count++) {
      purgingShard.awaitSuccess(purging.startIncrement(0, 1));
    }

    CompletableFuture<UpdateReply> retry = purging.startIncrement(0, 1, createRetry(first));
    purgingShard.runUntil(retry::isDone);

    assertThat(purging.readValue(0)).isEqualTo(laterIncrementCount);
    assertThat(retry.exceptionNow()).hasMessageStartingWith("UNKNOWN");
  }

  /** The dead sequencer's receipt has arrived, but its result never left its disk. */
  @Test
  void retryIgnoresTheReceiptOfALostResult() {
    CompletableFuture<UpdateReply> increment = counter.startIncrement(0, 1);
    shard.runUntil(() -> counter.getStatusNumber(0, "key_reservations") > 0);
    shard.getNode(SEQUENCER_INDEX).getDiskConditions().throttleNanos = 1000 * MILLISECOND;
    shard.runUntil(() -> counter.getStatusNumber(SEQUENCER_INDEX, "update_results") > 0);
    shard.runFor(20);
    shard.killNode(SEQUENCER_INDEX, 20_000);

    assertThat(shard.awaitSuccess(increment).number()).isOne();
    assertThat(counter.readValue(0)).isOne();
  }

  private static RequestOptions createFirstAttempt(ScriptedShard shard) {
    RequestOptions options = createLongDeadlineOptions();
    options.requestId = 42;
    options.afterClock = shard.getReplica(0).getShardClock();
    options.beforeClock = options.afterClock + ATTEMPT_WINDOW_NANOS;
    return options;
  }

  private static RequestOptions createRetry(RequestOptions firstAttempt) {
    RequestOptions options = createLongDeadlineOptions();
    options.requestId = firstAttempt.requestId;
    options.firstAfterClock = firstAttempt.afterClock;
    options.afterClock = firstAttempt.beforeClock;
    return options;
  }

  private long getRowVersion(int nodeIndex) {
    return shard
        .getProcess(nodeIndex)
        .getStorage()
        .getRowStore()
        .getVisibleRows()
        .getRow(0)
        .getVersion();
  }
}
