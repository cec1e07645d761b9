package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.time.TokenBucket;
import dev.currant.core.time.WindowedMaximum;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Gives bulk writes the rate at which no queue forms. A queue in a link, a stream or either replica
 * thread delays watermarks and so reads, and shows in how old the peers' echoes are. Owned by the
 * replica thread. See journal/bulk-writes.md.
 */
final class BulkPacer {
  private static final double BURST_SECONDS = 0.003;

  private static final int MAX_SAMPLE_COUNT = 256;
  private static final long BASE_DELAY_MEMORY_NANOS = 30 * SECOND;

  /** Reads count as absent after this long without one. */
  private static final long READ_MEMORY_NANOS = SECOND;

  private final PeerSet peers;
  private final TokenBucket budget = new TokenBucket(BURST_SECONDS);
  private final WindowedMaximum[] negatedDelayByPeer;
  private final long[][] delaysByPeer;
  private final int[] sampleCountByPeer;
  private final BulkRate rate = new BulkRate();
  private final LongSupplier readCountSupplier;
  private long lastReadCount;
  private long lastReadNanos = Times.DISTANT_PAST;
  private long intervalEndNanos = Times.DISTANT_PAST;

  private boolean limited;

  BulkPacer(PeerSet peers, int replicaCount, LongSupplier readCountSupplier) {
    this.peers = peers;
    this.readCountSupplier = readCountSupplier;
    this.negatedDelayByPeer = new WindowedMaximum[replicaCount];
    this.delaysByPeer = new long[replicaCount][MAX_SAMPLE_COUNT];
    this.sampleCountByPeer = new int[replicaCount];
    Arrays.setAll(negatedDelayByPeer, _ -> new WindowedMaximum(BASE_DELAY_MEMORY_NANOS));
  }

  /** Call at every poll, also without bulk writes, which shows the delay without their queue. */
  void sampleDelays(long nowNanos) {
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      long echoDelayNanos = nowNanos - peer.pacer.getEchoNanos();
      if (sender != null
          && peer.isReachableVoter(nowNanos)
          && !peer.isIdle()
          && echoDelayNanos < 10 * SECOND) {
        double unsentSeconds = sender.getUnsentBytes() / peer.pacer.getBytesPerSecond();
        delaysByPeer[peer.index][sampleCountByPeer[peer.index]++ % MAX_SAMPLE_COUNT] =
            echoDelayNanos + (long) (unsentSeconds * SECOND);
      }
    }
    if (nowNanos >= intervalEndNanos) {
      endInterval(nowNanos);
    }
    budget.refillTokens(rate.getBytesPerSecond(), nowNanos);
  }

  boolean tryAdmitWrite(int sizeBytes) {
    boolean admitted = budget.tryTakeTokens(sizeBytes);
    limited |= !admitted;
    return admitted;
  }

  /**
   * Returns the highest excess of a peer's median delay in this interval over its lowest median.
   * The mean would count every descheduled thread, which a lower rate does not help.
   */
  private long takeQueueNanos(long nowNanos) {
    long queueNanos = 0;
    for (int index = 0; index < delaysByPeer.length; index++) {
      int sampleCount = Math.min(MAX_SAMPLE_COUNT, sampleCountByPeer[index]);
      if (sampleCount > 0) {
        Arrays.sort(delaysByPeer[index], 0, sampleCount);
        long delayNanos = delaysByPeer[index][sampleCount / 2];
        negatedDelayByPeer[index].addSample(-delayNanos, nowNanos);
        queueNanos =
            Math.max(queueNanos, delayNanos + negatedDelayByPeer[index].getMaximum(nowNanos));
      }
    }

    Arrays.fill(sampleCountByPeer, 0);
    return queueNanos;
  }

  private void endInterval(long nowNanos) {
    long readCount = readCountSupplier.getAsLong();
    if (readCount != lastReadCount) {
      lastReadCount = readCount;
      lastReadNanos = nowNanos;
    }
    rate.adjustRate(
        takeQueueNanos(nowNanos), limited, nowNanos - lastReadNanos < READ_MEMORY_NANOS, nowNanos);
    intervalEndNanos = nowNanos + BulkRate.INTERVAL_NANOS;
    limited = false;
  }
}
