package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.storage.RowTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Destination voter 2 has no copy at the opening, and its disk delays the slots' deletion. */
class DeferredRowsTest {
  private static final int KEY = 0;

  private final ScriptedShard source;
  private final Shard destination;
  private final List<NodeProcess> voters;
  private final long movedVersion;

  DeferredRowsTest() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(20, 20, 20);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(3 * SECOND, new SlotMove(1, 0, 1, slots)));
    source = new ScriptedShard(scenario);
    movedVersion = source.writeKey(KEY + 1, new byte[] {1});
    destination = source.getCluster().getShard(1);
    source.runUntil(() -> destination.getVoters().stream().allMatch(Node::isServing));
    voters =
        destination.getVoters().stream()
            .map(node -> Objects.requireNonNull(node.getProcess()))
            .toList();
    voters.get(2).getCatchUpThread().pauseUntil(60 * SECOND);
    throttleAllButTheLog(destination, 2);
    source.runUntil(() -> source.getCluster().getCompletedMoveCount() == 1);
    source.runFor(500);
  }

  @Test
  void repairOfAMovedRowSurvivesTheDeletion() {
    repairMovedRow(voters.get(2));

    source.runFor(40_000);

    assertThat(voters.get(2).getStorage().getRowStore().getVisibleRows().getVersion(KEY))
        .isEqualTo(movedVersion);
  }

  @Test
  void readWithoutTokenWaitsForARepairedMovedRowToSettle() {
    RequestOptions options = new RequestOptions();
    options.confidence = 0;
    options.tokenless = true;
    source.awaitSuccess(startRead(destination, voters.get(0), options));
    assertThat(startRead(destination, voters.get(0), options)).isDone();

    repairMovedRow(voters.get(0));
    source.runFor(1);

    CompletableFuture<ReadResult> read = startRead(destination, voters.get(0), options);
    source.runFor(5);
    assertThat(read).isNotDone();
    assertThat(source.awaitSuccess(read).row.version).isEqualTo(movedVersion);
  }

  private void repairMovedRow(NodeProcess process) {
    Entry row = new Entry(source.getKey(KEY), new byte[] {1}, movedVersion);
    long clock = process.getReplica().getSessionClock();
    process.getReplica().repairRows(List.of(row), clock, clock, () -> {});
  }

  @Test
  void quorumReadSeesADeferredRow() {
    source.awaitSuccess(startQuorumRead(destination, voters.get(0)));

    // Voter 0 applies no stream, so only a reply of voter 2 can show the write.
    destination.getNode(0).getDiskConditions().overloadCount++;
    destination.getNetwork().getLink(1, 0).cutCount++;
    CompletableFuture<Long> write = new CompletableFuture<>();
    voters
        .get(1)
        .getReplica()
        .submitWrite(
            source.getKey(KEY),
            new byte[] {1},
            new RequestOptions(),
            ScriptedShard.createCallback(write));
    long version = source.awaitSuccess(write);
    CompletableFuture<ReadResult> read = startQuorumRead(destination, voters.get(0));
    source.runFor(200);
    RowTable rows = voters.get(2).getStorage().getRowStore().getVisibleRows();
    assertThat(rows.getRow(KEY)).isNull();
    destination.getNode(0).getDiskConditions().overloadCount--;

    assertThat(source.awaitSuccess(read).row.version).isEqualTo(version);
    source.runUntil(() -> rows.getVersion(KEY) == version);
  }

  private static void throttleAllButTheLog(Shard shard, int nodeIndex) {
    Node node = shard.getNode(nodeIndex);
    node.getDiskConditions().throttleNanos = 10 * SECOND;
    Objects.requireNonNull(node.getProcess())
        .getStorage()
        .observeNextBatch(
            _ -> {
              node.getDiskConditions().throttleNanos = 0;
              shard
                  .getContext()
                  .events()
                  .scheduleAfter(0, () -> throttleAllButTheLog(shard, nodeIndex));
            });
  }

  private static CompletableFuture<ReadResult> startQuorumRead(Shard shard, NodeProcess process) {
    RequestOptions options = new RequestOptions();
    options.quorum = true;
    return startRead(shard, process, options);
  }

  private static CompletableFuture<ReadResult> startRead(
      Shard shard, NodeProcess process, RequestOptions options) {
    CompletableFuture<ReadResult> outcome = new CompletableFuture<>();
    ReplicaReader reader = process.getReplica().createReader(Runnable::run);
    reader.beginPipeline();
    reader.readAsync(
        shard.getKeySpace().getKey(KEY),
        shard.getKeySpace().getSlot(KEY),
        options,
        ScriptedShard.createCallback(outcome));
    return outcome;
  }
}
