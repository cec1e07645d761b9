package dev.currant.client.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import dev.currant.protocol.LeaseGrant;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows that one client has read, by {@link LeaseGrant#hashKey}. Thread-safe. */
public final class NearCache {
  final ConcurrentMap<Long, CachedRow> rows;
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder lapsedLeaseCount = new LongAdder();

  /** {@code rows} may drop any row, but not during a call of {@link #findRow}. */
  public NearCache(ConcurrentMap<Long, CachedRow> rows) {
    this.rows = rows;
  }

  /** Eviction runs on the calling threads, so the cache starts none. */
  public static NearCache createBounded(long maxBytes) {
    return new NearCache(
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher((Long hash, CachedRow row) -> row.getSizeBytes())
            .evictionListener(
                (@Nullable Long hash, @Nullable CachedRow row, RemovalCause cause) ->
                    Objects.requireNonNull(row).recordRemoval())
            .executor(Runnable::run)
            .<Long, CachedRow>build()
            .asMap());
  }

  /**
   * Returns the row if a lease proves it current, or null. Both times must be read after the call
   * that the row answers began.
   *
   * @param sessionClock see {@link VersionTracker#getRequiredClock}
   * @param refresher gets a key that must be read in the background, and must not modify it
   */
  public @Nullable CachedRow findRow(
      byte[] key, long sessionClock, long nowNanos, long wallMillis, Consumer<byte[]> refresher) {
    CachedRow row = rows.get(LeaseGrant.hashKey(key));
    if (row == null || !Arrays.equals(row.key, key)) {
      return null;
    }
    Lease lease = row.getLease();
    if (!lease.isValid(nowNanos, wallMillis) || !lease.coversSession(sessionClock)) {
      if (lease.equals(row.renewal.lease)) {
        lapsedLeaseCount.increment();
      }
      return null;
    }
    if (lease.countHit(nowNanos)) {
      refresher.accept(row.key);
    }
    hitCount.increment();
    return row;
  }

  /** Counts a key that goes to a node because {@link #findRow} returned null. */
  public void countMiss() {
    missCount.increment();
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
