package dev.currant.client.internal.cache;

import dev.currant.protocol.LeaseGrant;
import org.jspecify.annotations.Nullable;

/**
 * One {@code LEASE} on a connection. Its grant is the first lease of the rows that the connection
 * reads between it and the next request. Owned by the connection's I/O thread.
 */
public final class LeaseRequest {
  /** A reply that is later than this many grants is not cached, which bounds the search. */
  private static final int MAX_LATER_GRANT_COUNT = 16;

  final long sentNanos;
  final long sentWallMillis;

  /** Null until the reply, and after an error. */
  @Nullable Reply reply;

  /** A grant, linked to the next one of its {@link Renewal}. */
  static final class Reply {
    final LeaseGrant grant;
    final Lease lease;
    final Renewal renewal;

    /** For rows without a value. A purge raises all their versions, and so ends it. */
    final Renewal nilRenewal;

    @Nullable Reply next;

    Reply(LeaseGrant grant, Lease lease, @Nullable Reply previous) {
      this.grant = grant;
      this.lease = lease;
      this.renewal = previous == null ? new Renewal(lease) : previous.renewal;
      this.nilRenewal =
          previous == null || previous.grant.purgeBound() != grant.purgeBound()
              ? new Renewal(lease)
              : previous.nilRenewal;
    }

    private Renewal selectRenewal(byte @Nullable [] value) {
      return value == null ? nilRenewal : renewal;
    }
  }

  LeaseRequest(long sentNanos, long sentWallMillis) {
    this.sentNanos = sentNanos;
    this.sentWallMillis = sentWallMillis;
  }

  /** Returns null if no lease applies to a row that was read after this request. */
  @Nullable CachedRow createRow(
      VersionTracker tracker, byte[] key, long hash, byte @Nullable [] value, long version) {
    Reply last = reply;
    if (last == null || containsHash(last.grant.excludedHashes(), hash)) {
      return null;
    }
    CachedRow row = new CachedRow(tracker, key, hash, value, version, last.selectRenewal(value));
    // The grants that overtook this read have already been applied to the cached rows.
    int grantCount = 0;
    for (Reply later = last.next; later != null; later = later.next) {
      if (++grantCount > MAX_LATER_GRANT_COUNT) {
        return null;
      }
      if (!later.selectRenewal(value).equals(row.renewal)) {
        // A purge has ended the row's renewal, so no lease from here on applies to it.
        break;
      }
      if (listsKey(later.grant, hash)) {
        row.endRenewal(last.lease);
        break;
      }
      last = later;
    }
    return row;
  }

  private static boolean listsKey(LeaseGrant grant, long hash) {
    return containsHash(grant.changedHashes(), hash) || containsHash(grant.excludedHashes(), hash);
  }

  private static boolean containsHash(long[] hashes, long hash) {
    for (long candidate : hashes) {
      if (candidate == hash) {
        return true;
      }
    }
    return false;
  }
}
