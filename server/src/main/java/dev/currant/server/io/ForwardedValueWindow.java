package dev.currant.server.io;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the large values that all connections fetch from other nodes at once, since they share the
 * links with every other request. Owned by one I/O thread. See
 * journal/bug-59-forwarded-large-values.md.
 */
final class ForwardedValueWindow {
  private final MemoryBudget nodeBudget;
  private final Set<Runnable> releaseListeners = new LinkedHashSet<>();
  private final Map<Integer, Long> reservedBytesByShard = new HashMap<>();
  private final BitSet failingShards = new BitSet();

  ForwardedValueWindow(MemoryBudget nodeBudget) {
    this.nodeBudget = nodeBudget;
  }

  /**
   * If it returns false, the next release runs {@code releaseListener}, which must not reenter. A
   * thread's first reservation for a shard always succeeds, so no thread has to wake another, and
   * no failed shard blocks the others. Any size fits while there is room, or small replies would
   * starve a large one.
   */
  boolean tryReserveBytes(int shardIndex, long byteCount, Runnable releaseListener) {
    if (byteCount == 0) {
      return true;
    }
    if (reservedBytesByShard.containsKey(shardIndex) && !nodeBudget.hasRoom(1)) {
      releaseListeners.add(releaseListener);
      return false;
    }
    reservedBytesByShard.merge(shardIndex, byteCount, Long::sum);
    nodeBudget.chargeBytes(byteCount);
    return true;
  }

  void releaseBytes(int shardIndex, long byteCount, boolean failed) {
    if (byteCount > 0) {
      failingShards.set(shardIndex, failed);
      reservedBytesByShard.computeIfPresent(
          shardIndex, (_, reserved) -> reserved == byteCount ? null : reserved - byteCount);
      nodeBudget.chargeBytes(-byteCount);
      releaseListeners.forEach(Runnable::run);
      releaseListeners.clear();
    }
  }

  /** Returns whether the last fetch from the shard failed. */
  boolean isFailing(int shardIndex) {
    return failingShards.get(shardIndex);
  }
}
