package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The expiry of one key, over links of 12, 70 and 62 ms. */
class ExpiryTest {
  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();

  @Test
  void readsAcrossTheDeadlineWaitOnlyForTheClockError() {
    long deadlineClock = counter.setWithTtl(5, 1000);
    counter.runUntilClock(deadlineClock - 10 * MILLISECOND);
    List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
    for (int millis = 0; millis < 30; millis++) {
      reads.add(counter.startPlainRead(millis % 3));
      shard.runFor(1);
      assertThat(reads.subList(0, Math.max(0, millis - 7))).allMatch(CompletableFuture::isDone);
    }
    assertThat(reads.subList(0, 5)).allMatch(read -> read.join().row.copyValue() != null);
    assertThat(reads.subList(12, 22)).allMatch(read -> read.join().row.copyValue() == null);
    assertThat(counter.getRow(0).getValue()).as("the tombstone is still in flight").isNotNull();
    assertThat(reads.get(12).join().row.version).isGreaterThan(reads.getFirst().join().row.version);
  }

  @Test
  void updateOfAPromisedRowWaitsForTheDeadline() {
    long deadlineClock = counter.setWithTtl(5, 1000);
    counter.runUntilClock(deadlineClock - 40 * MILLISECOND);
    UpdateReply reply = shard.awaitSuccess(counter.startIncrement(0, 1, new RequestOptions()));
    assertThat(reply.number()).isOne();
    assertThat(reply.version()).isGreaterThan(deadlineClock);
  }

  @Test
  void updateOfAFinalRowWaitsForTheDeadline() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.initialFeatureLevel = FeatureLevel.RELEASE_0_3;
    ScriptedCounter counter = ScriptedCounter.startShard(scenario);
    ScriptedShard shard = counter.shard();
    long deadlineClock = counter.setWithTtl(5, 1000);
    shard.runStepwiseUntil(() -> counter.getRow(0).getAttributes().isDeadlineFinal());
    UpdateReply reply = shard.awaitSuccess(counter.startIncrement(0, 1, new RequestOptions()));
    assertThat(reply.number()).isOne();
    assertThat(reply.version()).isGreaterThan(deadlineClock);
  }

  @Test
  void keyThatIsPersistedBeforeTheRewriteStays() {
    counter.runUntilClock(counter.setWithTtl(5, 1000) - 450 * MILLISECOND);
    shard.awaitSuccess(
        counter.startUpdates(
            2, List.of(new Update.Expire(Expiry.NONE, 0, false)), new RequestOptions()));
    shard.runFor(1000);
    assertThat(counter.readValue(0)).isEqualTo(5);
  }

  @Test
  void readExpiresTheKeyIfTheSequencerDiesBeforeItsRewrite() {
    long deadlineClock = counter.setWithTtl(5, 1000);
    counter.runUntilClock(deadlineClock - 260 * MILLISECOND);
    shard.killNode(SEQUENCER_INDEX, /* downMillis= */ 5000);
    counter.runUntilClock(deadlineClock);
    assertThat(counter.getRow(2).getAttributes().isDeadlineFinal()).isFalse();
    assertThat(shard.awaitSuccess(counter.startPlainRead(2)).row.copyValue()).isNull();
  }

  @Test
  void keyThatExpiresWhileAllNodesAreDownIsDeletedWithoutARead() {
    counter.setWithTtl(5, 1000);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      shard.killNode(nodeIndex, /* downMillis= */ 2000);
    }
    shard.runFor(2000);
    shard.runUntilServing();
    shard.runUntil(
        () -> counter.getRow(0).getValue() == null && counter.getRow(2).getValue() == null);
  }
}
