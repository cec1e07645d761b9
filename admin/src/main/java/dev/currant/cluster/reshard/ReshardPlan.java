package dev.currant.cluster.reshard;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.server.config.SlotMap;
import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** The slot map that reaches a target from a topology by moving the fewest slots. Immutable. */
final class ReshardPlan {
  private final SlotMap current;
  private final int[] plannedOwners;
  private final int[] plannedSlotCounts;
  private final BitSet isolatedShards = new BitSet();
  private final int shardCount;

  ReshardPlan(Topology topology, ReshardTarget target) {
    current = new SlotMap(topology);
    plannedOwners = topology.buildSlotTable();
    int currentCount = topology.shards().size();
    int shardLimit = target.shardCount().orElse(currentCount + target.isolatedSlots().size());
    plannedSlotCounts = new int[Math.max(currentCount, shardLimit)];
    for (int owner : plannedOwners) {
      plannedSlotCounts[owner]++;
    }
    isolateSlots(target.isolatedSlots(), shardLimit);
    shardCount = target.shardCount().orElse(Math.max(currentCount, isolatedShards.length()));
    if (target.shardCount().isPresent()) {
      spreadSlots(target.isolatedSlots());
    }
  }

  int getShardCount() {
    return shardCount;
  }

  int countMovingSlots() {
    return (int) streamMovingSlots().count();
  }

  /** Returns moves of which no two have a shard in common, or none if all slots are in place. */
  List<SlotMove> listNextMoves(int epoch) {
    List<SlotMove> moves = new ArrayList<>();
    BitSet busyShards = new BitSet();
    for (int firstSlot : streamMovingSlots().toArray()) {
      int source = current.getOwner(firstSlot);
      int destination = plannedOwners[firstSlot];
      if (!busyShards.get(source) && !busyShards.get(destination)) {
        busyShards.set(source);
        busyShards.set(destination);
        BitSet slots = new BitSet();
        streamMovingSlots()
            .filter(slot -> current.getOwner(slot) == source && plannedOwners[slot] == destination)
            .forEach(slots::set);
        moves.add(new SlotMove(epoch, source, destination, slots));
      }
    }
    return moves;
  }

  private IntStream streamMovingSlots() {
    return IntStream.range(0, Slots.SLOT_COUNT)
        .filter(slot -> plannedOwners[slot] != current.getOwner(slot));
  }

  /** Uses the shards with the fewest other slots. A slot that is on one of them stays there. */
  private void isolateSlots(List<Integer> slots, int shardLimit) {
    int[] heldCounts = new int[plannedSlotCounts.length];
    slots.forEach(slot -> heldCounts[plannedOwners[slot]]++);
    listSharedShards(shardLimit).stream()
        .sorted(
            Comparator.<Integer>comparingInt(shard -> plannedSlotCounts[shard] - heldCounts[shard])
                .thenComparingInt(shard -> -heldCounts[shard]))
        .limit(slots.size())
        .forEach(isolatedShards::set);
    BitSet vacantShards = (BitSet) isolatedShards.clone();
    List<Integer> movingSlots = new ArrayList<>();
    for (int slot : slots) {
      if (vacantShards.get(plannedOwners[slot])) {
        vacantShards.clear(plannedOwners[slot]);
      } else {
        movingSlots.add(slot);
      }
    }
    PrimitiveIterator.OfInt shards = vacantShards.stream().iterator();
    movingSlots.forEach(slot -> assignSlot(slot, shards.nextInt()));
  }

  private void spreadSlots(List<Integer> isolatedSlots) {
    int[] quotas = computeQuotas(Slots.SLOT_COUNT - isolatedSlots.size());
    int[] candidates =
        IntStream.iterate(Slots.SLOT_COUNT - 1, slot -> slot >= 0, slot -> slot - 1)
            .filter(slot -> !isolatedSlots.contains(slot))
            .toArray();
    // Undoing earlier moves first keeps the number of ranges low.
    for (int slot : candidates) {
      int previous = current.getPreviousOwner(slot);
      if (isSurplus(slot, quotas)
          && previous < shardCount
          && plannedSlotCounts[previous] < quotas[previous]) {
        assignSlot(slot, previous);
      }
    }
    int recipient = 0;
    for (int slot : candidates) {
      if (isSurplus(slot, quotas)) {
        while (plannedSlotCounts[recipient] >= quotas[recipient]) {
          recipient++;
        }
        assignSlot(slot, recipient);
      }
    }
  }

  /** The first shards with a surplus keep the remainder of the division. */
  private int[] computeQuotas(int sharedSlotCount) {
    int[] quotas = new int[plannedSlotCounts.length];
    isolatedShards.stream().forEach(shard -> quotas[shard] = 1);
    List<Integer> shards = new ArrayList<>(listSharedShards(shardCount));
    int minimumQuota = sharedSlotCount / shards.size();
    shards.sort(Comparator.comparing(shard -> plannedSlotCounts[shard] <= minimumQuota));
    for (int rank = 0; rank < shards.size(); rank++) {
      quotas[shards.get(rank)] = Math.ceilDiv(sharedSlotCount - rank, shards.size());
    }
    return quotas;
  }

  private List<Integer> listSharedShards(int shardLimit) {
    return IntStream.range(0, shardLimit)
        .filter(shard -> !isolatedShards.get(shard))
        .boxed()
        .toList();
  }

  private boolean isSurplus(int slot, int[] quotas) {
    return plannedSlotCounts[plannedOwners[slot]] > quotas[plannedOwners[slot]];
  }

  private void assignSlot(int slot, int shard) {
    plannedSlotCounts[plannedOwners[slot]]--;
    plannedOwners[slot] = shard;
    plannedSlotCounts[shard]++;
  }
}
