package dev.currant.simulation.storage;

/**
 * The faults in effect on one machine's disk. Faults add to a field and later subtract the same.
 */
public final class DiskConditions {
  /** Added to every flush. */
  public long throttleNanos;

  /** While positive, the row store reports a backlog and half of its loads fail. */
  public int overloadCount;

  /** What the row store reports about its cache. Loads are no slower for it. */
  public boolean isOverloadedDuringFill;

  /** While positive, rows with an odd key index are not cached, and loads take this much longer. */
  public long loadWaitNanos;

  public boolean isNormal() {
    return throttleNanos == 0 && overloadCount == 0;
  }
}
