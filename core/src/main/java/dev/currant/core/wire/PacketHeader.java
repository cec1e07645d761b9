package dev.currant.core.wire;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.PurgeState;
import java.nio.ByteBuffer;

/** The start of every packet. Mutable for reuse. */
public final class PacketHeader {
  /**
   * A packet's first byte is this plus the sender's feature level. Releases before 0.2.0 sent no
   * higher one.
   */
  private static final int FEATURE_LEVEL_OFFSET = 8;

  /** In the year 2225. A higher clock could overflow at the receiver, and so go backwards. */
  private static final long MAX_CLOCK = 7L << 60;

  private static final int SERVING = 1;
  private static final int VOTES_FOR_PURGE_BOUND = 2;
  private static final int HAS_PURGE_STATE = 4;
  private static final int OMITS_PURGE_STATE = 8;
  private static final int LACKS_KEPT_ENTRIES = 16;
  private static final int HAS_SHARD_DATA = 32;

  /** Until its first purge or loss, a shard's purge state is sent as its identity alone. */
  private static final int HAS_IDENTITY_ONLY = 64;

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

  public boolean serving;

  /** Precedes every watermark, status and reply, so that none counts before it. */
  public PurgeState purgeState = PurgeState.NONE;

  /** Whether a full segment left no room for {@link #purgeState}. Set by decoding. */
  public boolean omitsPurgeState;

  /** Whether the sender votes, and its disk holds the bound of {@link #purgeState}. */
  public boolean votesForPurgeBound;

  /** Whether the sender's {@code visibleThrough} is below the {@code keptClock} of its record. */
  public boolean lacksKeptEntries;

  /** See {@code RecoveredState.hasShardData}. */
  public boolean hasShardData;

  public PacketHeader(int replicaCount) {
    this.incarnations = new long[replicaCount];
  }

  public void encodeTo(ByteBuffer buffer) {
    buffer.put((byte) (FEATURE_LEVEL_OFFSET + FeatureLevel.RELEASE_0_2));
    buffer.putLong(shardFingerprint).put((byte) senderIndex);
    for (long incarnation : incarnations) {
      buffer.putLong(incarnation);
    }
    buffer.putLong(readReplicaIncarnation);
    buffer.putLong(packetNumber).putLong(sendNanos).putLong(clock).putLong(clockReport);
    int flags = (serving ? SERVING : 0) | (votesForPurgeBound ? VOTES_FOR_PURGE_BOUND : 0);
    flags |= (lacksKeptEntries ? LACKS_KEPT_ENTRIES : 0) | (hasShardData ? HAS_SHARD_DATA : 0);
    boolean hasIdentityOnly = purgeState.hasIdentityOnly();
    if (buffer.remaining() <= (hasIdentityOnly ? Long.BYTES : purgeState.getEncodedBytes())) {
      buffer.put((byte) (flags | OMITS_PURGE_STATE));
    } else if (hasIdentityOnly) {
      buffer.put((byte) (flags | HAS_IDENTITY_ONLY)).putLong(purgeState.generation().identity());
    } else {
      purgeState.encodeTo(buffer.put((byte) (flags | HAS_PURGE_STATE)));
    }
  }

  /** Replaces the feature level of an encoded packet. */
  public static void writeFeatureLevel(byte[] packet, int featureLevel) {
    packet[0] = (byte) (FEATURE_LEVEL_OFFSET + featureLevel);
  }

  /** Decodes the first two fields, which every release keeps, and returns the sender's level. */
  public static int decodeFeatureLevel(ByteBuffer buffer, long expectedFingerprint) {
    int featureLevel = buffer.get() - FEATURE_LEVEL_OFFSET;
    if (featureLevel < FeatureLevel.RELEASE_0_2) {
      throw new IllegalArgumentException(
          "the sender has peer protocol version %d of a release before 0.2.0; stop all such nodes, and upgrade them"
              .formatted(featureLevel + FEATURE_LEVEL_OFFSET));
    }
    if (buffer.getLong() != expectedFingerprint) {
      throw new IllegalArgumentException(
          "the sender has another cluster id, slot map, shard, replica_count or write_quorum");
    }
    return featureLevel;
  }

  public void decodeFrom(ByteBuffer buffer, long expectedFingerprint) {
    decodeFeatureLevel(buffer, expectedFingerprint);
    shardFingerprint = expectedFingerprint;
    senderIndex = buffer.get();
    for (int index = 0; index < incarnations.length; index++) {
      incarnations[index] = buffer.getLong();
    }
    readReplicaIncarnation = buffer.getLong();
    packetNumber = buffer.getLong();
    sendNanos = buffer.getLong();
    clock = buffer.getLong();
    if (clock > MAX_CLOCK) {
      throw new IllegalArgumentException("clock " + clock + " exceeds " + MAX_CLOCK);
    }
    clockReport = buffer.getLong();
    int flags = buffer.get();
    if (Integer.bitCount(flags & (OMITS_PURGE_STATE | HAS_IDENTITY_ONLY | HAS_PURGE_STATE)) > 1) {
      throw new IllegalArgumentException("flags " + flags + " name two forms of the purge state");
    }
    serving = (flags & SERVING) != 0;
    omitsPurgeState = (flags & OMITS_PURGE_STATE) != 0;
    votesForPurgeBound = (flags & VOTES_FOR_PURGE_BOUND) != 0;
    lacksKeptEntries = (flags & LACKS_KEPT_ENTRIES) != 0;
    hasShardData = (flags & HAS_SHARD_DATA) != 0;
    purgeState =
        (flags & HAS_PURGE_STATE) != 0
            ? PurgeState.decodeFrom(buffer)
            : PurgeState.NONE.replaceIdentity(
                (flags & HAS_IDENTITY_ONLY) != 0 ? buffer.getLong() : Generation.NO_IDENTITY);
  }
}
