package dev.currant.core.lease;

import dev.currant.core.api.LeaseCursor;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.protocol.LeaseGrant;
import java.util.List;

/**
 * The replica's side of its clients' leases. It keeps nothing per client, and never waits for one.
 *
 * <p>Three rules keep a lease. It ends within the horizon and the pending entries' gates, which
 * covers the acknowledgements that count no later vote of this replica. Such a vote is firm until
 * {@link #getLeaseEndNanos}. And a write that this replica coordinates is acknowledged only after
 * the lease end at which it became visible.
 *
 * <p>Owned by the replica thread, except where noted. See journal/near-cache.md.
 */
public final class LeaseGrantor {
  /** The far region's writes take this much longer, so it must stay below 20 ms. */
  private static final long MIN_LEASE_NANOS = 14 * Times.MILLISECOND;

  /** Bounds the leases of an earlier incarnation, whatever its settings were. */
  private static final long MAX_LEASE_NANOS = 50 * Times.MILLISECOND;

  /** After this long without a request, no further lease is published. */
  private static final long REQUEST_TIMEOUT_NANOS = Times.SECOND;

  private static final int MAX_EXCLUDED_COUNT = 1_024;
  private static final int MAX_RING_CAPACITY = 1 << 16;
  private static final int STREAM_BUFFER_BYTES_PER_HASH = 1_024;
  private static final long[] NO_HASHES = {};

  private final long leaseNanos;
  private final boolean isVoter;
  private final ChangeRing ring;
  private volatile boolean requested;
  private long lastRequestNanos = Times.DISTANT_PAST;
  private long leaseEndNanos;

  public LeaseGrantor(ReplicaConfig config, long startNanos) {
    this.leaseNanos = Math.min(MAX_LEASE_NANOS, MIN_LEASE_NANOS + config.heartbeatNanos());
    int capacity =
        Math.clamp(config.streamBufferBytes() / STREAM_BUFFER_BYTES_PER_HASH, 1, MAX_RING_CAPACITY);
    this.isVoter = !config.isReadReplica();
    this.ring = new ChangeRing(Integer.highestOneBit(capacity));
    this.leaseEndNanos = startNanos + MAX_LEASE_NANOS;
  }

  /** Returns when every lease that this node has published ends. */
  public long getLeaseEndNanos() {
    return leaseEndNanos;
  }

  /** Returns how far ahead the horizon must be for a whole lease, or 0 if no client needs one. */
  public long getLeaseNanos(long nowNanos) {
    if (requested) {
      requested = false;
      lastRequestNanos = nowNanos;
    }
    return nowNanos - lastRequestNanos < REQUEST_TIMEOUT_NANOS ? leaseNanos : 0;
  }

  /** Lists the keys of {@code payload} as changed. */
  public void recordInstallation(Payload payload) {
    for (int index = 0; index < payload.getEntryCount(); index++) {
      ring.appendKey(payload, index);
    }
  }

  /** Ends every renewal, after rows were installed without {@link #recordInstallation}. */
  public void recordUnlistedChanges() {
    ring.discardHashes();
  }

  /** Returns a snapshot without a lease. */
  public LeaseSnapshot withholdLease() {
    return new LeaseSnapshot(Times.DISTANT_PAST, ring.getEndPosition(), KeyTable.EMPTY);
  }

  /** Records a lease for all keys but those of {@code excludedPayloads}, and then returns it. */
  public LeaseSnapshot extendLease(long endNanos, List<Payload> excludedPayloads) {
    long excludedCount = 0;
    for (Payload payload : excludedPayloads) {
      excludedCount += payload.getEntryCount();
    }
    if (excludedCount > MAX_EXCLUDED_COUNT) {
      return withholdLease();
    }
    KeyTable excludedKeys = excludedCount == 0 ? KeyTable.EMPTY : new KeyTable((int) excludedCount);
    int keyIndex = 0;
    for (Payload payload : excludedPayloads) {
      for (int index = 0; index < payload.getEntryCount(); index++) {
        excludedKeys.setKey(keyIndex++, payload, index);
      }
    }
    leaseEndNanos = Math.max(leaseEndNanos, endNanos);
    return new LeaseSnapshot(endNanos, ring.getEndPosition(), excludedKeys);
  }

  /**
   * Answers a request that was sent by {@code startNanos}, and advances {@code cursor}.
   * Thread-safe.
   */
  public LeaseGrant grantLease(
      LeaseCursor cursor,
      LeaseSnapshot snapshot,
      long coveredClock,
      long purgeBound,
      long startNanos) {
    if (!requested) {
      requested = true;
    }
    long[] changedHashes =
        equals(cursor.grantor)
            ? ring.copyHashes(cursor.ringPosition, snapshot.ringPosition(), cursor.keyFilter)
            : null;
    cursor.grantor = this;
    cursor.ringPosition = snapshot.ringPosition();
    long remainingNanos = Math.max(0, snapshot.endNanos() - startNanos);
    // NTP can make the client's clock a twelfth slower, and this one, which times the local votes,
    // a twelfth faster.
    long durationNanos = remainingNanos - remainingNanos / (isVoter ? 6 : 12);
    return new LeaseGrant(
        changedHashes != null,
        durationNanos,
        coveredClock,
        changedHashes == null ? NO_HASHES : changedHashes,
        snapshot
            .excludedKeys()
            .selectHashes(0, snapshot.excludedKeys().getCapacity(), cursor.keyFilter),
        purgeBound);
  }
}
