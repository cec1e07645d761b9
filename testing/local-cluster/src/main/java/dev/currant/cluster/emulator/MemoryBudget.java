package dev.currant.cluster.emulator;

import java.util.concurrent.atomic.LongAdder;

/** A soft limit on the bytes that a group of flows buffers. Thread-safe. */
final class MemoryBudget {
  /** Charged for each buffered packet on top of its payload, for the objects that describe it. */
  static final int PACKET_OVERHEAD_BYTES = 512;

  private final long limitBytes;
  private final LongAdder usedBytes = new LongAdder();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isExhausted() {
    return usedBytes.sum() >= limitBytes;
  }

  void acquireBytes(long byteCount) {
    usedBytes.add(byteCount);
  }

  void releaseBytes(long byteCount) {
    usedBytes.add(-byteCount);
  }
}
