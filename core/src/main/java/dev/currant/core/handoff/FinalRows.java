package dev.currant.core.handoff;

import dev.currant.core.move.MovePhase;
import dev.currant.core.move.MoveState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.ControlEntries;
import dev.currant.core.time.Times;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a source voter's log has every row of a closed attempt. W voters have voted for a
 * closed state, so each entry that can ever be committed has an earlier vote in one of their
 * streams. The rows are final once none of those entries is pending. A purge bound counts as such
 * an entry.
 */
final class FinalRows {
  private static final long REWRITE_MARGIN_NANOS = 100 * Times.MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ControlEntries entries;

  /** The versions of control rows with a closed state of the current attempt. */
  private final LongOpenHashSet closingVersions = new LongOpenHashSet();

  private @Nullable MoveState closedState;
  private long rewriteNanos;
  private long rewrittenVersion;
  private boolean quorumClosed;
  private boolean complete;
  private long expiryBound;

  FinalRows(LocalReplica local, PeerSet peers, ControlEntries entries) {
    this.local = local;
    this.peers = peers;
    this.entries = entries;
  }

  /**
   * Returns whether an entry has stayed pending for longer than the votes already cast can take.
   */
  boolean isBlocked(long nowNanos) {
    return quorumClosed && !complete && nowNanos >= rewriteNanos;
  }

  /**
   * Returns a bound of the deadlines that any member has treated as final in the closed slots. Such
   * a member relies on promises from before the closing votes, which each carried a bound.
   */
  long getExpiryBound() {
    return complete ? expiryBound : local.expiryBound.getClock();
  }

  void checkRows(MoveState state, long nowNanos) {
    if (!local.isVoting() || !state.phase().isBetween(MovePhase.CLOSED, MovePhase.COMMITTED)) {
      return;
    }
    if (closedState == null || !closedState.hasSameAttempt(state)) {
      closedState = state;
      closingVersions.clear();
      rewriteNanos = nowNanos + REWRITE_MARGIN_NANOS + peers.getLongestRoundTripNanos(nowNanos);
      quorumClosed = false;
      complete = false;
    }
    closingVersions.add(local.slots.getKnownVersion());
    quorumClosed = quorumClosed || closingVersions.longStream().anyMatch(entries::isConfirmed);
    if (!quorumClosed && nowNanos >= rewriteNanos && !entries.isTracked(rewrittenVersion)) {
      // The votes went to an earlier incarnation or a lost stream.
      rewrittenVersion = entries.writeRow(state.encodeValue(), null, nowNanos);
      closingVersions.add(rewrittenVersion);
    }
    if (quorumClosed
        && !complete
        && local.purgeBound.getState().boundCommitted()
        && !entries.hasPendingRows(state.move().slots())) {
      complete = true;
      expiryBound = local.expiryBound.getClock();
      entries.awaitLoggedRows(() -> local.slots.recordFinalRows(state));
    }
  }
}
