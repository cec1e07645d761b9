package dev.currant.core.gate;

import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.ReadReplicaGates;
import dev.currant.core.time.Times;
import java.util.Arrays;

/**
 * Delays each result of {@link ClockConfirmation} until the watermarks of the peers that did not
 * take part in it have expired.
 *
 * <p>A peer whose clock stopped together with the local one confirms it, and a silent peer's last
 * watermark then seems to reach further than it does. That watermark is harmless once both the
 * local clock and the horizon have passed it. Owned by the replica thread.
 */
final class WatermarkExpiry {
  private final PeerSet peers;
  private final ReadReplicaGates readReplicaGates;

  /** By replica index. The horizon keeps a watermark's effect after its peer is reset. */
  private final long[] latestSafeUntilNanos;

  private long candidateNanos = Times.DISTANT_PAST;
  private long expiryNanos = Times.DISTANT_PAST;
  private long confirmedNanos = Times.DISTANT_PAST;

  WatermarkExpiry(PeerSet peers, ReadReplicaGates readReplicaGates, int replicaCount) {
    this.peers = peers;
    this.readReplicaGates = readReplicaGates;
    this.latestSafeUntilNanos = new long[replicaCount];
    Arrays.fill(latestSafeUntilNanos, Times.DISTANT_PAST);
  }

  /** Returns a local time before which no stop of the local clock affects the horizons. */
  long getConfirmedNanos() {
    return confirmedNanos;
  }

  void updateExpiry(long echoConfirmedNanos, long horizonNanos, long holdSequence, long nowNanos) {
    boolean isNewCandidate = candidateNanos == confirmedNanos;
    if (isNewCandidate) {
      candidateNanos = echoConfirmedNanos;
      expiryNanos = Times.DISTANT_PAST;
    }
    for (Peer peer : peers) {
      latestSafeUntilNanos[peer.index] =
          Math.max(
              latestSafeUntilNanos[peer.index], peer.getHeldSafeUntilNanos(holdSequence, nowNanos));
      if (isNewCandidate && peer.clock.getConfirmedNanos() < candidateNanos) {
        expiryNanos = Math.max(expiryNanos, latestSafeUntilNanos[peer.index]);
        expiryNanos = Math.max(expiryNanos, readReplicaGates.getLatestFirmNanos(peer.index));
      }
    }
    if (Math.min(nowNanos, horizonNanos) > expiryNanos) {
      confirmedNanos = candidateNanos;
    }
  }
}
