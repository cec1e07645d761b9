package dev.currant.server.config;

import dev.currant.server.config.Topology.SlotRange;
import java.util.BitSet;
import java.util.List;

/**
 * The transfer of slots from one shard to another.
 *
 * @param epoch the number of the {@link ReshardStep} that it belongs to, from 1
 */
public record SlotMove(int epoch, List<SlotRange> slots, int sourceShard, int destinationShard) {
  public SlotMove {
    slots = List.copyOf(slots);
  }

  public BitSet buildSlotSet() {
    return SlotRange.buildSlotSet(slots);
  }
}
