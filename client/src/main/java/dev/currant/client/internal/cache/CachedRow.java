package dev.currant.client.internal.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One key in the {@link NearCache}. Thread-safe. */
public final class CachedRow {
  /** This object, the array's header and padding, and its share of the table's slots. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int MAX_USE_COUNT = 7;

  final long hash;
  final int sizeBytes;
  final Renewal renewal;

  /** Belongs to the shard that returned the row. No other tracker's token covers it. */
  final VersionTracker tracker;

  /** The key and then the value: a second array would cost a hit another load from memory. */
  private final byte[] bytes;

  private final int keyLength;
  private final boolean hasValue;
  private final long version;

  // Set before the row enters the cache.
  private boolean isHash;
  private boolean hasDeadline;
  private long expiryNanos;

  /**
   * Null until the key is listed in a grant or the row is removed; from then on the row gets no new
   * lease.
   */
  private volatile @Nullable Lease finalLease;

  /** Ranks rows for eviction. Concurrent updates may be lost. */
  byte useCount;

  CachedRow(
      VersionTracker tracker,
      byte[] key,
      long hash,
      byte @Nullable [] value,
      long version,
      Renewal renewal) {
    this.tracker = tracker;
    this.hash = hash;
    this.keyLength = key.length;
    this.hasValue = value != null;
    this.bytes = Arrays.copyOf(key, key.length + (value == null ? 0 : value.length));
    if (value != null) {
      System.arraycopy(value, 0, bytes, key.length, value.length);
    }
    this.sizeBytes = OVERHEAD_BYTES + bytes.length;
    this.version = version;
    this.renewal = renewal;
  }

  /** Returns null for a missing or deleted key. */
  public byte @Nullable [] copyValue() {
    return hasValue ? Arrays.copyOfRange(bytes, keyLength, bytes.length) : null;
  }

  /** {@code lifetimeNanos} counts from {@code startNanos}, or is {@link Long#MAX_VALUE}. */
  void setAttributes(boolean holdsHash, long startNanos, long lifetimeNanos) {
    isHash = holdsHash;
    hasDeadline = lifetimeNanos != Long.MAX_VALUE;
    expiryNanos = startNanos + lifetimeNanos;
  }

  public boolean isHash() {
    return isHash;
  }

  boolean mayHaveExpired(long nowNanos) {
    return hasDeadline && nowNanos - expiryNanos >= 0;
  }

  byte[] copyKey() {
    return Arrays.copyOf(bytes, keyLength);
  }

  boolean hasKey(byte[] key) {
    return Arrays.equals(bytes, 0, keyLength, key, 0, key.length);
  }

  public long getVersion() {
    return version;
  }

  /** Writes nothing for a hot row, so that its readers share its cache line. */
  void countUse() {
    if (useCount < MAX_USE_COUNT) {
      useCount++;
    }
  }

  /** Reads in the reverse order of a grant's changes: its listings, and then its lease. */
  Lease getLease() {
    Lease renewedLease = renewal.lease;
    Lease lastLease = finalLease;
    return lastLease == null ? renewedLease : lastLease;
  }

  boolean isRenewable() {
    return finalLease == null;
  }

  /** Of concurrent calls any may win, since each passes a lease that applies to the row. */
  void endRenewal(Lease lastLease) {
    if (finalLease == null) {
      finalLease = lastLease.copyLease();
    }
  }

  /** Must precede the removal: no later grant finds the row, but a lookup may still hold it. */
  void prepareRemoval() {
    endRenewal(renewal.lease);
  }
}
