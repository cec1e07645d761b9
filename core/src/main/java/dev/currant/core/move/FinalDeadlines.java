package dev.currant.core.move;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;

/**
 * The highest final deadline that this incarnation has installed in each slot. Such a deadline is
 * in this shard's time, which a move's destination cannot judge. Owned by the replica thread.
 */
public final class FinalDeadlines {
  private final Int2LongOpenHashMap clocksBySlot = new Int2LongOpenHashMap();

  public void recordInstallation(Payload payload) {
    if (payload instanceof Entry row && row.getAttributes().isDeadlineFinal()) {
      clocksBySlot.mergeLong(
          row.getSlot(), row.getAttributes().getDeadlineClock(/* shardLeadMillis= */ 0), Math::max);
    }
  }

  /** Returns whether {@code clock} has reached every final deadline in {@code slots}. */
  public boolean arePassedAt(BitSet slots, long clock) {
    clocksBySlot.values().removeIf((long deadlineClock) -> deadlineClock <= clock);
    return clocksBySlot.keySet().intStream().noneMatch(slots::get);
  }
}
