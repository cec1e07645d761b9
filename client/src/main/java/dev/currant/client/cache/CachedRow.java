package dev.currant.client.cache;

import org.jspecify.annotations.Nullable;

/** One key in the {@link NearCache}. Thread-safe. */
public final class CachedRow {
  /** This object, the arrays' headers, the boxed hash, and the nodes of the map and its policy. */
  private static final int OVERHEAD_BYTES = 232;

  final byte[] key;
  final Renewal renewal;
  private final byte @Nullable [] value;
  private final long version;

  /** Null until the key is listed in a grant or the row is removed; then it gets no new lease. */
  private volatile @Nullable Lease finalLease;

  CachedRow(byte[] key, byte @Nullable [] value, long version, Renewal renewal) {
    this.key = key.clone();
    this.value = value == null ? null : value.clone();
    this.version = version;
    this.renewal = renewal;
  }

  /** Returns null for a missing or deleted key. */
  public byte @Nullable [] copyValue() {
    return value == null ? null : value.clone();
  }

  public long getVersion() {
    return version;
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }

  /** Reads in the reverse order of a grant's changes: its listings, and then its lease. */
  Lease getLease() {
    Lease renewedLease = renewal.lease;
    Lease lastLease = finalLease;
    return lastLease == null ? renewedLease : lastLease;
  }

  /**
   * No grant finds a row that has left the cache, but a lookup may still hold it. So this must be
   * called before the next grant of its renewal is applied.
   */
  void recordRemoval() {
    endRenewal(renewal.lease);
  }

  /** Of concurrent calls any may win, since each passes a lease that applies to the row. */
  void endRenewal(Lease lastLease) {
    if (finalLease == null) {
      finalLease = lastLease.copyLease();
    }
  }
}
