package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.due.DueClock;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.wire.Watermark;
import org.jspecify.annotations.Nullable;

/** Feeds a {@link DueClock} with what the peers' packets show. Owned by the replica thread. */
final class DueClockUpdater {
  /** Exceeds the time from a vote to its due time under any setting. */
  private static final long STOPPED_CLOCK_LOSS_NANOS = 60 * Times.SECOND;

  private final DueClock clock;
  private final PeerSet peers;

  /** By replica index: the incarnation that {@link #highestOffsets} belongs to. */
  private final @Nullable Peer[] measuredPeers;

  private final long[] highestOffsets;
  private long streamStartClock;

  DueClockUpdater(DueClock clock, PeerSet peers, int replicaCount) {
    this.clock = clock;
    this.peers = peers;
    this.measuredPeers = new Peer[replicaCount];
    this.highestOffsets = new long[replicaCount];
  }

  /** Makes every lower bound that was converted so far count as passed. */
  void recordClockStop() {
    clock.setVoteCoverage(DISTANT_PAST, streamStartClock);
    clock.addLostTime(STOPPED_CLOCK_LOSS_NANOS);
  }

  /** Each rise of a peer's clock offset may be a stop of the local clock that voids no offset. */
  void updateClock(long nowNanos) {
    long highestRiseNanos = 0;
    long safeUntilNanos = DISTANT_FUTURE;
    for (Peer peer : peers) {
      highestRiseNanos = Math.max(highestRiseNanos, measureOffsetRise(peer, nowNanos));
      safeUntilNanos = Math.min(safeUntilNanos, peer.promises.getBaseSafeUntilNanos(nowNanos));
      Watermark watermark = peer.getTrustedWatermark();
      if (watermark != null) {
        streamStartClock = Math.max(streamStartClock, watermark.stream().startClock());
      }
    }
    if (highestRiseNanos > 0) {
      clock.addLostTime(highestRiseNanos);
    }
    clock.setVoteCoverage(safeUntilNanos, streamStartClock);
  }

  private long measureOffsetRise(Peer peer, long nowNanos) {
    long localNanos = peer.promises.convertToEarliest(peer.getNewestSendNanos(), nowNanos);
    if (localNanos == DISTANT_PAST) {
      return 0;
    }
    long offsetNanos = peer.getNewestSendNanos() - localNanos;
    long riseNanos =
        peer.equals(measuredPeers[peer.index]) ? offsetNanos - highestOffsets[peer.index] : 0;
    measuredPeers[peer.index] = peer;
    highestOffsets[peer.index] = offsetNanos;
    return Math.min(riseNanos, STOPPED_CLOCK_LOSS_NANOS);
  }
}
