package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Expected failures: see journal/bug-1748-unknown-beside-a-healthy-quorum.md. */
class HealthyQuorumUnknownTest {
  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();

  @Test
  void delayedWriteSucceedsAtAVoterThatKeptRunning() {
    assertThat(delayWriteOfVoter2(/* restartsVoter= */ false)).isCompleted();
  }

  @Test
  void knownIssueDelayedWriteGetsUnknownAtARestartedVoter() {
    assertThat(delayWriteOfVoter2(/* restartsVoter= */ true).exceptionNow())
        .hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void retryOfAnAppliedUpdateGetsItsReply() {
    assertThat(loseReplyToVoter2(/* writesKey= */ false)).isCompleted();
  }

  @Test
  void knownIssueRetryGetsUnknownAfterAPlainWrite() {
    assertThat(loseReplyToVoter2(/* writesKey= */ true).exceptionNow())
        .hasMessageContaining("first attempt is lost");
  }

  /** The write reaches voter 1 late, and voter 0 never. */
  private CompletableFuture<Long> delayWriteOfVoter2(boolean restartsVoter) {
    CompletableFuture<Long> write = counter.startPendingSet(2, 1);
    shard.changeLinksFrom(2, link -> link.cutCount++);
    if (restartsVoter) {
      shard.killNode(1, /* downMillis= */ 1);
    }
    shard.runFor(2000);
    shard.getLink(2, 1).cutCount--;
    shard.runUntil(write::isDone);
    return write;
  }

  /** The sequencer applies the update and dies, while voter 2 receives nothing. */
  private CompletableFuture<UpdateReply> loseReplyToVoter2(boolean writesKey) {
    CompletableFuture<UpdateReply> update = counter.startIncrement(2, 1);
    shard.runUntil(() -> counter.getStatusNumber(SEQUENCER_INDEX, "update_results") > 0);
    shard.changeLinksTo(2, link -> link.cutCount++);
    shard.runFor(30);
    shard.killNode(SEQUENCER_INDEX, /* downMillis= */ 20_000);
    CompletableFuture<Long> write =
        writesKey ? counter.startSet(0, 5) : CompletableFuture.completedFuture(0L);
    shard.changeLinksTo(2, link -> link.cutCount--);
    shard.awaitSuccess(write);
    shard.runUntil(update::isDone);
    return update;
  }
}
