package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.PeerTransport;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Reads at a read replica that has lost streams. */
class LostStreamReadTest {
  private static final int READ_REPLICA = 3;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final ScriptedShard shard;

  LostStreamReadTest() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.streamBufferBytes = STREAM_BUFFER_BYTES;
    scenario.addReadReplica(0);
    shard = new ScriptedShard(scenario);
    shard.runFor(2000);
  }

  @Test
  void readDoesNotWaitForAPendingEntryBelowTheVisibleRow() {
    loseStreamsAfterOneVote();
    long version = shard.writeKey(0, new byte[1]);

    assertThat(shard.awaitSuccess(startReadAfterHealing()).row.version).isEqualTo(version);
  }

  /** Bug 74. After {@code UNAVAILABLE}, the server or the client asks another copy. */
  @Test
  void valueThatOnlyTheCatchUpCanBringIsRefusedBeforeTheDeadline() {
    loseStreamsAfterOneVote();
    shard.writeKey(0, RandomValues.createValue(PeerTransport.MAX_PACKET_BYTES, 1));

    CompletableFuture<ReadResult> read = startReadAfterHealing();
    shard.runUntil(read::isDone);

    assertThat(read.exceptionNow()).hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void answerOfOneVoterProvesNothing() {
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount++);
    shard.getLink(2, READ_REPLICA).cutCount--;
    shard.getLink(0, 2).cutCount++;
    shard.getLink(1, 2).cutCount++;
    shard.writeKey(0, new byte[1]);

    CompletableFuture<ReadResult> read = shard.startRead(READ_REPLICA, 0, Runnable::run);
    shard.runUntil(read::isDone);

    assertThat(read).isCompletedExceptionally();
  }

  /** The silent voter may have voted, and the coordinator holds the vote's first firm time. */
  @Test
  void voteThatANewStreamRepeatsDoesNotReopenTheGate() {
    shard.getLink(1, READ_REPLICA).cutCount++;
    shard.runFor(1000);
    var _ = shard.startPendingWrite(0, 0, new byte[1], new RequestOptions());
    for (int voterIndex = 1; voterIndex < 3; voterIndex++) {
      shard.getLink(0, voterIndex).cutCount++;
      shard.getLink(READ_REPLICA, voterIndex).cutCount++;
    }
    shard.getLink(0, READ_REPLICA).unlistedCount++;
    shard.getProcess(0).updateReadReplicas();
    shard.runFor(250);
    shard.getLink(0, READ_REPLICA).unlistedCount--;
    shard.getProcess(0).updateReadReplicas();

    for (int count = 0; count < 150; count++) {
      assertThat(shard.startRead(READ_REPLICA, 0, Runnable::run)).isNotDone();
      shard.runFor(1);
    }
  }

  /**
   * As above, but voter 2 hears the read replica until the new stream opens, so its watermarks do
   * not expire first. The read of another key shows that only the pending entry blocks the read.
   */
  @Test
  void repeatedVoteBlocksReadsWhileTheWatermarksAreValid() {
    shard.getLink(1, READ_REPLICA).cutCount++;
    shard.runFor(1000);
    var _ = shard.startPendingWrite(0, 0, new byte[1], new RequestOptions());
    shard.getLink(0, 1).cutCount++;
    shard.getLink(0, 2).cutCount++;
    shard.getLink(0, READ_REPLICA).unlistedCount++;
    shard.getProcess(0).updateReadReplicas();
    shard.runFor(250);
    shard.getLink(0, READ_REPLICA).unlistedCount--;
    shard.getProcess(0).updateReadReplicas();
    waitUntilEntryIsPending();
    // A relay of the entry would complete it.
    shard.getLink(READ_REPLICA, 1).cutCount++;
    shard.getLink(READ_REPLICA, 2).cutCount++;

    int localReadCount = 0;
    for (int count = 0; count < 150; count++) {
      assertThat(shard.startRead(READ_REPLICA, 0, Runnable::run)).isNotDone();
      if (shard.startRead(READ_REPLICA, 1, Runnable::run).state() == Future.State.SUCCESS) {
        localReadCount++;
      }
      shard.runFor(1);
    }
    assertThat(localReadCount).as("local reads of the other key").isPositive();
  }

  @Test
  void entryThatOnlyADeadVoterAndTheReadReplicaKnowIsCompleted() {
    var _ = shard.startPendingWrite(0, 0, new byte[1], new RequestOptions());
    shard.getLink(0, 1).cutCount++;
    shard.getLink(0, 2).cutCount++;
    shard.runFor(30);
    shard.killNode(0, 10_000);
    shard.runFor(1000);

    assertThat(shard.awaitSuccess(shard.startRead(READ_REPLICA, 0, Runnable::run)).row.version)
        .isPositive();
  }

  @Test
  void answerOfAWipedVoterProvesNothing() {
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount++);
    shard.changeLinksTo(2, link -> link.cutCount++);
    shard.writeKey(0, new byte[1]);
    // Voter 0 stays reachable, so that the read asks the peers, but it gets no request.
    shard.getLink(0, 1).cutCount++;
    shard.getLink(0, 2).cutCount++;
    shard.getLink(READ_REPLICA, 0).cutCount++;
    shard.restartWithDisk(1, new Disk(1));
    shard.runFor(1000);
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount--);
    shard.changeLinksTo(2, link -> link.cutCount--);
    shard.runFor(500);

    CompletableFuture<ReadResult> read = shard.startRead(READ_REPLICA, 0, Runnable::run);
    shard.runUntil(read::isDone);

    assertThat(read).isCompletedExceptionally();
  }

  private void loseStreamsAfterOneVote() {
    shard.pauseCatchUp(READ_REPLICA, 10_000);
    var _ = shard.startWrite(0, 0, new byte[1], new RequestOptions());
    waitUntilEntryIsPending();
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount++);
  }

  private void waitUntilEntryIsPending() {
    shard.runUntil(
        () -> "1".equals(shard.getReplica(READ_REPLICA).describeStatus().get("pending_entries")));
  }

  private CompletableFuture<ReadResult> startReadAfterHealing() {
    shard.writeKey(1, RandomValues.createValue(2 * STREAM_BUFFER_BYTES, 2));
    shard.runFor(200);
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount--);
    shard.runFor(200);
    return shard.startRead(READ_REPLICA, 0, Runnable::run);
  }
}
