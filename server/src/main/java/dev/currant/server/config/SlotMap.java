package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.server.config.ReshardState.MovedRange;
import dev.currant.server.config.Topology.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A topology's owner and history of each slot, as tables. Immutable outside this package. */
public final class SlotMap {
  private final int[] owners;
  private final int[] previousOwners;
  private final int[] initialOwners;
  private final int[] epochs = new int[Slots.SLOT_COUNT];
  private final int[] previousEpochs = new int[Slots.SLOT_COUNT];
  private final int[] highestEpochsByShard;
  private final List<Topology.Shard> shards;

  public SlotMap(Topology topology) {
    shards = topology.shards();
    owners = topology.buildSlotTable();
    previousOwners = owners.clone();
    initialOwners = owners.clone();
    highestEpochsByShard = new int[topology.shards().size()];
    for (MovedRange range : topology.resharding().movedRanges()) {
      for (int slot = range.slots().first(); slot <= range.slots().last(); slot++) {
        previousOwners[slot] = range.previousShard();
        initialOwners[slot] = range.initialShard();
        epochs[slot] = range.epoch();
        previousEpochs[slot] = range.previousEpoch();
        highestEpochsByShard[owners[slot]] =
            Math.max(highestEpochsByShard[owners[slot]], range.epoch());
      }
    }
  }

  public int getOwner(int slot) {
    return owners[slot];
  }

  /** Returns the source of the slot's last move, or its owner if it has never moved. */
  public int getPreviousOwner(int slot) {
    return previousOwners[slot];
  }

  /** Returns the epoch of the slot's last move, or 0. */
  public int getEpoch(int slot) {
    return epochs[slot];
  }

  /** Returns whether the previous owner had the slot in {@code epoch}, and has not been removed. */
  public boolean hasPreviousOwner(int slot, int epoch) {
    return previousEpochs[slot] == epoch
        && previousOwners[slot] < shards.size()
        && shards.get(previousOwners[slot]).addedStep() < epochs[slot];
  }

  /** Returns the epoch that {@code slot} had before its last move. */
  public int getPreviousEpoch(int slot) {
    return previousEpochs[slot];
  }

  /** Returns the highest epoch among the slots of a shard. */
  public int getHighestEpoch(int shardIndex) {
    return shardIndex < shards.size() ? highestEpochsByShard[shardIndex] : 0;
  }

  public int countInitialShards() {
    return Arrays.stream(initialOwners).max().orElseThrow() + 1;
  }

  /** Returns the slots of a shard before its first move. An added shard has none. */
  public BitSet selectInitialSlots(int shardIndex) {
    BitSet slots = new BitSet();
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      slots.set(slot, initialOwners[slot] == shardIndex && shards.get(shardIndex).addedStep() == 0);
    }
    return slots;
  }

  /**
   * Returns the slots that a shard counts for a client that sums over its own slot map, which may
   * have any age. A slot belongs to its initial shard while that has a slot which has never moved,
   * and so is in every map. Otherwise it belongs to shard 0, which is never removed.
   */
  public BitSet selectCountedSlots(int shardIndex) {
    BitSet listedShards = new BitSet();
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      if (epochs[slot] == 0) {
        listedShards.set(owners[slot]);
      }
    }
    BitSet slots = new BitSet();
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      int initialIndex = initialOwners[slot];
      slots.set(slot, shardIndex == (listedShards.get(initialIndex) ? initialIndex : 0));
    }
    return slots;
  }

  int[] getInitialOwners() {
    return initialOwners;
  }

  /** Returns {@link ReshardState#movedRanges} as it is once {@code moves} are complete. */
  static List<MovedRange> listMovedRanges(Topology topology, List<SlotMove> moves) {
    SlotMap map = new SlotMap(topology);
    for (SlotMove move : moves) {
      for (int slot : move.slots().stream().toArray()) {
        map.previousEpochs[slot] = map.epochs[slot];
        map.epochs[slot] = move.epoch();
        map.previousOwners[slot] = move.sourceShard();
      }
    }
    List<MovedRange> ranges = new ArrayList<>();
    int first = 0;
    for (int slot = 1; slot <= Slots.SLOT_COUNT; slot++) {
      if (slot == Slots.SLOT_COUNT || !map.hasSameHistory(first, slot)) {
        ranges.add(
            new MovedRange(
                new SlotRange(first, slot - 1),
                map.epochs[first],
                map.previousEpochs[first],
                map.previousOwners[first],
                map.initialOwners[first]));
        first = slot;
      }
    }
    ranges.removeIf(range -> range.epoch() == 0);
    return ranges;
  }

  public boolean hasSameHistory(int slot, int otherSlot) {
    return epochs[slot] == epochs[otherSlot]
        && previousEpochs[slot] == previousEpochs[otherSlot]
        && previousOwners[slot] == previousOwners[otherSlot]
        && initialOwners[slot] == initialOwners[otherSlot];
  }
}
