package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * At W = 3, a write is acknowledged with the vote of a voter that then restarts. A handoff keeps
 * that voter and the reader from voting for it afterwards.
 */
class RestartedVoterGateTest {
  private static final int KEY = 0;
  private static final byte[] VALUE = {1};
  private static final int READER = 0;
  private static final int CLOSED_VOTER = 1;
  private static final int RESTARTED_VOTER = 2;
  private static final int OTHER_VOTER = 3;
  private static final int COORDINATOR = 4;

  private final ScriptedShard source;

  RestartedVoterGateTest() {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(20, 20, 20, 20, 20, 20, 20, 20, 20, 20);
    scenario.maxHoldNanos = 60 * MILLISECOND;
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(3 * SECOND, new SlotMove(1, 0, 1, slots)));
    source = new ScriptedShard(scenario);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readWaitsForAnEntryThatAnEarlierIncarnationVotedFor(boolean cutsVotersAgain) {
    source.writeKey(KEY, VALUE);
    long version = writeKeyDuringClosing();

    source.killNode(RESTARTED_VOTER, 0);
    changeCuts(List.of(RESTARTED_VOTER), List.of(READER, CLOSED_VOTER), -1);
    changeCuts(List.of(READER, CLOSED_VOTER), List.of(RESTARTED_VOTER), -1);
    source.runUntil(() -> source.getNode(RESTARTED_VOTER).getProcess() != null);
    source.runUntil(() -> source.getReplica(RESTARTED_VOTER).getState() != ReplicaState.RECOVERING);
    // Without a write quorum of disks, the slots cannot reopen.
    for (int index : List.of(CLOSED_VOTER, OTHER_VOTER, COORDINATOR)) {
      source.getNode(index).getDiskConditions().throttleNanos += 10 * SECOND;
    }
    changeCuts(List.of(READER), List.of(OTHER_VOTER, COORDINATOR), -1);
    changeCuts(List.of(OTHER_VOTER, COORDINATOR), List.of(READER), -1);
    source.runUntil(() -> !source.getReplica(READER).describeStatus().toString().contains("=inf"));
    source.runFor(30);
    if (cutsVotersAgain) {
      changeCuts(List.of(OTHER_VOTER, COORDINATOR), List.of(READER), 1);
      source.runFor(40);
    }

    assertThat(getPhase(READER)).isEqualTo(MovePhase.CLOSED);
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<ReadResult> read = source.startRead(READER, KEY, Runnable::run, options);
    source.runUntil(read::isDone);
    if (read.isCompletedExceptionally()) {
      assertThat(read.exceptionNow()).hasMessageStartingWith("DEADLINE");
    } else {
      assertThat(read.join().row.version).isEqualTo(version);
    }
  }

  /** Only the coordinator and the other voter learn that the write is committed. */
  private long writeKeyDuringClosing() {
    // The slow flush withholds the entry while the peers confirm its stamp.
    source.getNode(COORDINATOR).getDiskConditions().throttleNanos += 60 * MILLISECOND;
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 10 * SECOND;
    CompletableFuture<Long> write = source.startWrite(COORDINATOR, KEY, VALUE, options);
    source.runFor(30);
    source.getNode(COORDINATOR).getDiskConditions().throttleNanos -= 60 * MILLISECOND;
    source.changeLinksFrom(COORDINATOR, link -> link.cutCount++);
    source.runUntil(() -> getPhase(READER) == MovePhase.CLOSED);
    Shard destination = source.getCluster().getShard(1);
    for (Node voter : destination.getVoters()) {
      voter.delayRestartUntil(destination.getContext().getNowNanos() + 10 * SECOND);
      voter.killProcess();
    }
    changeCuts(
        List.of(READER, CLOSED_VOTER), List.of(RESTARTED_VOTER, OTHER_VOTER, COORDINATOR), 1);
    changeCuts(List.of(RESTARTED_VOTER, OTHER_VOTER), List.of(READER, CLOSED_VOTER), 1);
    changeCuts(List.of(OTHER_VOTER), List.of(RESTARTED_VOTER), 1);
    source.runFor(30);
    changeCuts(List.of(COORDINATOR), List.of(RESTARTED_VOTER, OTHER_VOTER), -1);
    source.runUntil(
        () ->
            !"0"
                .equals(
                    source.getReplica(RESTARTED_VOTER).describeStatus().get("pending_entries")));
    changeCuts(List.of(COORDINATOR), List.of(RESTARTED_VOTER), 1);
    return source.awaitSuccess(write);
  }

  private void changeCuts(List<Integer> senderIndexes, List<Integer> receiverIndexes, int delta) {
    for (int senderIndex : senderIndexes) {
      receiverIndexes.forEach(index -> source.getLink(senderIndex, index).cutCount += delta);
    }
  }

  private MovePhase getPhase(int nodeIndex) {
    return source.getReplica(nodeIndex).getSlotAccess().getMovePhase();
  }
}
