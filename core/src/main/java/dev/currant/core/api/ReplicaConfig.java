package dev.currant.core.api;

import dev.currant.protocol.Limits;

/**
 * The settings of one replica.
 *
 * @param replicaIndex the member id: from 0 to N-1 for a voter, and higher for a read replica
 * @param isInReadingRegion whether this is a read replica in a region without a voter
 * @param replicaCount N, the number of voters
 * @param writeQuorum W
 * @param answeringNodeCount the nodes of the cluster that estimate reads, and so share one error
 *     budget
 * @param shardFingerprint a hash of the cluster id, slot map, shard, N and W; packets with another
 *     fingerprint are dropped
 * @param clockErrorNanos the bound of the timing assumption
 * @param heartbeatNanos the interval between watermarks
 * @param idlePolicy how that interval grows without requests
 * @param holdMarginNanos added to the usual propagation delay to give the hold
 * @param busyHoldMarginNanos the most that a high read rate adds to {@code holdMarginNanos}
 * @param busyReadsPerSecond the read rate at which that begins; it is complete at three times this
 * @param maxHoldNanos the upper limit of the hold
 * @param maxEstimateGapNanos no read is estimated behind a longer gap; 0 disables the estimator
 * @param streamBufferBytes unacknowledged stream bytes per peer; past it the peer must catch up
 * @param purgePolicy when tombstones are purged
 */
public record ReplicaConfig(
    int replicaIndex,
    boolean isInReadingRegion,
    int replicaCount,
    int writeQuorum,
    int answeringNodeCount,
    long shardFingerprint,
    AckHold ackHold,
    ReadFanOut readFanOut,
    long clockErrorNanos,
    long heartbeatNanos,
    IdlePolicy idlePolicy,
    long holdMarginNanos,
    long busyHoldMarginNanos,
    double busyReadsPerSecond,
    long maxHoldNanos,
    long maxEstimateGapNanos,
    int streamBufferBytes,
    PurgePolicy purgePolicy) {

  public static final long DEFAULT_CLOCK_ERROR_NANOS = 2_000_000;
  public static final long DEFAULT_HEARTBEAT_NANOS = 2_000_000;
  public static final long DEFAULT_HOLD_MARGIN_NANOS = 2_000_000;
  public static final long DEFAULT_BUSY_HOLD_MARGIN_NANOS = 60_000_000;
  public static final double DEFAULT_BUSY_READS_PER_SECOND = 150_000;
  public static final long DEFAULT_MAX_HOLD_NANOS = 400_000_000;
  public static final long DEFAULT_MAX_ESTIMATE_GAP_NANOS = 128_000_000;
  public static final int DEFAULT_STREAM_BUFFER_BYTES = 64 << 20;

  public ReplicaConfig {
    if (replicaCount < 1 || replicaCount > Limits.MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "replica_count is %d; it must be from 1 to %d"
              .formatted(replicaCount, Limits.MAX_REPLICA_COUNT));
    }
    if (replicaIndex < 0 || replicaIndex >= Limits.MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "member id is %d; it must be from 0 to %d"
              .formatted(replicaIndex, Limits.MAX_MEMBER_COUNT - 1));
    }
    if (2 * writeQuorum <= replicaCount || writeQuorum > replicaCount) {
      throw new IllegalArgumentException(
          "write_quorum is %d; with replica_count %d it must be from %d to %d"
              .formatted(writeQuorum, replicaCount, replicaCount / 2 + 1, replicaCount));
    }
  }

  /** Returns the default settings of a cluster with one shard, N = 3 and W = 2. */
  public static ReplicaConfig createDefault(int replicaIndex, AckHold ackHold) {
    return new ReplicaConfig(
        replicaIndex,
        /* isInReadingRegion= */ false,
        /* replicaCount= */ 3,
        /* writeQuorum= */ 2,
        /* answeringNodeCount= */ 3,
        /* shardFingerprint= */ 0,
        ackHold,
        ReadFanOut.LAZY,
        DEFAULT_CLOCK_ERROR_NANOS,
        DEFAULT_HEARTBEAT_NANOS,
        IdlePolicy.DEFAULT,
        DEFAULT_HOLD_MARGIN_NANOS,
        DEFAULT_BUSY_HOLD_MARGIN_NANOS,
        DEFAULT_BUSY_READS_PER_SECOND,
        DEFAULT_MAX_HOLD_NANOS,
        DEFAULT_MAX_ESTIMATE_GAP_NANOS,
        DEFAULT_STREAM_BUFFER_BYTES,
        PurgePolicy.DEFAULT);
  }

  /** Returns by how much an idle shard's heartbeat interval exceeds the usual one. */
  public long getIdleExtensionNanos() {
    return Math.max(0, idlePolicy.heartbeatNanos() - heartbeatNanos);
  }

  /**
   * Returns whether writes get due times. At W = N, no voter's read depends on its clock, so no
   * peer confirms that clock.
   */
  public boolean usesDueTimes() {
    return ackHold == AckHold.ALWAYS && writeQuorum < replicaCount;
  }

  /** Returns whether this member follows the voters' streams, and never votes. */
  public boolean isReadReplica() {
    return replicaIndex >= replicaCount;
  }

  /**
   * Returns how many voting peers, together with this replica, intersect every write quorum: N-W
   * for a voter, and N-W+1 for a read replica.
   */
  public int getRequiredPeerCount() {
    return replicaCount - writeQuorum + (isReadReplica() ? 1 : 0);
  }

  /** Returns how many voting peers make a write quorum together with this replica. */
  public int getWriteQuorumPeerCount() {
    return isReadReplica() ? writeQuorum : writeQuorum - 1;
  }
}
