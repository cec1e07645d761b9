package dev.currant.core.wire;

import java.nio.ByteBuffer;

/** The start of every packet. Mutable for reuse. */
public final class PacketHeader {
  /** Changes with the peer protocol. Nodes with different values do not form a shard. */
  private static final byte FORMAT_VERSION = 4;

  public long shardFingerprint;
  public int senderIndex;

  /** The newest incarnation of each voter that the sender knows. */
  public final long[] incarnations;

  /** On a link with a read replica, its newest incarnation that the sender knows; else 0. */
  public long readReplicaIncarnation;

  /** Counts the sender's packets on this link, so that it can learn the loss rate. */
  public long packetNumber;

  /** The sender's monotonic time. */
  public long sendNanos;

  /** The sender's hybrid clock. */
  public long clock;

  /** The sender's best recent sample of the receiver's clock. */
  public long clockReport;

  public PacketHeader(int replicaCount) {
    this.incarnations = new long[replicaCount];
  }

  public void encodeTo(ByteBuffer buffer) {
    buffer.put(FORMAT_VERSION).putLong(shardFingerprint).put((byte) senderIndex);
    for (long incarnation : incarnations) {
      buffer.putLong(incarnation);
    }
    buffer.putLong(readReplicaIncarnation);
    buffer.putLong(packetNumber).putLong(sendNanos).putLong(clock).putLong(clockReport);
  }

  public void decodeFrom(ByteBuffer buffer, long expectedFingerprint) {
    byte formatVersion = buffer.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the sender has peer protocol version %d and this node has %d; run one release on all nodes of a shard"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    shardFingerprint = buffer.getLong();
    if (shardFingerprint != expectedFingerprint) {
      throw new IllegalArgumentException(
          "the sender has another cluster id, slot map, shard, replica_count or write_quorum");
    }
    senderIndex = buffer.get();
    for (int index = 0; index < incarnations.length; index++) {
      incarnations[index] = buffer.getLong();
    }
    readReplicaIncarnation = buffer.getLong();
    packetNumber = buffer.getLong();
    sendNanos = buffer.getLong();
    clock = buffer.getLong();
    clockReport = buffer.getLong();
  }
}
