package dev.currant.core.move;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The transfer of {@code slots} from one shard to another. A shard takes part in one move at a
 * time, in ascending order of {@code epoch}, and no move is cancelled. No holder modifies {@code
 * slots}.
 */
public record SlotMove(int epoch, int sourceShard, int destinationShard, BitSet slots) {
  /** Precedes every move. */
  static final SlotMove NONE = new SlotMove(0, -1, -1, new BitSet());

  /** Returns the part of this move that lies in {@code selectedSlots}. */
  public SlotMove selectSlots(BitSet selectedSlots) {
    BitSet commonSlots = (BitSet) slots.clone();
    commonSlots.and(selectedSlots);
    return new SlotMove(epoch, sourceShard, destinationShard, commonSlots);
  }

  void encodeTo(DataOutput output) throws IOException {
    output.writeInt(epoch);
    output.writeInt(sourceShard);
    output.writeInt(destinationShard);
    SlotRangeMap.createUniform(false)
        .updateSlots(slots, _ -> true)
        .encodeTo(output, (member, target) -> target.writeBoolean(member));
  }

  static SlotMove decodeFrom(ByteBuffer input) {
    return new SlotMove(
        input.getInt(),
        input.getInt(),
        input.getInt(),
        SlotRangeMap.decodeFrom(input, source -> source.get() != 0).selectSlots(member -> member));
  }
}
