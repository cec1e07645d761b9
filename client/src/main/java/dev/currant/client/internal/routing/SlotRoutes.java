package dev.currant.client.internal.routing;

import dev.currant.client.internal.bulk.BulkRow;
import dev.currant.client.internal.request.BulkRequest;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.WriteRequest;
import dev.currant.client.internal.topology.Topology;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The router of each slot under one slot map. A request keeps its router when the map changes,
 * since the former owner forwards it. Thread-safe.
 */
public final class SlotRoutes {
  /** By shard index. */
  public final List<ShardRouter> routers;

  /** Counts the changes of the slot map. */
  public final int generation;

  private final Topology topology;
  private final AtomicIntegerArray activeWriteCounts = new AtomicIntegerArray(Slots.SLOT_COUNT);

  /** By slot, an {@code AFTER} that covers its abandoned writes. Shared by all generations. */
  private final AtomicLongArray afterClocks;

  /** The earlier routes that may still have active writes. */
  private volatile List<SlotRoutes> predecessors = List.of();

  private volatile boolean replaced;

  SlotRoutes(Topology topology, List<ShardRouter> routers, int generation) {
    this(topology, routers, generation, new AtomicLongArray(Slots.SLOT_COUNT));
  }

  private SlotRoutes(
      Topology topology, List<ShardRouter> routers, int generation, AtomicLongArray afterClocks) {
    this.topology = topology;
    this.routers = List.copyOf(routers);
    this.generation = generation;
    this.afterClocks = afterClocks;
  }

  public ShardRouter findRouter(byte[] key) {
    return routers.get(topology.findShardIndex(key));
  }

  public ShardRouter getRouter(int slot) {
    return routers.get(topology.getShardIndex(slot));
  }

  /** Counts a write until {@link #finishWrite}, or returns false if it must use later routes. */
  public boolean tryStartWrite(int slot) {
    activeWriteCounts.incrementAndGet(slot);
    if (replaced) {
      finishWrite(slot);
      return false;
    }
    return true;
  }

  public void finishWrite(int slot) {
    activeWriteCounts.decrementAndGet(slot);
  }

  /** Call it after the fence of its router has recorded {@code request}. */
  void recordAbandonedWrite(Request request) {
    long afterClock = request.router.writeFence.getAfterClock();
    if (request instanceof WriteRequest write) {
      afterClocks.accumulateAndGet(write.slot, afterClock, Math::max);
    } else if (request instanceof BulkRequest batch) {
      for (BulkRow row : batch.rows) {
        afterClocks.accumulateAndGet(Slots.computeSlot(row.key), afterClock, Math::max);
      }
    }
  }

  boolean isReplaced() {
    return replaced;
  }

  boolean hasSlotMapOf(Topology other) {
    return topology.hasSameSlotMap(other);
  }

  /**
   * Returns false while a write of {@code slot} could overtake one that went to a former owner.
   * Otherwise orders it after the abandoned writes of those owners.
   */
  boolean tryOrderAfterFormerOwners(int slot) {
    List<SlotRoutes> earlierRoutes = predecessors;
    // If the slot has moved away and back, its present owner may have forwarded a write.
    boolean hasMoved = false;
    for (int index = earlierRoutes.size() - 1; index >= 0; index--) {
      SlotRoutes earlier = earlierRoutes.get(index);
      hasMoved |= !earlier.getRouter(slot).equals(getRouter(slot));
      if (hasMoved && earlier.activeWriteCounts.get(slot) > 0) {
        return false;
      }
    }
    inheritWriteFences(slot);
    return true;
  }

  /** Orders later writes of {@code slot} after the abandoned writes of its former owners. */
  public void inheritWriteFences(int slot) {
    if (generation > 0) {
      getRouter(slot).writeFence.recordAbandonedWrite(afterClocks.get(slot));
    }
  }

  /** Returns the routes that replace these, which the caller must publish at once. */
  SlotRoutes createSuccessor(Topology changed, List<ShardRouter> allRouters) {
    // An earlier map takes no new write, so a count of zero is final.
    List<SlotRoutes> active = new ArrayList<>(predecessors);
    active.removeIf(earlier -> !earlier.hasActiveWrites());
    predecessors = List.copyOf(active);
    active.add(this);
    SlotRoutes successor = new SlotRoutes(changed, allRouters, generation + 1, afterClocks);
    successor.predecessors = active;
    replaced = true;
    return successor;
  }

  private boolean hasActiveWrites() {
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      if (activeWriteCounts.get(slot) > 0) {
        return true;
      }
    }
    return false;
  }
}
