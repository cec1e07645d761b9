package dev.currant.core.move;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * What a move says about the expiry of a slot's rows. Both clocks are 0 below feature level 3.
 *
 * @param inheritedBound an earlier owner may have reported every deadline up to this as passed
 * @param floor the new owner's {@code ExpiryBound} applies to the slot only once it exceeds this. A
 *     bound from before a backward step of its wall clocks would expire the moved rows early.
 */
public record ExpiryHistory(long inheritedBound, long floor) {
  static final ExpiryHistory NONE = new ExpiryHistory(0, 0);

  /** Returns the bound of the slot, in a shard whose own is {@code shardBound}. */
  long computeBound(long shardBound) {
    return Math.max(inheritedBound, shardBound > floor ? shardBound : 0);
  }

  /** Returns the history at the destination of the move with {@code handoff}. */
  ExpiryHistory applyHandoff(ExpiryHistory handoff) {
    return new ExpiryHistory(computeBound(handoff.inheritedBound), handoff.floor);
  }

  void encodeTo(DataOutput output) throws IOException {
    output.writeLong(inheritedBound);
    output.writeLong(floor);
  }

  static ExpiryHistory decodeFrom(ByteBuffer input) {
    return new ExpiryHistory(input.getLong(), input.getLong());
  }
}
