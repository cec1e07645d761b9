package dev.currant.client.internal.topology;

import dev.currant.protocol.Slots;
import dev.currant.protocol.WriteFence;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The shard of each slot under one slot map. A request keeps its shard when the map changes, since
 * the former owner forwards it. Thread-safe.
 */
public final class SlotRoutes {

  /** Counts the changes of the slot map. */
  public final int generation;

  private final Topology topology;

  /** By shard index. */
  private final List<WriteFence> fences;

  private final AtomicIntegerArray activeWriteCounts = new AtomicIntegerArray(Slots.SLOT_COUNT);

  /** By slot, an {@code AFTER} that covers its abandoned writes. Shared by all generations. */
  private final AtomicLongArray afterClocks;

  /** The earlier routes that may still have active writes. */
  private volatile List<SlotRoutes> predecessors = List.of();

  private volatile boolean replaced;

  public SlotRoutes(Topology topology, List<WriteFence> fences, int generation) {
    this(topology, fences, generation, new AtomicLongArray(Slots.SLOT_COUNT));
  }

  private SlotRoutes(
      Topology topology, List<WriteFence> fences, int generation, AtomicLongArray afterClocks) {
    this.topology = topology;
    this.fences = List.copyOf(fences);
    this.generation = generation;
    this.afterClocks = afterClocks;
  }

  /** Includes the shards that have been removed. */
  public int getShardCount() {
    return fences.size();
  }

  public int findShardIndex(byte[] key) {
    return topology.findShardIndex(key);
  }

  public int getShardIndex(int slot) {
    return topology.getShardIndex(slot);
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

  /** Orders later writes of {@code slot}, at any shard, after {@code afterClock}. */
  public void recordAbandonedWrite(int slot, long afterClock) {
    afterClocks.accumulateAndGet(slot, afterClock, Math::max);
  }

  public boolean isReplaced() {
    return replaced;
  }

  public boolean hasSlotMapOf(Topology other) {
    return topology.hasSameSlotMap(other);
  }

  /**
   * Returns false while a write of {@code slot} could overtake one that went to a former owner.
   * Otherwise orders it after the abandoned writes of those owners.
   */
  public boolean tryOrderAfterFormerOwners(int slot) {
    List<SlotRoutes> earlierRoutes = predecessors;
    // If the slot has moved away and back, its present owner may have forwarded a write.
    boolean hasMoved = false;
    for (int index = earlierRoutes.size() - 1; index >= 0; index--) {
      SlotRoutes earlier = earlierRoutes.get(index);
      hasMoved |= earlier.getShardIndex(slot) != getShardIndex(slot);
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
      fences.get(getShardIndex(slot)).recordAbandonedWrite(afterClocks.get(slot));
    }
  }

  /** Returns the routes that replace these, which the caller must publish at once. */
  public SlotRoutes createSuccessor(Topology changed, List<WriteFence> allFences) {
    // An earlier map takes no new write, so a count of zero is final.
    List<SlotRoutes> active = new ArrayList<>(predecessors);
    active.removeIf(earlier -> !earlier.hasActiveWrites());
    predecessors = List.copyOf(active);
    active.add(this);
    SlotRoutes successor = new SlotRoutes(changed, allFences, generation + 1, afterClocks);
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
