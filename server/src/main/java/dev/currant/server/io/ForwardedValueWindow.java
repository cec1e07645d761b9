package dev.currant.server.io;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the large values that all connections fetch from other nodes at once, since they share the
 * links with every other request. Owned by one I/O thread. See
 * journal/bug-59-forwarded-large-values.md.
 */
final class ForwardedValueWindow {
  private final MemoryBudget nodeBudget;
  private final Set<Runnable> releaseListeners = new LinkedHashSet<>();
  private long reservedBytes;

  ForwardedValueWindow(MemoryBudget nodeBudget) {
    this.nodeBudget = nodeBudget;
  }

  /**
   * If it returns false, the next release runs {@code releaseListener}, which must not reenter. A
   * thread's first reservation always succeeds, so no thread has to wake another.
   */
  boolean tryReserveBytes(long byteCount, Runnable releaseListener) {
    if (byteCount > 0 && reservedBytes > 0 && !nodeBudget.hasRoom(byteCount)) {
      releaseListeners.add(releaseListener);
      return false;
    }
    reservedBytes += byteCount;
    nodeBudget.chargeBytes(byteCount);
    return true;
  }

  void releaseBytes(long byteCount) {
    if (byteCount > 0) {
      reservedBytes -= byteCount;
      nodeBudget.chargeBytes(-byteCount);
      releaseListeners.forEach(Runnable::run);
      releaseListeners.clear();
    }
  }
}
