package dev.currant.server.io;

import java.util.concurrent.atomic.AtomicLong;

/** Counts bytes over all connections against a limit. Thread-safe; cached reads never charge it. */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** A negative {@code byteCount} releases bytes. */
  public void chargeBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  boolean hasRoom(long byteCount) {
    return usedBytes.get() + byteCount <= limitBytes;
  }

  /** Returns true once half is used; each connection then gets a smaller share. */
  boolean isUnderPressure() {
    return usedBytes.get() > limitBytes / 2;
  }
}
