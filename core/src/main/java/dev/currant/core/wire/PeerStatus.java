package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * The part of a heartbeat that is independent of the stream.
 *
 * @param voting whether the sender has caught up; only then is {@code shardOffsetNanos} a promise
 * @param heartbeatMode how often the sender needs heartbeats
 * @param hasReads whether the sender has answered reads recently
 * @param pausesBulk whether the sender's disk or catch-up needs a pause in bulk writes
 * @param shardOffsetNanos the sender's shard time minus its monotonic time
 * @param causalOffsetNanos the part of {@code shardOffsetNanos} that rests on no estimate
 * @param wallOffsetNanos the sender's wall time minus its monotonic time
 * @param echoNanos the latest send time that the sender has received from the receiver
 * @param echoSample {@code echoNanos} minus the sender's monotonic time at that packet's arrival
 * @param clockAtEcho the sender's version clock once it had merged that packet's clock, or {@link
 *     #NO_CLOCK} if it was not voting then or the receiver is a read replica
 * @param reservedClock a version clock that the sender has reached and would resume from after a
 *     restart, or 0
 * @param highestPacketNumber the highest packet number that the sender has received
 * @param receivedPacketCount the number of packets that the sender has received
 * @param requestedHoldNanos how far past its send time the sender needs {@code safe_until} to be
 * @param ackDelayNanos the shortest recent delay from replication to acknowledgement at the sender
 * @param readReplicaDelayNanos the time within which a record is applied at a read replica: at the
 *     sender if it is one, else at the sender's slowest; 0 without any
 */
public record PeerStatus(
    boolean voting,
    HeartbeatMode heartbeatMode,
    boolean hasReads,
    boolean pausesBulk,
    long shardOffsetNanos,
    long causalOffsetNanos,
    long wallOffsetNanos,
    long echoNanos,
    long echoSample,
    long clockAtEcho,
    long reservedClock,
    long highestPacketNumber,
    long receivedPacketCount,
    long requestedHoldNanos,
    long ackDelayNanos,
    long readReplicaDelayNanos)
    implements PacketSection {
  public static final long NO_CLOCK = Long.MAX_VALUE;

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
        .beginSection(Section.STATUS, 1 + 12 * Long.BYTES)
        .put((byte) (state | (hasReads ? HAS_READS : 0) | (pausesBulk ? PAUSES_BULK : 0)))
        .putLong(shardOffsetNanos)
        .putLong(causalOffsetNanos)
        .putLong(wallOffsetNanos)
        .putLong(echoNanos)
        .putLong(echoSample)
        .putLong(clockAtEcho)
        .putLong(reservedClock)
        .putLong(highestPacketNumber)
        .putLong(receivedPacketCount)
        .putLong(requestedHoldNanos)
        .putLong(ackDelayNanos)
        .putLong(readReplicaDelayNanos);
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
        buffer.getLong());
  }
}
