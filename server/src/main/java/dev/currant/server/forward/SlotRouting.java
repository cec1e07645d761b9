package dev.currant.server.forward;

import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.SlotMap;
import dev.currant.server.config.Topology;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The slot map by which a node routes. Its replica knows of its own shard's handoff before the
 * topology does. Immutable.
 */
public final class SlotRouting {
  /** A scan that visits each shard by itself misses no moved key unless it takes longer. */
  private static final long FORMER_SLOT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final int shardIndex;
  private final List<Topology.Node> regionVoters;
  private final SlotMap map;
  private final @Nullable SlotMove ownMove;
  private final int firstMovingSlot;
  private final SlotMap mapAfterOwnMove;
  private final Topology topology;
  private final Topology topologyAfterOwnMove;
  private final long[] formerSlotEndNanos = new long[Slots.SLOT_COUNT];

  SlotRouting(NodeConfig config, @Nullable SlotRouting previous) {
    shardIndex = config.getNode().shard();
    regionVoters = config.getTopology().getRegionNodes(config.getNode().region());
    map = new SlotMap(config.getTopology());
    ownMove = config.getTopology().findActiveMove(shardIndex);
    firstMovingSlot = ownMove == null ? 0 : ownMove.slots().nextSetBit(0);
    topology = config.getTopology();
    topologyAfterOwnMove = ownMove == null ? topology : topology.completeMove(ownMove);
    mapAfterOwnMove = ownMove == null ? map : new SlotMap(topologyAfterOwnMove);
    long nowNanos = System.nanoTime();
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      if (previous != null && previous.map.getOwner(slot) == shardIndex) {
        formerSlotEndNanos[slot] = nowNanos + FORMER_SLOT_NANOS;
      } else {
        formerSlotEndNanos[slot] = previous == null ? nowNanos : previous.formerSlotEndNanos[slot];
      }
    }
  }

  /** {@code access} is the local replica's, if there is one. */
  public SlotMap selectMap(@Nullable SlotAccess access) {
    return ownMove != null && access != null && access.getEpoch(firstMovingSlot) >= ownMove.epoch()
        ? mapAfterOwnMove
        : map;
  }

  /** Both shards answer reads for a moment. A client that changes then needs no forwarding. */
  public Topology selectClientTopology(SlotAccess access) {
    boolean readsIncomingSlots =
        ownMove != null
            && ownMove.destinationShard() == shardIndex
            && access.getMoveEpoch() == ownMove.epoch()
            && access.canRead(firstMovingSlot);
    return readsIncomingSlots || !selectMap(access).equals(map) ? topologyAfterOwnMove : topology;
  }

  public boolean hasOwnMove() {
    return ownMove != null;
  }

  public boolean wasOwnedRecently(int slot, long nowNanos) {
    return formerSlotEndNanos[slot] - nowNanos > 0;
  }

  public String getRegionVoterId(int shard) {
    return regionVoters.get(shard).id();
  }
}
