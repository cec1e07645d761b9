package dev.currant.core.hold;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;

/**
 * How much longer the hold had to be for this replica's recent reads without a token not to wait
 * for a watermark. One that waits delays every reply behind it, and machines that have stalled are
 * likely to stall again. Owned by the replica thread. See journal/plain-reads-beside-stalls.md.
 */
public final class StallMargin {
  /** A delay is remembered for one to two of these. */
  private static final long PERIOD_NANOS = 15 * Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final WindowedMaximum delays = new WindowedMaximum(PERIOD_NANOS);

  /** The longest delay since the watermarks were last on time. */
  private long peakDelayNanos;

  public StallMargin(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /** Call this before newer watermarks are adopted, so that it includes a stall of this thread. */
  public void recordDelay(long nowNanos) {
    if (local.config.usesDueTimes() && local.recentVersions.hasTokenlessReads(nowNanos)) {
      long delayNanos =
          -peers.getQuorumValue(peer -> -peer.promises.getWatermarkDelayNanos(nowNanos), 0);
      peakDelayNanos = Math.max(peakDelayNanos, delayNanos);
      if (delayNanos <= 0) {
        // Writes would pay for a much longer stall, and most of its reads would still wait.
        if (peakDelayNanos <= 2 * local.config.busyHoldMarginNanos()) {
          delays.addSample(peakDelayNanos, nowNanos);
        }
        peakDelayNanos = 0;
      }
    }
  }

  /** Returns what to add to {@code usualMarginNanos}, at most {@code busy_hold_margin_ms}. */
  public long computeExtraNanos(long usualMarginNanos, long nowNanos) {
    long delayNanos = Math.max(0, delays.getMaximum(nowNanos));
    return Math.clamp(delayNanos - usualMarginNanos, 0, local.config.busyHoldMarginNanos());
  }
}
