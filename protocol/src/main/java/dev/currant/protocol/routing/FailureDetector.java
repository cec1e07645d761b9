package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.protocol.HealthState;
import java.util.Arrays;

/**
 * Decides when to probe one connection and when to suspect its node. It does no I/O and is handed
 * the time. Owned by one I/O thread.
 *
 * <p>A slow reply proves nothing, since a read may wait at the gate. So silence first causes a
 * probe, which a running node answers at once, and only a silent probe causes suspicion. Any
 * received byte ends the suspicion. Both waits grow with the usual delay of the connection's
 * probes, since on a congested network needless probes and failovers add to the congestion. See
 * journal/client-failover.md.
 */
public final class FailureDetector {

  static final long PROBE_DELAY_NANOS = 2 * NANOS_PER_MILLI;

  /** Applies to a node that was suspected too often, which is overloaded rather than frozen. */
  static final long DAMPED_PROBE_TIMEOUT_NANOS = 40 * NANOS_PER_MILLI;

  /** Applies to a node with a backlog, which a failover would copy to the other replicas. */
  static final long OVERLOADED_PROBE_TIMEOUT_NANOS = 250 * NANOS_PER_MILLI;

  static final long OVERLOAD_MEMORY_NANOS = 1000 * NANOS_PER_MILLI;
  static final int SUSPICION_BURST_COUNT = 10;
  private static final long SUSPICION_REFILL_NANOS = 100 * NANOS_PER_MILLI;
  public static final long IDLE_PROBE_INTERVAL_NANOS = 1000 * NANOS_PER_MILLI;
  private static final long SHORT_PROBE_INTERVAL_NANOS = 100 * NANOS_PER_MILLI;
  private static final int MAX_PROBE_DELAY_SHIFT = 3;
  private static final int REFERENCE_RISE_DIVISOR = 20_000;
  private static final int SAMPLE_COUNT = 16;
  private static final int INITIAL_SAMPLE_COUNT = 3;

  private static final int PROBE_DELAY_TO_MEAN_RATIO = 3;
  private static final int PROBE_TIMEOUT_TO_MEAN_RATIO = 4;

  /**
   * A connection that sends often adds a probe to its requests this often, to measure its delay.
   */
  private static final long DELAY_SAMPLE_INTERVAL_NANOS = 50 * NANOS_PER_MILLI;

  public final DelayEstimator delay = new DelayEstimator();

  private final long probeTimeoutNanos;
  private final long[] roundTripSamples = new long[SAMPLE_COUNT];
  private long idleProbeIntervalNanos = IDLE_PROBE_INTERVAL_NANOS;
  private long probeReplyCount;
  private long lastProbeReplyNanos;
  private long roundTripNanos;
  private long shortestRoundTripNanos = NEVER;
  private long referenceRoundTripNanos = NEVER / 2;
  private HealthState state = HealthState.LOADING;
  private long lastReceiveNanos;
  private long silenceStartNanos = NEVER;
  private long probeSentNanos = NEVER;
  private long periodicProbeNanos;
  private long suspectedNanos = NEVER;
  private long overloadEndNanos;
  private long ownStallEndNanos;
  private int probeDelayShift;

  /** The time at which the token bucket that limits suspicions will be full again. */
  private long suspicionRefillNanos;

  /** {@code probeTimeoutNanos} is the least time beyond 1.25 round trips that a probe may take. */
  public FailureDetector(long probeTimeoutNanos) {
    this.probeTimeoutNanos = probeTimeoutNanos;
    Arrays.fill(roundTripSamples, NEVER);
  }

  public void setIdleProbeIntervalNanos(long intervalNanos) {
    idleProbeIntervalNanos = intervalNanos;
  }

  /** Returns whether a probe should share the packet of the requests that are about to be sent. */
  public boolean needsDelaySample(long nowNanos) {
    return probeSentNanos == NEVER && nowNanos - lastProbeReplyNanos >= DELAY_SAMPLE_INTERVAL_NANOS;
  }

  /** Returns whether the node serves from its own copy and is not suspected. */
  public boolean isHealthy() {
    return isServing() && suspectedNanos == NEVER;
  }

  /** Returns whether the node served from its own copy at its last probe reply. */
  public boolean isServing() {
    return state != HealthState.LOADING;
  }

  public boolean isDegraded() {
    return state == HealthState.DEGRADED;
  }

  public boolean hasSlowWrites() {
    return state == HealthState.SLOW_WRITES;
  }

  public boolean hasProbeReply() {
    return probeReplyCount > 0;
  }

  /** Returns the minimum of the recent probes' round trips. Reads never contribute a sample. */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the minimum over the connection's life, which no queue raises, or {@code NEVER}. */
  public long getShortestRoundTripNanos() {
    return shortestRoundTripNanos;
  }

  /** Returns when the current suspicion began, or {@code NEVER}. */
  public long getSuspectedNanos() {
    return suspectedNanos;
  }

  /** Returns since when a probe has been unanswered with nothing received, or {@code NEVER}. */
  public long getProbeSilenceStartNanos() {
    return Math.max(probeSentNanos, lastReceiveNanos);
  }

  public long getProbeDueNanos() {
    if (probeSentNanos != NEVER) {
      return NEVER;
    }
    if (silenceStartNanos == NEVER) {
      return periodicProbeNanos;
    }
    long delayNanos =
        roundTripNanos
            + Math.max(
                PROBE_DELAY_NANOS << probeDelayShift,
                PROBE_DELAY_TO_MEAN_RATIO * delay.getMeanNanos());
    return Math.min(periodicProbeNanos, silenceStartNanos + delayNanos);
  }

  public long getSuspicionDueNanos() {
    return isHealthy() ? getProbeOverdueNanos() : NEVER;
  }

  /** Returns when the unanswered probe is overdue, or {@code NEVER} if there is none. */
  public long getProbeOverdueNanos() {
    if (probeSentNanos == NEVER) {
      return NEVER;
    }
    long startNanos = getProbeSilenceStartNanos();
    boolean damped =
        suspicionRefillNanos - startNanos > (SUSPICION_BURST_COUNT - 1) * SUSPICION_REFILL_NANOS;
    long timeoutNanos = damped ? DAMPED_PROBE_TIMEOUT_NANOS : probeTimeoutNanos;
    timeoutNanos = Math.max(timeoutNanos, PROBE_TIMEOUT_TO_MEAN_RATIO * delay.getMeanNanos());
    if (startNanos < overloadEndNanos) {
      timeoutNanos = OVERLOADED_PROBE_TIMEOUT_NANOS;
    }
    return Math.max(startNanos, ownStallEndNanos)
        + roundTripNanos
        + roundTripNanos / 4
        + timeoutNanos;
  }

  /**
   * Restarts the probe's timeout after a stall of the sender. If that stopped its whole machine,
   * the probe or its reply may still wait there. A sender that stalls all the time suspects later.
   */
  public void recordOwnStall(long endNanos) {
    if (endNanos - getProbeSilenceStartNanos() < DAMPED_PROBE_TIMEOUT_NANOS) {
      ownStallEndNanos = endNanos;
    }
  }

  public void recordRequestSent(long nowNanos) {
    silenceStartNanos = Math.min(silenceStartNanos, nowNanos);
    probeDelayShift = 0;
  }

  public void recordProbeSent(long nowNanos) {
    probeSentNanos = nowNanos;
  }

  /** Records received bytes. Silence matters from now on only if reads remain unanswered. */
  public void recordReceive(long nowNanos, boolean hasUnansweredReads) {
    lastReceiveNanos = nowNanos;
    silenceStartNanos = hasUnansweredReads ? nowNanos : NEVER;
    suspectedNanos = NEVER;
  }

  public void recordProbeReply(long nowNanos, HealthState reportedState) {
    if (probeSentNanos == NEVER) {
      return;
    }
    roundTripSamples[(int) (probeReplyCount++ % SAMPLE_COUNT)] =
        Math.max(0, nowNanos - probeSentNanos);
    roundTripNanos = NEVER;
    for (long sample : roundTripSamples) {
      roundTripNanos = Math.min(roundTripNanos, sample);
    }
    shortestRoundTripNanos = Math.min(shortestRoundTripNanos, roundTripNanos);
    // The reference rises slowly, so that it follows a longer route but not a queue.
    referenceRoundTripNanos =
        Math.min(
            roundTripNanos,
            referenceRoundTripNanos + (nowNanos - lastProbeReplyNanos) / REFERENCE_RISE_DIVISOR);
    delay.recordDelay(Math.max(0, nowNanos - probeSentNanos) - referenceRoundTripNanos);
    lastProbeReplyNanos = nowNanos;
    state = reportedState;
    probeSentNanos = NEVER;
    probeDelayShift = Math.min(MAX_PROBE_DELAY_SHIFT, probeDelayShift + 1);
    long intervalNanos =
        state == HealthState.READY ? idleProbeIntervalNanos : SHORT_PROBE_INTERVAL_NANOS;
    periodicProbeNanos = nowNanos + (probeReplyCount < INITIAL_SAMPLE_COUNT ? 0 : intervalNanos);
  }

  /** Shortens the probe interval. Sent writes cannot fail over, but later ones can. */
  public void recordUnansweredWrites(long nowNanos) {
    periodicProbeNanos = Math.min(periodicProbeNanos, nowNanos + SHORT_PROBE_INTERVAL_NANOS);
  }

  /** Records that the node answers, but more slowly than requests arrive. */
  public void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
  }

  /** Makes a probe due at {@code dueNanos}, unless one is unanswered. */
  public void requestProbe(long dueNanos) {
    periodicProbeNanos = Math.min(periodicProbeNanos, dueNanos);
  }

  /** Records the end of the connection, for an owner whose next probe is a connection attempt. */
  public void recordDisconnect(long nowNanos) {
    state = HealthState.LOADING;
    probeSentNanos = NEVER;
    silenceStartNanos = NEVER;
    suspectedNanos = NEVER;
    periodicProbeNanos = nowNanos + SHORT_PROBE_INTERVAL_NANOS;
  }

  public void recordSuspicion(long nowNanos) {
    suspectedNanos = nowNanos;
    suspicionRefillNanos = Math.max(suspicionRefillNanos, nowNanos) + SUSPICION_REFILL_NANOS;
  }
}
