package dev.currant.core.gate;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;

/**
 * Tells whether the replica is paused, or still applying what it missed in a pause. Its reads are
 * right meanwhile, but slower than another region's. Owned by the replica thread, except {@link
 * #isResuming}.
 */
public final class PauseRecovery {
  private static final long PAUSE_NANOS = 500 * MILLISECOND;
  private static final long MAX_RESUMING_NANOS = 2 * Times.SECOND;
  private static final long MAX_STREAM_LAG_NANOS = 20 * MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final Gate gate;
  private volatile long lastPollNanos;
  private volatile long resumingUntilNanos = Times.DISTANT_PAST;

  public PauseRecovery(LocalReplica local, PeerSet peers, Gate gate) {
    this.local = local;
    this.peers = peers;
    this.gate = gate;
    this.lastPollNanos = local.getNowNanos();
  }

  /** Thread-safe. */
  public boolean isResuming() {
    long nowNanos = local.getNowNanos();
    return nowNanos - lastPollNanos > PAUSE_NANOS || nowNanos < resumingUntilNanos;
  }

  public void recordPoll(long nowNanos) {
    if (nowNanos - lastPollNanos > PAUSE_NANOS) {
      resumingUntilNanos = nowNanos + MAX_RESUMING_NANOS;
    }
    lastPollNanos = nowNanos;
    if (nowNanos < resumingUntilNanos) {
      long roundTripNanos = peers.getQuorumRoundTripNanos();
      if (gate.getCausalHorizonNanos() > nowNanos - roundTripNanos - MAX_STREAM_LAG_NANOS) {
        resumingUntilNanos = Times.DISTANT_PAST;
      }
    }
  }
}
