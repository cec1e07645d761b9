package dev.currant.server.replica;

import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowBatch;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.SlotMap;
import dev.currant.storage.peer.ReplicaAccess;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * One incarnation of the replica and the storage that was opened for it.
 *
 * @param executor runs tasks on the replica thread
 * @param overloadSignal true while client requests wait for an I/O thread
 * @param replyBacklogSignal true while replies wait for the network
 */
public record ReplicaInstance(
    Replica replica,
    ReplicaStorage storage,
    Executor executor,
    BooleanSupplier overloadSignal,
    BooleanSupplier replyBacklogSignal)
    implements ReplicaAccess {

  @Override
  public long getClock() {
    return replica.getSessionClock();
  }

  @Override
  public long getPurgeBound() {
    return replica.getPurgeBound();
  }

  @Override
  public boolean isServing() {
    return replica.getState() == ReplicaState.SERVING;
  }

  @Override
  public boolean isReadLatencyHigh() {
    return overloadSignal.getAsBoolean();
  }

  @Override
  public boolean hasCongestedLink() {
    return replica.hasCongestedLink() || replyBacklogSignal.getAsBoolean();
  }

  /**
   * Returns whether the row cache is filling, and another copy would be faster. A read replica
   * always is, and a copy in another region only once the disk has fallen behind.
   */
  public boolean hasSlowColdCache(boolean regionHasReadReplica) {
    return regionHasReadReplica
        ? storage.cacheWarmingCheck().test(Long.MAX_VALUE)
        : storage.rowStore().isOverloadedDuringFill();
  }

  /** Tells the replica its shard's moves, and the size of the cluster. */
  public void applyTopology(NodeConfig config) {
    executor.execute(createTopologyUpdate(replica, config));
  }

  /** The result runs on the replica thread. */
  static Runnable createTopologyUpdate(Replica replica, NodeConfig config) {
    SlotMove activeMove = config.getTopology().findActiveMove(config.getNode().shard());
    SlotMap map = new SlotMap(config.getTopology());
    CompletedMoves completedMoves =
        new CompletedMoves(slot -> map.getOwner(slot) == config.getNode().shard(), map::getEpoch);
    return () -> {
      replica.setAnsweringNodeCount(config.getTopology().countAnsweringNodes());
      replica.setActiveMove(activeMove, completedMoves);
    };
  }

  @Override
  public SlotAccess getSlotAccess() {
    return replica.getSlotAccess();
  }

  @Override
  public void receiveMoveMessage(byte[] message) {
    replica.receiveMoveMessage(message);
  }

  @Override
  public void stageBatch(long stagingId, RowBatch rows) {
    replica.stageBatch(stagingId, rows);
  }

  @Override
  public void repairRows(
      List<Entry> rows, long donorClock, long donorVisibleThrough, Runnable onAccepted) {
    executor.execute(() -> replica.repairRows(rows, donorClock, donorVisibleThrough, onAccepted));
  }
}
