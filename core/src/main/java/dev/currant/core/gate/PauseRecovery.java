package dev.currant.core.gate;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;

/**
 * Tells whether the replica is paused, or still applying what it missed in a pause, a cut or an
 * overload. Its reads are right meanwhile, but slower than another region's. Owned by the replica
 * thread, except {@link #isResuming}.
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
    long lagNanos = measureStreamLagNanos(nowNanos);
    long heartbeatNanos = local.config.heartbeatNanos() + local.config.getIdleExtensionNanos();
    // An echo waits for a heartbeat in each direction.
    if (nowNanos - lastPollNanos > PAUSE_NANOS || lagNanos > PAUSE_NANOS + 2 * heartbeatNanos) {
      resumingUntilNanos = nowNanos + MAX_RESUMING_NANOS;
    }
    lastPollNanos = nowNanos;
    if (nowNanos < resumingUntilNanos
        && lagNanos < MAX_STREAM_LAG_NANOS
        && !peers.isIsolated(nowNanos)) {
      resumingUntilNanos = Times.DISTANT_PAST;
    }
  }

  /** Returns 0 if the replica is isolated or not serving, since it reports those states apart. */
  private long measureStreamLagNanos(long nowNanos) {
    return local.getState() != ReplicaState.SERVING || peers.isIsolated(nowNanos)
        ? 0
        : nowNanos - peers.getLiveRoundTripNanos(nowNanos) - gate.getCausalHorizonNanos();
  }
}
