package dev.currant.client.internal.cache;

import dev.currant.protocol.LeaseGrant;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows that one client has read, by {@link LeaseGrant#hashKey}. Thread-safe. */
public final class NearCache {
  final RowTable rows;
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder lapsedLeaseCount = new LongAdder();

  /** Creates a cache with a fixed seed, for keys that no adversary chooses. */
  public NearCache(long maxBytes) {
    this(maxBytes, /* randomSeed= */ 0);
  }

  public NearCache(long maxBytes, long randomSeed) {
    this.rows = new RowTable(maxBytes, randomSeed);
  }

  /**
   * Returns the row if a lease proves it current, or null. Both times must be read after the call
   * that the row answers began.
   *
   * @param tracker belongs to the shard that the call is routed to
   * @param floorClock see {@link VersionTracker#getRequiredClock}
   * @param refresher gets a key that must be read in the background
   */
  public @Nullable CachedRow findRow(
      byte[] key,
      VersionTracker tracker,
      long floorClock,
      long nowNanos,
      long wallMillis,
      Consumer<byte[]> refresher) {
    long sessionClock = tracker.getRequiredClock(floorClock);
    CachedRow row = rows.peekRow(LeaseGrant.hashKey(key));
    if (row == null
        || !row.hasKey(key)
        || !row.tracker.equals(tracker)
        || row.mayHaveExpired(nowNanos)) {
      return null;
    }
    row.countUse();
    Lease lease = row.getLease();
    if (!lease.isValid(nowNanos, wallMillis) || !lease.coversSession(sessionClock)) {
      if (lease.equals(row.renewal.lease)) {
        lapsedLeaseCount.increment();
      }
      return null;
    }
    if (lease.countHit(nowNanos)) {
      refresher.accept(row.copyKey());
    }
    hitCount.increment();
    return row;
  }

  public void evictRow(byte[] key) {
    rows.removeRow(LeaseGrant.hashKey(key));
  }

  /** Counts a key that goes to a node because {@link #findRow} returned null. */
  public void countMiss() {
    missCount.increment();
  }

  public void discountMiss() {
    missCount.decrement();
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getMissCount() {
    return missCount.sum();
  }

  /** Returns how often a row was cached and not known to have changed, but had no usable lease. */
  public long getLapsedLeaseCount() {
    return lapsedLeaseCount.sum();
  }
}
