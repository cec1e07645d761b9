package dev.currant.storage.log;

/** The log thread records its flushes, and any thread may ask. See journal/slow-disks.md. */
final class SlowFlushDetector {
  private static final long SLOW_FLUSH_NANOS = 50_000_000;

  /** The reads that waited for a slow flush need this long to drain. */
  private static final long MEMORY_NANOS = 500_000_000;

  private volatile long startNanos;
  private volatile long slowUntilNanos;
  private volatile boolean flushing;

  SlowFlushDetector(long nowNanos) {
    slowUntilNanos = nowNanos;
  }

  void recordStart(long nowNanos) {
    startNanos = nowNanos;
    flushing = true;
  }

  void recordEnd(long nowNanos) {
    if (isFlushSlow(nowNanos)) {
      slowUntilNanos = nowNanos + MEMORY_NANOS;
    }
    flushing = false;
  }

  boolean isDiskSlow(long nowNanos) {
    return isFlushSlow(nowNanos) || nowNanos - slowUntilNanos < 0;
  }

  private boolean isFlushSlow(long nowNanos) {
    return flushing && nowNanos - startNanos > SLOW_FLUSH_NANOS;
  }
}
