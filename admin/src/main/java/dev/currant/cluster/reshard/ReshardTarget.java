package dev.currant.cluster.reshard;

import dev.currant.protocol.Slots;
import java.util.List;
import java.util.OptionalInt;

/**
 * The layout that a reshard leads to.
 *
 * @param shardCount if present, the slots that are not isolated are spread evenly. If empty, they
 *     stay where they are, and shards are added as {@code isolatedSlots} need.
 * @param isolatedSlots each gets a shard of its own
 */
public record ReshardTarget(OptionalInt shardCount, List<Integer> isolatedSlots) {
  public ReshardTarget {
    isolatedSlots = isolatedSlots.stream().distinct().sorted().toList();
    for (int slot : isolatedSlots) {
      if (slot < 0 || slot >= Slots.SLOT_COUNT) {
        throw new IllegalArgumentException(
            "--isolate-slot is %d; it must be from 0 to %d".formatted(slot, Slots.SLOT_COUNT - 1));
      }
    }
    if (shardCount.isEmpty() && isolatedSlots.isEmpty()) {
      throw new IllegalArgumentException("give --shards, --isolate-slot or --isolate-key");
    }
    int minimum = isolatedSlots.size() + 1;
    int count = shardCount.orElse(minimum);
    if (count < minimum || count > Slots.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "--shards is %d; it must be from %d to %d".formatted(count, minimum, Slots.SLOT_COUNT));
    }
  }

  public static ReshardTarget createEvenTarget(int shardCount) {
    return new ReshardTarget(OptionalInt.of(shardCount), List.of());
  }
}
