package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rows and replies that the sequencer's admitted attempts will produce. A request of a
 * few bytes can produce megabytes, which reach the streams only some round trips later. Large and
 * small amounts have separate limits, so that neither excludes the other. Owned by the replica
 * thread.
 */
final class ResultWindow {
  static final int MIN_LARGE_BYTES = 16 << 10;

  private static final long MAX_SMALL_BYTES = 8 << 20;
  private static final long MAX_LARGE_BYTES = 16 << 20;

  /** Every other update waits behind the large amounts for up to this long. */
  private static final long MAX_BACKLOG_NANOS = 200 * MILLISECOND;

  /** An idle stream of any rate has room for the largest row. */
  private static final double MIN_BYTES_PER_SECOND = 6e6;

  private final LocalReplica local;
  private final PeerSet peers;
  private long smallBytes;
  private long largeBytes;

  ResultWindow(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /**
   * Returns whether {@code sizeBytes} may be added, which may exceed the limit once.
   *
   * @param receiver the voter whose stream must take the bytes, besides those of a write quorum
   */
  boolean hasRoom(int sizeBytes, @Nullable Peer receiver) {
    long receiverFreeBytes = receiver == null ? Long.MAX_VALUE : measureFreeBytes(receiver);
    if (sizeBytes < MIN_LARGE_BYTES) {
      return smallBytes < MAX_SMALL_BYTES && receiverFreeBytes > 0;
    }
    return largeBytes < Math.min(receiverFreeBytes, measureQuorumFreeBytes());
  }

  /**
   * Returns whether a key whose row of {@code sizeBytes} is already counted may get another result.
   * Its earlier ones may still fill the streams.
   */
  boolean hasRoomForNextResult(int sizeBytes) {
    return sizeBytes < MIN_LARGE_BYTES || measureQuorumFreeBytes() > 0;
  }

  /**
   * Returns how many bytes of values a receipt may add to the streams of a write quorum. It enters
   * them at once, and a stream that overflows its buffer is closed.
   */
  long measureReceiptBufferBytes() {
    int requiredPeerCount = local.config.writeQuorum() - 1;
    return requiredPeerCount == 0
        ? Long.MAX_VALUE
        : peers.getRankedValue(this::measureReceiptBufferBytes, requiredPeerCount);
  }

  /** The rest of the buffer is for rows and replies, which cannot be omitted. */
  private long measureReceiptBufferBytes(Peer peer) {
    StreamSender stream = peer.getOutgoing();
    return stream == null ? 0 : local.config.streamBufferBytes() / 4 - stream.getBufferedBytes();
  }

  private long measureQuorumFreeBytes() {
    int requiredPeerCount = local.config.writeQuorum() - 1;
    return requiredPeerCount == 0
        ? MAX_LARGE_BYTES
        : peers.getRankedValue(this::measureFreeBytes, requiredPeerCount);
  }

  /** Replaces an amount of {@code previousBytes}. Either may be 0. */
  void replaceAmount(int previousBytes, int newBytes) {
    addAmount(previousBytes, -1);
    addAmount(newBytes, 1);
  }

  private void addAmount(int sizeBytes, int sign) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      smallBytes += (long) sign * sizeBytes;
    } else {
      largeBytes += (long) sign * sizeBytes;
    }
  }

  private long measureFreeBytes(Peer peer) {
    StreamSender stream = peer.getOutgoing();
    if (stream == null || !peer.isReachableVoter(local.getNowNanos())) {
      return 0;
    }
    double bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, peer.pacer.getBytesPerSecond());
    long limitBytes = Math.min(MAX_LARGE_BYTES, local.config.streamBufferBytes() / 4);
    return Math.min(limitBytes, (long) (bytesPerSecond * MAX_BACKLOG_NANOS / SECOND))
        - stream.getUnsentBytes();
  }
}
