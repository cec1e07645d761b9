package dev.currant.bench.distributed;

/**
 * The reference clock minus the local one, from one round trip. The reference read its clock at
 * some time within it, so the error bound holds on any link, symmetric or not.
 *
 * @param errorNanos half of the round trip
 * @param localNanos the middle of the round trip
 */
record ClockEstimate(long offsetNanos, long errorNanos, long localNanos) {
  /** Two clocks drift apart by at most one part in this many: 100 ppm. */
  private static final long DRIFT_DIVISOR = 10_000;

  static ClockEstimate measureOffset(long sentNanos, long referenceNanos, long receivedNanos) {
    long errorNanos = Math.ceilDiv(receivedNanos - sentNanos, 2);
    long localNanos = sentNanos + errorNanos;
    return new ClockEstimate(referenceNanos - localNanos, errorNanos, localNanos);
  }

  long computeErrorNanos(long atLocalNanos) {
    return errorNanos + Math.abs(atLocalNanos - localNanos) / DRIFT_DIVISOR;
  }

  /** Returns the earliest reference time that the local {@code timeNanos} can be. */
  long computeEarliestNanos(long timeNanos) {
    return timeNanos + offsetNanos - computeErrorNanos(timeNanos);
  }

  long computeLatestNanos(long timeNanos) {
    return timeNanos + offsetNanos + computeErrorNanos(timeNanos);
  }

  /** Returns the same estimate with the two clocks exchanged. */
  ClockEstimate invertEstimate() {
    return new ClockEstimate(-offsetNanos, errorNanos, localNanos + offsetNanos);
  }

  /**
   * Returns the offsets that both estimates allow, at the time of {@code later}, which must not
   * contradict this one. The fastest request and the fastest reply thus count even if they belong
   * to different round trips.
   */
  ClockEstimate intersectEstimate(ClockEstimate later) {
    long agedErrorNanos = computeErrorNanos(later.localNanos);
    long minNanos = Math.max(offsetNanos - agedErrorNanos, later.offsetNanos - later.errorNanos);
    long maxNanos = Math.min(offsetNanos + agedErrorNanos, later.offsetNanos + later.errorNanos);
    long halfWidthNanos = Math.ceilDiv(maxNanos - minNanos, 2);
    return new ClockEstimate(minNanos + halfWidthNanos, halfWidthNanos, later.localNanos);
  }

  /** Returns whether both bounds cannot hold, because a clock has stopped or drifted too fast. */
  boolean contradictsEstimate(ClockEstimate later) {
    return Math.abs(later.offsetNanos - offsetNanos)
        > later.errorNanos + computeErrorNanos(later.localNanos);
  }
}
