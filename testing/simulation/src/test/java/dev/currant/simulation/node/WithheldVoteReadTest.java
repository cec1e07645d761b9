package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of voter 0 reaches its peers after they have closed the slot. Voter 0 then dies. */
class WithheldVoteReadTest {
  private static final int KEY = 0;
  private static final byte[] VALUE = {1};

  private final ScriptedShard source;
  private final long committedVersion;

  WithheldVoteReadTest() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(20, 20, 20);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(3 * SECOND, new SlotMove(1, 0, 1, slots)));
    source = new ScriptedShard(scenario);
    committedVersion = source.writeKey(KEY, VALUE);

    var _ = source.startPendingWrite(0, KEY, VALUE, new RequestOptions());
    source.changeLinksFrom(0, link -> link.cutCount++);
    source.runUntil(() -> isClosedAt(1) && isClosedAt(2));
    Shard destination = source.getCluster().getShard(1);
    for (Node voter : destination.getVoters()) {
      voter.delayRestartUntil(destination.getContext().getNowNanos() + 10 * SECOND);
      voter.killProcess();
    }
    source.runFor(50);
    source.changeLinksFrom(0, link -> link.cutCount--);
    source.runUntil(
        () -> !"0".equals(source.getReplica(1).describeStatus().get("pending_entries")));
    source.killNode(0, 10_000);
    // Its watermarks expire. The handoff times out 380 ms after the seal.
    source.runFor(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readNeedsOnlyTheWatermarksOfPeersThatHaveNotVoted(boolean tokenless) {
    RequestOptions options = new RequestOptions();
    options.tokenless = tokenless;

    assertThat(source.awaitSuccess(readKey(options)).row.version).isEqualTo(committedVersion);
  }

  @Test
  void readFailsWithoutTheWatermarkOfAPeerThatMayHaveVoted() {
    source.getLink(2, 1).cutCount++;
    source.runFor(50);

    assertThat(readKey(new RequestOptions())).isCompletedExceptionally();
  }

  /** Known issue: see journal/bug-341-read-waits-for-a-withheld-vote.md. */
  @Test
  void expectedFailureQuorumReadWaitsForTheHandoff() {
    RequestOptions options = new RequestOptions();
    options.quorum = true;

    assertThat(readKey(options).exceptionNow()).hasMessageStartingWith("DEADLINE");
  }

  private CompletableFuture<ReadResult> readKey(RequestOptions options) {
    options.confidence = 1;
    options.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<ReadResult> read = source.startRead(1, KEY, Runnable::run, options);
    source.runUntil(read::isDone);
    assertThat(isClosedAt(1)).isTrue();
    return read;
  }

  private boolean isClosedAt(int nodeIndex) {
    return source.getReplica(nodeIndex).getSlotAccess().getMovePhase() == MovePhase.CLOSED;
  }
}
