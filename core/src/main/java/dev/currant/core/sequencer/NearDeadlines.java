package dev.currant.core.sequencer;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateEvaluator;
import dev.currant.core.wire.OutcomeRecord;
import org.jspecify.annotations.Nullable;

/**
 * How the sequencer treats a key whose deadline the voters are about to promise. Owned by the
 * replica thread. See journal/expiry-design.md.
 */
final class NearDeadlines {
  private final LocalReplica local;
  private final PeerSet peers;

  NearDeadlines(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /** Returns whether {@code base} can be renewed now, but no longer after {@code waitNanos}. */
  boolean isRenewalUrgent(Entry base, long waitNanos) {
    long remainingNanos = getDeadlineClock(base) - local.expiryBound.getClock();
    return local.expiryBound.isAdvancing()
        && remainingNanos > 0
        && remainingNanos <= waitNanos + peers.getQuorumRoundTripNanos();
  }

  /**
   * Defers the {@code SET NX} of a counter to the deadline of {@code base}, and returns whether it
   * did. Its client would otherwise learn that the key exists too late to update it: the {@code
   * INCR} of a rate limiter would create a counter without a TTL.
   */
  boolean tryDeferCreation(Attempt attempt, Entry base, long nowNanos) {
    long remainingNanos = getDeadlineClock(base) - local.clock.getClockAt(nowNanos);
    long leadNanos = ExpirySweeper.computeLeadNanos(peers, nowNanos);
    long quorumRoundTripNanos =
        Math.min(peers.getLiveRoundTripNanos(nowNanos), peers.getLongestRoundTripNanos(nowNanos));
    // The reply and the client's next update each wait for two round trips to a quorum.
    long windowNanos = leadNanos + 4 * quorumRoundTripNanos;
    long repetitionNanos = leadNanos + 2 * quorumRoundTripNanos;
    boolean isDeferred =
        local.expiryBound.isAdvancing()
            && remainingNanos <= windowNanos
            && remainingNanos + repetitionNanos < attempt.deadlineNanos - nowNanos
            && attempt.updates.getLast() instanceof Update.Replace replace
            && restartsCounter(replace, base);
    if (isDeferred) {
      attempt.sendFailure(
          OutcomeRecord.Kind.DEFERRED, getDeadlineClock(base), BatchEvaluator.DEFERRAL_MESSAGE);
    }
    return isDeferred;
  }

  /**
   * Returns whether {@code replace} creates an expiring integer, where {@code base} has one too. No
   * other update is deferred: a lock's renewal on the same connection would wait behind it.
   */
  private static boolean restartsCounter(Update.Replace replace, Entry base) {
    return replace.condition() == Update.Condition.ABSENT
        && replace.expiry().setsDeadline()
        && isInteger(replace.value())
        && isInteger(base.getValue());
  }

  private static boolean isInteger(byte @Nullable [] value) {
    return value != null && UpdateEvaluator.parseInteger(value).isPresent();
  }

  /** The shard's time has no lead while the bound advances. */
  private static long getDeadlineClock(Entry base) {
    return base.getAttributes().getDeadlineClock(/* shardLeadMillis= */ 0);
  }
}
