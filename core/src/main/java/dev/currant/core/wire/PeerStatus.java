package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * The part of a heartbeat that is independent of the stream.
 *
 * @param voting whether the sender has caught up; only then is {@code shardOffsetNanos} a promise
 * @param heartbeatMode how often the sender needs heartbeats
 * @param hasReads whether the sender has answered reads recently
 * @param pausesBulk whether the sender's disk needs a pause in bulk writes
 * @param shardOffsetNanos the sender's shard time minus its monotonic time
 * @param causalOffsetNanos the part of {@code shardOffsetNanos} that rests on no estimate
 * @param lowestShardOffsetNanos the lowest {@code shardOffsetNanos} by which a coordinator may
 *     still stamp, or {@link #UNKNOWN_OFFSET}
 * @param wallOffsetNanos the sender's wall time minus its monotonic time
 * @param echoNanos the latest send time that the sender has received from the receiver
 * @param echoSample {@code echoNanos} minus the sender's monotonic time at that packet's arrival
 * @param answeredStampAtEcho the highest stamp of a write that the sender, as its coordinator, may
 *     have answered without the receiver's vote before that packet's arrival
 * @param highestPacketNumber the highest packet number that the sender has received
 * @param receivedPacketCount the number of packets that the sender has received
 * @param requestedHoldNanos how far past its send time the sender needs {@code safe_until} to be
 * @param ackDelayNanos the shortest recent delay from stamp to acknowledgement at the sender
 * @param readReplicaDelayNanos the time within which a record is applied at a read replica: at the
 *     sender if it is one, else at the sender's slowest; 0 without any
 * @param grantedLimits the stamps up to which the sender lets its peers replicate their writes
 */
public record PeerStatus(
    boolean voting,
    HeartbeatMode heartbeatMode,
    boolean hasReads,
    boolean pausesBulk,
    long shardOffsetNanos,
    long causalOffsetNanos,
    long lowestShardOffsetNanos,
    long wallOffsetNanos,
    long echoNanos,
    long echoSample,
    long answeredStampAtEcho,
    long highestPacketNumber,
    long receivedPacketCount,
    long requestedHoldNanos,
    long ackDelayNanos,
    long readReplicaDelayNanos,
    GrantedLimits grantedLimits)
    implements PacketSection {
  /**
   * See {@code StampLimits}.
   *
   * @param receiverLimit the sender's limit for the receiver's stamps
   * @param expiredVoterMask one bit per other voter whose limit the sender's clock has passed
   * @param highestExpiredLimit the highest limit of the voters in {@code expiredVoterMask}
   */
  public record GrantedLimits(long receiverLimit, int expiredVoterMask, long highestExpiredLimit) {
    public static final GrantedLimits NONE = new GrantedLimits(0, 0, 0);

    public boolean isLimitedBelow(int voterIndex, long stamp) {
      return (expiredVoterMask & (1 << voterIndex)) != 0 && highestExpiredLimit < stamp;
    }
  }

  public static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  private static final int VOTING = 1;
  private static final int IDLE = 2;
  private static final int HAS_READS = 4;
  private static final int PAUSES_BULK = 8;
  private static final int URGENT = 64;

  public boolean isIdle() {
    return heartbeatMode == HeartbeatMode.IDLE;
  }

  public void writeTo(PacketWriter writer) {
    int state =
        (voting ? VOTING : 0)
            | (isIdle() ? IDLE : 0)
            | (heartbeatMode == HeartbeatMode.URGENT ? URGENT : 0);
    writer
        .beginSection(Section.STATUS, 2 + 14 * Long.BYTES)
        .put((byte) (state | (hasReads ? HAS_READS : 0) | (pausesBulk ? PAUSES_BULK : 0)))
        .putLong(shardOffsetNanos)
        .putLong(causalOffsetNanos)
        .putLong(lowestShardOffsetNanos)
        .putLong(wallOffsetNanos)
        .putLong(echoNanos)
        .putLong(echoSample)
        .putLong(answeredStampAtEcho)
        .putLong(highestPacketNumber)
        .putLong(receivedPacketCount)
        .putLong(requestedHoldNanos)
        .putLong(ackDelayNanos)
        .putLong(readReplicaDelayNanos)
        .putLong(grantedLimits.receiverLimit)
        .put((byte) grantedLimits.expiredVoterMask)
        .putLong(grantedLimits.highestExpiredLimit);
  }

  public static PeerStatus decodeFrom(ByteBuffer buffer) {
    int flags = buffer.get();
    HeartbeatMode activeMode = (flags & URGENT) != 0 ? HeartbeatMode.URGENT : HeartbeatMode.BATCHED;

    return new PeerStatus(
        (flags & VOTING) != 0,
        (flags & IDLE) != 0 ? HeartbeatMode.IDLE : activeMode,
        (flags & HAS_READS) != 0,
        (flags & PAUSES_BULK) != 0,
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        new GrantedLimits(buffer.getLong(), buffer.get(), buffer.getLong()));
  }
}
