package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.TrafficPhase;
import dev.currant.simulation.storage.KeySpace;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Voter 2 misses the release and the return of all slots, and then votes for a write of its own.
 * Voter 0 votes too, and the disk of voter 1 stalls.
 */
class OldSlotMapVoteTest {
  private static final int KEY = 0;
  private static final int READ_REPLICA = 3;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;
  private static final int STALLING_VALUE_BYTES = 5000;

  /** Voter 2 will discard the entry once its streams bring the release. */
  @Test
  void voteFromBeforeAReleaseAndAReturnCommitsNothing() {
    ScriptedShard shard = createShardWithOldVote(/* overflowsStreams= */ false);

    assertThat(isVisibleAt(shard, 0)).isFalse();
    assertThat(shard.getReplica(0).describeStatus()).containsEntry("pending_entries", "1");
  }

  /** Voter 2 never sees the release, so it keeps the entry and counts its own vote. */
  @Test
  void sessionWaitsForAnEntryWhoseIgnoredVoteCountsAtAnotherReplica() {
    ScriptedShard shard = createShardWithOldVote(/* overflowsStreams= */ true);
    shard.getLink(0, 2).maxPacketBytes = Integer.MAX_VALUE;
    shard.runUntil(() -> isVisibleAt(shard, 0));
    RequestOptions options = new RequestOptions();
    options.confidence = 0;
    options.timeoutNanos = 15 * SECOND;
    long seenVersion = readVersion(shard, 0, options);
    options.sessionClock = shard.getReplica(0).getSessionClock();
    shard.runFor(50);

    assertThat(isVisibleAt(shard, 1)).isFalse();
    assertThat(readVersion(shard, 1, options)).isPositive().isEqualTo(seenVersion);
  }

  /** A new stream can bring the same vote to a coordinator, which then counts it. */
  @Test
  void certainReadWaitsForAnEntryWithAnIgnoredVote() {
    ScriptedShard shard = createShardWithOldVote(/* overflowsStreams= */ true);
    CompletableFuture<ReadResult> read = shard.startRead(1, KEY, Runnable::run);
    shard.awaitSuccess(shard.startRead(1, 1, Runnable::run));
    shard.runUntil(read::isDone);

    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void delayedQuorumReplyDoesNotRestoreADiscardedVote() {
    ScriptedShard shard = createShardWithOldVote(/* overflowsStreams= */ false);
    shard.getNode(2).getDiskConditions().throttleNanos = 10 * SECOND;
    RequestOptions options = new RequestOptions();
    options.quorum = true;
    options.timeoutNanos = 5 * SECOND;
    shard.getLink(0, READ_REPLICA).cutCount++;
    shard.getLink(1, READ_REPLICA).cutCount++;
    shard.getLink(2, READ_REPLICA).extraDelayNanos = SECOND;
    var _ = shard.startRead(READ_REPLICA, KEY, Runnable::run, options);
    shard.runFor(50);

    // Voter 2 discards its vote, and its stream overtakes the replies that reported that vote.
    shard.getLink(2, READ_REPLICA).extraDelayNanos = 0;
    shard.getLink(1, 2).maxPacketBytes = Integer.MAX_VALUE;
    shard.runFor(1500);

    assertThat(shard.getReplica(2).getSlotAccess().getEpoch(0)).isEqualTo(2);
    assertThat(isVisibleAt(shard, 0)).isFalse();
    assertThat(isVisibleAt(shard, READ_REPLICA)).isFalse();
  }

  /** With {@code overflowsStreams}, the stalled streams to voter 2 carry only the return. */
  private static ScriptedShard createShardWithOldVote(boolean overflowsStreams) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(4, 4, 4);
    scenario.streamBufferBytes = STREAM_BUFFER_BYTES;
    scenario.addReadReplica(0);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    if (overflowsStreams) {
      // A control row lists the slots. Random ones do not compress, so it stalls a new stream too.
      slots.and(BitSet.valueOf(RandomValues.createValue(Slots.SLOT_COUNT / Byte.SIZE, 1)));
      KeySpace keySpace = new KeySpace(scenario.longKeys, scenario.keySuffix);
      IntStream.of(0, keySpace.getSlot(KEY), keySpace.getSlot(1)).forEach(slots::set);
    }
    scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(1, 0, 1, slots)));
    scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(2, 1, 0, slots)));
    scenario.oldTopologyNodeIndex = 2;
    scenario.trafficPhases.add(new TrafficPhase(0, 60 * SECOND, 0, 0, 0, 1, 0, 0, 0));
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.changeLinksTo(2, link -> link.maxPacketBytes = 1000);
    shard.writeKey(1, RandomValues.createValue(STALLING_VALUE_BYTES, -1));
    shard.runUntil(() -> shard.getReplica(0).getSlotAccess().getEpoch(0) == 2);
    if (overflowsStreams) {
      shard.runUntil(() -> shard.getReplica(0).getSlotAccess().canWrite(0));
      for (int index = 0; index < STREAM_BUFFER_BYTES / STALLING_VALUE_BYTES; index++) {
        shard.writeKey(1, RandomValues.createValue(STALLING_VALUE_BYTES, index));
      }
    }
    shard.runFor(500);

    shard.getNode(1).getDiskConditions().throttleNanos = 10 * SECOND;
    var _ = shard.startWrite(2, KEY, new byte[1], new RequestOptions());
    shard.runFor(500);
    return shard;
  }

  private static boolean isVisibleAt(ScriptedShard shard, int nodeIndex) {
    return shard.getProcess(nodeIndex).getStorage().getRowStore().getVisibleRows().getRow(KEY)
        != null;
  }

  private static long readVersion(ScriptedShard shard, int nodeIndex, RequestOptions options) {
    return shard.awaitSuccess(shard.startRead(nodeIndex, KEY, Runnable::run, options)).row.version;
  }
}
