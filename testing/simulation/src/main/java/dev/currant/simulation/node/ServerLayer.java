package dev.currant.simulation.node;

import dev.currant.core.move.SlotMove;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The servers around the replicas of a {@link Cluster}. They tell the replicas of moves. */
public interface ServerLayer {
  /** Returns the slots that shard 1 has before the first move. */
  BitSet getSecondShardSlots();

  /** Called when a replica has started, before its first poll. */
  void attachReplica(int shardIndex, int nodeIndex, NodeProcess process);

  /** Called when a replica has ended. The server outlives one that was stopped in order. */
  void detachReplica(int shardIndex, int nodeIndex, boolean wasKilled);

  /** Called when {@code move} starts, and with null when a replica has completed it. */
  void publishMove(@Nullable SlotMove move);
}
