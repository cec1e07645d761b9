package dev.currant.core.gate;

import dev.currant.core.time.PeerClock;
import dev.currant.core.time.Times;
import java.util.List;

/**
 * Finds the local time before which no stop of the local clock affects any peer's offset.
 *
 * <p>One peer's confirmation holds for all, as long as their offsets were measured with no stop
 * between them. A new measurement may follow a stop, so every other offset must then be confirmed
 * by its own peer, or discarded. Owned by the replica thread.
 */
final class ClockConfirmation {
  private static final long CONFIRMATION_TIMEOUT_NANOS = Times.SECOND;

  private final List<PeerClock> clocks;
  private long discontinuityNanos = Times.DISTANT_PAST;
  private long confirmedNanos = Times.DISTANT_PAST;

  /** {@code clocks} is a live view, with one element per peer. */
  ClockConfirmation(List<PeerClock> clocks) {
    this.clocks = clocks;
  }

  long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Returns whether times that were converted with the earlier offsets must be withdrawn. */
  boolean updateConfirmation(long nowNanos) {
    long previousDiscontinuityNanos = discontinuityNanos;
    for (PeerClock clock : clocks) {
      discontinuityNanos = Math.max(discontinuityNanos, clock.getDiscontinuityNanos());
    }
    boolean offsetsChanged = discontinuityNanos != previousDiscontinuityNanos;
    boolean consistent = true;
    long latestNanos = confirmedNanos;
    for (PeerClock clock : clocks) {
      if (!clock.hasOffset(nowNanos)) {
        continue;
      }
      long validNanos = Math.max(clock.getConfirmedNanos(), clock.getDiscontinuityNanos());
      if (validNanos >= discontinuityNanos) {
        latestNanos = Math.max(latestNanos, clock.getConfirmedNanos());
      } else if (nowNanos - validNanos > CONFIRMATION_TIMEOUT_NANOS) {
        clock.discardOffset();
        offsetsChanged = true;
      } else {
        consistent = false;
      }
    }
    if (consistent) {
      confirmedNanos = latestNanos;
    }
    return offsetsChanged;
  }
}
