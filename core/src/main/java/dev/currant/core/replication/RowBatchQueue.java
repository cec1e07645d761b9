package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for their stamp. It sends their rows to the peers first, and releases a
 * batch once all members hold it. Owned by the replica thread. See journal/bulk-writes.md.
 */
final class RowBatchQueue {
  /** Rows are sent this much earlier than the round trip requires. */
  private static final long SEND_AHEAD_NANOS = 100 * MILLISECOND;

  /** After this time, or a quarter of the write's timeout, the stream carries the rows. */
  private static final long MAX_STAGING_NANOS = 2 * SECOND;

  /** Lets the peers hear from each other too, so that they need not relay the rows. */
  private static final long ANNOUNCEMENT_MARGIN_NANOS = 5 * MILLISECOND;

  /** After this many consecutive timeouts, TCP is too slow, as with CUBIC on a lossy link. */
  private static final int MAX_TIMEOUT_COUNT = 32;

  /** For this long, the stream alone then carries the rows. */
  private static final long SUSPENSION_NANOS = 30 * SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ArrayDeque<WriteRequest> unsentBatches = new ArrayDeque<>();
  private final ArrayDeque<WriteRequest> sentBatches = new ArrayDeque<>();
  private long sentBytes;
  private long latestStagingEndNanos = Times.DISTANT_PAST;
  private int timeoutCount;
  private long suspensionEndNanos = Times.DISTANT_PAST;

  RowBatchQueue(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /** Returns the most bytes of rows that one voter sends ahead of their stamps. */
  static long computeWindowBytes(ReplicaConfig config) {
    return config.streamBufferBytes() / 2;
  }

  /** A batch whose timeout is too short for one more round trip does not wait for the peers. */
  void addBatch(WriteRequest write, long nowNanos) {
    long maxWaitNanos = (write.deadlineNanos - write.submitNanos) / 4;
    boolean hasTime = 2 * peers.getLongestRoundTripNanos(nowNanos) < maxWaitNanos;
    write.stagingId = local.environment.random().nextLong();
    write.stagingEndNanos = write.submitNanos + (hasTime ? maxWaitNanos : 0);
    limitStaging(write.submitNanos + maxWaitNanos);
    unsentBatches.add(write);
  }

  /** Batches leave in order, so none may wait for the peers longer than a later one can. */
  private void limitStaging(long endNanos) {
    if (endNanos < latestStagingEndNanos - ANNOUNCEMENT_MARGIN_NANOS) {
      Stream.concat(sentBatches.stream(), unsentBatches.stream())
          .forEach(batch -> batch.stagingEndNanos = Math.min(batch.stagingEndNanos, endNanos));
      latestStagingEndNanos = endNanos;
    }
    latestStagingEndNanos = Math.max(latestStagingEndNanos, endNanos);
  }

  /**
   * Sends as many rows ahead as {@code bytesPerSecond} will need. It refuses a batch that would
   * expire behind those already sent, whose rows would only fill the receivers' buffers.
   */
  void sendBatches(double bytesPerSecond, long nowNanos) {
    if (unsentBatches.isEmpty()) {
      return;
    }
    double maxBytes =
        Math.min(
            (double) computeWindowBytes(local.config),
            bytesPerSecond * (findLongestRoundTripNanos(nowNanos) + SEND_AHEAD_NANOS) / SECOND);
    while (!unsentBatches.isEmpty() && sentBytes < maxBytes) {
      WriteRequest write = unsentBatches.remove();
      if (nowNanos + (long) (SECOND * (sentBytes / bytesPerSecond))
          >= write.getHalfDeadlineNanos()) {
        write.refuseIfQueued();
      } else {
        sendBatch(write, nowNanos);
      }
    }
  }

  private long findLongestRoundTripNanos(long nowNanos) {
    long roundTripNanos = peers.getLongestRoundTripNanos(nowNanos);
    for (Peer peer : peers.getReadReplicas()) {
      if (peer.isReceiving(nowNanos)) {
        roundTripNanos = Math.max(roundTripNanos, peer.getRoundTripNanos());
      }
    }
    return roundTripNanos;
  }

  /** Returns the oldest batch, or null. */
  @Nullable WriteRequest peekFirst() {
    return sentBatches.isEmpty() ? unsentBatches.peek() : sentBatches.element();
  }

  WriteRequest removeFirst() {
    if (sentBatches.isEmpty()) {
      return unsentBatches.remove();
    }
    WriteRequest write = sentBatches.remove();
    sentBytes -= write.sizeBytes;
    countTimeout(write, local.getNowNanos());
    return write;
  }

  private void countTimeout(WriteRequest write, long nowNanos) {
    if (isStaged(write, nowNanos)) {
      timeoutCount = 0;
    } else if (write.stagingEndNanos > write.submitNanos
        && nowNanos >= write.stagingEndNanos
        && ++timeoutCount == MAX_TIMEOUT_COUNT) {
      timeoutCount = 0;
      suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
    }
  }

  /** Returns whether every reachable voter holds the rows of {@code write}. */
  boolean isStaged(WriteRequest write, long nowNanos) {
    for (Peer peer : peers) {
      if (peer.isReachable(nowNanos) && !hasAnnouncedRows(peer, write, nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the rows of {@code write} are still in transit to a read replica. After an
   * earlier stamp, every voter's stream would carry them to it. The streams can do that at the rate
   * of a pause, so a read replica that requests one is not awaited.
   */
  boolean awaitsReadReplica(WriteRequest write, long nowNanos) {
    for (Peer peer : peers.getReadReplicas()) {
      if ((write.stagingMemberMask & (1 << peer.index)) != 0
          && peer.isReceiving(nowNanos)
          && !peer.requestsBulkPause()
          && !hasAnnouncedRows(peer, write, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasAnnouncedRows(Peer peer, WriteRequest write, long nowNanos) {
    return nowNanos - ANNOUNCEMENT_MARGIN_NANOS
        >= peer.getIncoming().getStagedNanos(write.stagingId);
  }

  private void sendBatch(WriteRequest write, long nowNanos) {
    sentBatches.add(write);
    sentBytes += write.sizeBytes;
    if (nowNanos < suspensionEndNanos || write.stagingEndNanos == write.submitNanos) {
      write.stagingEndNanos = write.submitNanos;
      return;
    }
    write.stagingEndNanos = Math.min(write.stagingEndNanos, nowNanos + MAX_STAGING_NANOS);
    for (Peer peer : peers.getAllPeers()) {
      if (peer.isReachable(nowNanos) && write.content instanceof WriteRequest.Batch batch) {
        write.stagingMemberMask |= 1 << peer.index;
        local.environment.batchTransport().sendBatch(peer.index, write.stagingId, batch.rows());
      }
    }
  }
}
