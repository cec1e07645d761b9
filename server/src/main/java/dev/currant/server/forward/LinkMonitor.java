package dev.currant.server.forward;

import org.jspecify.annotations.Nullable;

/**
 * Judges one forwarding link from its probes. A probe is a connection attempt or {@code HEALTH}.
 * Suspicion follows silence, not slow answers, so a read that waits at a live replica's gate is
 * never duplicated. The threshold uses the minimum round trip and therefore cannot creep upward.
 */
final class LinkMonitor {
  enum Health {
    /** The target serves and answers. */
    HEALTHY,
    /** The target serves, but hears no quorum, is resuming or is about to stop. */
    DEGRADED,
    /** The target was not serving, or is unknown, and a probe is not yet overdue. */
    PROBING,
    /** A probe is overdue and nothing else has arrived. */
    SUSPECTED,
    /** The target refused the connection or is not serving. */
    DOWN
  }

  private static final long SILENCE_MARGIN_NANOS = 5_000_000;
  private static final long BUSY_PROBE_INTERVAL_NANOS = 2_000_000;
  private static final long IDLE_PROBE_INTERVAL_NANOS = 100_000_000;
  private static final long RECONNECT_SILENCE_NANOS = 3_000_000_000L;

  private Health reportedHealth = Health.DOWN;
  private boolean everProbed;
  private boolean probeOutstanding;

  /** Whether {@code reportedHealth} was recent when the outstanding probe started. */
  private boolean hasRecentReport;

  private long reportNanos;
  private long probeStartNanos;
  private long silenceStartNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;

  Health getHealth(long nowNanos) {
    if (!probeOutstanding) {
      return reportedHealth;
    }
    long roundTripNanos = getKnownRoundTripNanos();
    if (nowNanos - silenceStartNanos > roundTripNanos + roundTripNanos / 4 + SILENCE_MARGIN_NANOS) {
      return Health.SUSPECTED;
    }
    return reportedHealth == Health.DOWN ? Health.PROBING : reportedHealth;
  }

  /** Unlike {@link #getHealth}, ignores a brief silence. Returns null without a recent result. */
  @Nullable NodeHealth findNodeHealth(long nowNanos) {
    if (probeOutstanding && nowNanos - silenceStartNanos > Forwarder.TAKEOVER_SILENCE_NANOS) {
      return NodeHealth.DOWN;
    }
    if (!everProbed || (probeOutstanding && !hasRecentReport)) {
      return null;
    }
    return switch (reportedHealth) {
      case HEALTHY -> NodeHealth.HEALTHY;
      case DEGRADED -> NodeHealth.DEGRADED;
      default -> NodeHealth.DOWN;
    };
  }

  boolean isProbeOutstanding() {
    return probeOutstanding;
  }

  /** Returns {@link Long#MAX_VALUE} before the first answer. */
  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  /** Returns 0 before the first answer. */
  long getKnownRoundTripNanos() {
    return minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
  }

  long getProbeStartNanos() {
    return probeStartNanos;
  }

  boolean isProbeDue(long nowNanos, boolean awaitingReplies) {
    long intervalNanos = awaitingReplies ? BUSY_PROBE_INTERVAL_NANOS : IDLE_PROBE_INTERVAL_NANOS;
    return !probeOutstanding && (!everProbed || nowNanos - probeStartNanos >= intervalNanos);
  }

  /** Returns true if a new connection is likely to work sooner than TCP's retransmission. */
  boolean isReconnectDue(long nowNanos) {
    return probeOutstanding && nowNanos - silenceStartNanos > RECONNECT_SILENCE_NANOS;
  }

  void observeProbeStart(long nowNanos) {
    hasRecentReport = everProbed && nowNanos - reportNanos < 2 * IDLE_PROBE_INTERVAL_NANOS;
    everProbed = true;
    probeOutstanding = true;
    probeStartNanos = nowNanos;
    silenceStartNanos = nowNanos;
  }

  /** Restarts the round-trip measurement, but not the silence: a frozen node's kernel accepts. */
  void observeConnect(long nowNanos) {
    probeStartNanos = nowNanos;
  }

  void observeInput(long nowNanos) {
    silenceStartNanos = nowNanos;
  }

  void observeProbeReply(long nowNanos, Health health) {
    probeOutstanding = false;
    reportedHealth = health;
    reportNanos = nowNanos;
    minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - probeStartNanos);
  }

  void observeDisconnect(long nowNanos) {
    reportNanos = nowNanos;
    probeOutstanding = false;
    reportedHealth = Health.DOWN;
  }
}
