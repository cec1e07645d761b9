package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A voter is suspended with its clocks, and hears only one peer afterwards. */
class StopBesideReadReplicaTest {
  private static final int KEY = 0;
  private static final int STOPPED_VOTER = 1;
  private static final int OTHER_VOTER = 2;
  private static final int READ_REPLICA = 3;
  private static final byte[] VALUE = {1};

  @Test
  void packetOfAReadReplicaRevealsTheStop() {
    assertThat(isReadStaleAfterPacketsFrom(READ_REPLICA)).isFalse();
  }

  @Test
  void packetOfAVoterRevealsTheStop() {
    assertThat(isReadStaleAfterPacketsFrom(OTHER_VOTER)).isFalse();
  }

  private static boolean isReadStaleAfterPacketsFrom(int senderIndex) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(20, 20, 20);
    scenario.holdMarginNanos = 200 * MILLISECOND;
    scenario.addReadReplica(STOPPED_VOTER);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.writeKey(KEY, VALUE);

    shard.changeLinksTo(STOPPED_VOTER, link -> link.cutCount++);
    // A packet that arrives during the stop would reveal it.
    shard.runFor(15);
    shard.suspendNode(STOPPED_VOTER, 1000, true);
    shard.runFor(100);
    CompletableFuture<Long> write = shard.startWrite(0, KEY, VALUE, new RequestOptions());
    shard.runFor(900);
    assertThat(write).isCompleted();
    shard.getLink(senderIndex, STOPPED_VOTER).cutCount--;
    shard.runFor(50);

    CompletableFuture<ReadResult> read = shard.startRead(STOPPED_VOTER, KEY, Runnable::run);
    shard.runUntil(read::isDone);
    return !read.isCompletedExceptionally() && read.join().row.version < write.join();
  }
}
