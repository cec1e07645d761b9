package dev.currant.server.command;

import dev.currant.core.time.Times;
import java.util.OptionalLong;

/**
 * Measures how long a request was queued, from the {@code CLOCK} values of one connection: its
 * delay minus the lowest recent delay. The unknown clock offset cancels out.
 *
 * <p>All of a connection's first values may be late, so its first writes are also compared with the
 * wall clock.
 */
final class ClientClockBaseline {
  /** The baseline covers one to two windows, so it follows drift and a stepped client clock. */
  private static final long WINDOW_NANOS = 5_000_000_000L;

  private static final long NO_REFERENCE = -1;

  private boolean initialized;
  private long firstArrivalNanos;
  private long lastProbeNanos = Times.DISTANT_PAST;

  /** No later request was sent before this local time. */
  private long earliestSendNanos = Times.DISTANT_PAST;

  /** The probes have shown that the client's clock is at least this far behind the wall clock. */
  private long provenSkewNanos;

  /** The probes have shown that local time minus the client's clock is at least this. */
  private long lowestOffsetNanos = Long.MIN_VALUE;

  /** The lowest delay, plus what a slew of either clock may have added to it since. */
  private long slewedMinimumNanos = Times.DISTANT_FUTURE;

  private long lastArrivalNanos = Times.DISTANT_PAST;
  private long lastClientClockNanos;
  private long windowStartNanos;
  private long currentMinimumNanos;
  private long previousMinimumNanos;
  private long referenceLocalNanos;
  private long referenceClientNanos = NO_REFERENCE;

  /** Keeps a pair of equal times from before a stall, whose old input distorts the windows. */
  void setReference(long localNanos, long clientClockNanos) {
    referenceLocalNanos = localNanos;
    referenceClientNanos = clientClockNanos;
  }

  /** Returns the earliest time at which a request would have arrived without a queue. */
  OptionalLong convertToLocalNanos(long clientClockNanos) {
    long elapsedNanos = clientClockNanos - referenceClientNanos;
    return referenceClientNanos == NO_REFERENCE || elapsedNanos < 0
        ? OptionalLong.empty()
        : OptionalLong.of(referenceLocalNanos + elapsedNanos - Times.computeMaxDrift(elapsedNanos));
  }

  /** Notes a {@code HEALTH} command. A client sends one only after the reply to the last. */
  void recordProbe(long arrivalNanos) {
    earliestSendNanos = lastProbeNanos;
    lastProbeNanos = arrivalNanos;
  }

  /** Returns whether the first window has passed. Call it after {@link #measureQueuedNanos}. */
  boolean isEstablished(long arrivalNanos) {
    return arrivalNanos - firstArrivalNanos > WINDOW_NANOS;
  }

  long getFirstArrivalNanos() {
    return firstArrivalNanos;
  }

  /** Returns a request's age by the wall clocks, as far as the probes allow it. */
  long deductProvenSkew(long arrivalNanos, long ageNanos) {
    if (ageNanos > 0) {
      provenSkewNanos = Math.max(provenSkewNanos, ageNanos - (arrivalNanos - earliestSendNanos));
    }
    return Math.max(provenSkewNanos, ageNanos) - provenSkewNanos;
  }

  /**
   * Returns the longest time for which the probes allow a request to have been queued. {@link
   * #measureQueuedNanos} exceeds it for up to two windows after a stop of the client's clock.
   */
  long measureMaxQueuedNanos(long arrivalNanos, long clientClockNanos) {
    if (earliestSendNanos == Times.DISTANT_PAST) {
      return Long.MAX_VALUE;
    }
    long delayNanos = arrivalNanos - clientClockNanos;
    lowestOffsetNanos =
        Math.min(delayNanos, Math.max(lowestOffsetNanos, earliestSendNanos - clientClockNanos));
    return Math.max(0, delayNanos - lowestOffsetNanos);
  }

  /**
   * Returns the part of the delay's rise that no slew of one clock explains. For one window after
   * {@code lastBacklogNanos}, a slow rise is a growing queue, and counts in full.
   */
  long measureQueuedBeyondSlewNanos(
      long arrivalNanos, long clientClockNanos, long lastBacklogNanos) {
    if (arrivalNanos - lastBacklogNanos > WINDOW_NANOS) {
      // Time in which the client's clock barely advanced was spent waiting, as in a pause.
      long elapsedNanos =
          Math.min(arrivalNanos - lastArrivalNanos, 2 * (clientClockNanos - lastClientClockNanos));
      slewedMinimumNanos += Times.computeMaxSlew(Math.max(0, elapsedNanos));
    }
    lastArrivalNanos = arrivalNanos;
    lastClientClockNanos = clientClockNanos;
    long delayNanos = arrivalNanos - clientClockNanos;
    slewedMinimumNanos = Math.min(slewedMinimumNanos, delayNanos);
    return Math.max(0, delayNanos - slewedMinimumNanos);
  }

  long measureQueuedNanos(long arrivalNanos, long clientClockNanos) {
    long delayNanos = arrivalNanos - clientClockNanos;
    // One rotation per request, so the first requests after a long pause meet the old baseline.
    if (!initialized || arrivalNanos - windowStartNanos > WINDOW_NANOS) {
      previousMinimumNanos = initialized ? currentMinimumNanos : delayNanos;
      currentMinimumNanos = delayNanos;
      windowStartNanos = arrivalNanos;
      firstArrivalNanos = initialized ? firstArrivalNanos : arrivalNanos;
      initialized = true;
    }
    if (delayNanos - currentMinimumNanos < 0) {
      currentMinimumNanos = delayNanos;
    }
    return Math.max(delayNanos - currentMinimumNanos, delayNanos - previousMinimumNanos);
  }
}
