package dev.currant.core.time;

import java.util.function.LongBinaryOperator;

/**
 * Bounds the offset of one peer's monotonic clock: peer time minus local time.
 *
 * <p>Each packet gives a sample, send time minus receive time, which is a lower bound of the
 * offset. The peer reports its own best sample, which gives an upper bound. Their midpoint is exact
 * on a symmetric link. The true offset is constant unless a clock stops, so a measurement is
 * adopted only after both bounds were stable, and no wall clock stepped, for over a round trip, and
 * stays in use while the link's delay changes. A bound that rises means a stopped clock or a faster
 * link, and suspends the measurement, unless it is small enough for a link's usual variation.
 *
 * <p>A stop raises one bound and lowers the other, while a faster link lowers neither. So the
 * measurement resumes after an exchange of packets that began after the rise, and lowered neither
 * bound. The rise still widens the bounds until the next measurement.
 *
 * <p>Wall clocks that agree give the offset too, also on an asymmetric link: it is the local wall
 * offset (wall time minus monotonic time) minus the peer's at the same instant. The peer's value is
 * one link delay old, and a slew changes both all the time, so the estimate covers every value that
 * either had during the measurement. Owned by the replica thread.
 */
public final class PeerClock {
  private static final long MAX_MEASUREMENT_AGE_NANOS = 30 * Times.SECOND;
  private static final long MIN_TOLERANCE_NANOS = Times.MILLISECOND / 2;

  /**
   * How much faster a link may become without a suspension. A stop of that length passes too, but
   * {@link #getHighestOffset} charges it, and {@link #recordEcho} confirms nothing until the next
   * measurement is adopted.
   */
  private static final long MAX_SPEEDUP_NANOS = 6 * Times.MILLISECOND;

  private final long clockErrorNanos;
  private final long toleranceNanos;
  private final long periodNanos;
  private final WindowedMaximum recentSamples;
  private final OffsetRange localWallOffsets = new OffsetRange();
  private final OffsetRange peerWallOffsets = new OffsetRange();

  /** The adopted offset according to the wall clocks. */
  private final OffsetRange adoptedWallEstimate = new OffsetRange();

  private long anchorSample;
  private long anchorReport;
  private long anchorNanos = Times.DISTANT_FUTURE;

  private long adoptedSample;
  private long adoptedReport;
  private long highestSampleSinceAdoption;
  private long latestReport;
  private long adoptedNanos = Times.DISTANT_PAST;
  private long newestWallEstimate;
  private long validSincePeerNanos;
  private long reportedNanos = Times.DISTANT_PAST;

  private long confirmedNanos = Times.DISTANT_PAST;
  private long timelyExchangeNanos = Times.DISTANT_PAST;

  // The adopted values, or those of the latest suspension. A further stop shows against these.
  private long baselineSample;
  private long baselineReport;

  /** The local time of the latest suspension, or the distant past if none is in effect. */
  private long suspendedNanos = Times.DISTANT_PAST;

  /** When the peer sent the packet that completed the first matching exchange since then. */
  private long resumablePeerNanos = Times.DISTANT_FUTURE;

  public PeerClock(long clockErrorNanos, long heartbeatNanos) {
    this.clockErrorNanos = clockErrorNanos;
    this.toleranceNanos = Math.max(MIN_TOLERANCE_NANOS, clockErrorNanos / 2);
    this.periodNanos = Math.max(50 * Times.MILLISECOND, 10 * heartbeatNanos);
    this.recentSamples = new WindowedMaximum(periodNanos);
  }

  /**
   * Records one packet.
   *
   * @param report the peer's {@link #getReport} at sending
   * @return how much time the local clock may have lost, or 0
   */
  public long recordPacket(long sendNanos, long report, long nowNanos) {
    long sample = sendNanos - nowNanos;
    recentSamples.addSample(sample, nowNanos);
    if (nowNanos - adoptedNanos > MAX_MEASUREMENT_AGE_NANOS) {
      return 0;
    }
    highestSampleSinceAdoption = Math.max(highestSampleSinceAdoption, sample);
    long maxRiseNanos =
        getMaxShiftNanos(nowNanos) + Math.min(MAX_SPEEDUP_NANOS, getRoundTripNanos() / 2);
    boolean hasSampleRisen = sample > baselineSample + maxRiseNanos;
    if (!hasSampleRisen && report <= baselineReport + maxRiseNanos) {
      return 0;
    }
    long lostNanos = hasSampleRisen && !isSuspended() ? sample - baselineSample : 0;
    baselineSample = Math.max(baselineSample, sample);
    baselineReport = Math.max(baselineReport, report);
    suspendOffset(nowNanos);
    // A link cannot become faster by more than its round trip.
    if (Math.max(baselineSample - adoptedSample, baselineReport - adoptedReport)
        > getRoundTripNanos()) {
      adoptedNanos = Times.DISTANT_PAST;
    }
    return lostNanos;
  }

  /**
   * Records the peer's newest status, and adopts the measurement if it has been stable.
   *
   * @param localWallOffset local wall time minus local monotonic time
   * @param peerWallOffset the same for the peer, when it sent the status
   */
  public void recordStatus(long report, long localWallOffset, long peerWallOffset, long nowNanos) {
    newestWallEstimate = localWallOffset - peerWallOffset;
    localWallOffsets.addOffset(localWallOffset);
    peerWallOffsets.addOffset(peerWallOffset);
    latestReport = report == WindowedMaximum.EMPTY ? latestReport : report;
    long sample = recentSamples.getMaximum(nowNanos);
    if (report == WindowedMaximum.EMPTY || sample + report > toleranceNanos) {
      anchorNanos = Times.DISTANT_FUTURE;
      return;
    }
    boolean stable =
        anchorNanos <= nowNanos
            && Math.abs(sample - anchorSample) <= toleranceNanos
            && Math.abs(report - anchorReport) <= toleranceNanos
            && !hasWallClockStepped(nowNanos);
    if (stable) {
      long roundTripNanos = -(sample + report);
      if (nowNanos - anchorNanos < roundTripNanos + 3 * periodNanos) {
        return;
      }
      if (!matchesBaselineReport(report, nowNanos)
          || sample < baselineSample - getMaxShiftNanos(nowNanos)) {
        validSincePeerNanos = anchorNanos + anchorSample;
      }
      adoptedWallEstimate.resetRange(localWallOffsets.lowestNanos - peerWallOffsets.highestNanos);
      adoptedWallEstimate.addOffset(localWallOffsets.highestNanos - peerWallOffsets.lowestNanos);
      adoptedSample = sample;
      highestSampleSinceAdoption = sample;
      adoptedReport = report;
      adoptedNanos = nowNanos;
      baselineSample = sample;
      baselineReport = report;
      suspendedNanos = Times.DISTANT_PAST;
    }
    anchorSample = sample;
    anchorReport = report;
    localWallOffsets.resetRange(localWallOffset);
    peerWallOffsets.resetRange(peerWallOffset);
    anchorNanos = nowNanos;
  }

  /** A measurement across a step would be correct, but much wider than the adopted one. */
  private boolean hasWallClockStepped(long nowNanos) {
    return Math.max(localWallOffsets.getWidthNanos(), peerWallOffsets.getWidthNanos())
        > toleranceNanos + 2 * Times.computeMaxSlew(nowNanos - anchorNanos);
  }

  /**
   * Records the peer's sample of the packet that was sent at {@code echoNanos}. An earlier stop of
   * the local clock lowers that sample, and a slower link lowers it further, so one cannot hide the
   * other as it can in the packets that arrive here.
   */
  public void recordEcho(long echoNanos, long echoSample, long report, long nowNanos) {
    if (report != WindowedMaximum.EMPTY) {
      reportedNanos = Math.max(reportedNanos, echoNanos - 2 * periodNanos);
    }
    if (matchesBaselineReport(echoSample, nowNanos)) {
      confirmedNanos = echoNanos;
    }
  }

  /** Returns a local time before which no stop of the local clock affects the offset. */
  public long getConfirmedNanos() {
    return confirmedNanos;
  }

  /**
   * Returns a local time before which {@link #getHighestPromiseOffset} includes every stop of the
   * local clock: there was none, or the peer's report is from packets that were sent after it.
   */
  public long getCoveredNanos() {
    return Math.max(confirmedNanos, reportedNanos);
  }

  /** Returns the peer's time before which its clock may have had another offset. */
  public long getValidSincePeerNanos() {
    return validSincePeerNanos;
  }

  /** Withdraws the offset, since a clock may have stopped before {@code nowNanos}. */
  public void suspendOffset(long nowNanos) {
    suspendedNanos = nowNanos;
    resumablePeerNanos = Times.DISTANT_FUTURE;
    anchorNanos = Times.DISTANT_FUTURE;
  }

  /**
   * Records a packet that the peer sent at {@code sendNanos}, with its sample of the packet that
   * was sent to it at {@code echoNanos}.
   */
  public void recordExchange(long echoNanos, long echoSample, long sendNanos, long nowNanos) {
    if (matchesBaselineReport(echoSample, nowNanos) && isTimely(sendNanos - nowNanos, nowNanos)) {
      timelyExchangeNanos = nowNanos;
    }
    if (isSuspended()
        && echoNanos > suspendedNanos
        && echoSample >= adoptedReport - getMaxShiftNanos(nowNanos)
        && sendNanos - nowNanos >= adoptedSample - getMaxShiftNanos(nowNanos)) {
      resumablePeerNanos = Math.min(resumablePeerNanos, sendNanos);
    }
  }

  /** Returns when the last exchange ended that was no slower than usual in either direction. */
  public long getTimelyExchangeNanos() {
    return timelyExchangeNanos;
  }

  /** Returns whether the packet with {@code sample} took no longer than usual. */
  public boolean isTimely(long sample, long nowNanos) {
    return baselineSample - sample <= getMaxShiftNanos(nowNanos);
  }

  /**
   * Ends a suspension if an exchange has matched, and the peer's stream is applied up to it. An
   * exchange also matches if both clocks stopped, so no earlier promise or vote may be converted.
   *
   * @param appliedPeerNanos the send time of the newest watermark whose records are all applied
   */
  public void resumeOffsetIfConfirmed(long appliedPeerNanos) {
    if (isSuspended() && appliedPeerNanos >= resumablePeerNanos) {
      validSincePeerNanos = resumablePeerNanos;
      suspendedNanos = Times.DISTANT_PAST;
    }
  }

  private boolean isSuspended() {
    return suspendedNanos != Times.DISTANT_PAST;
  }

  /** Returns the best recent sample, or {@link WindowedMaximum#EMPTY}. */
  public long getReport(long nowNanos) {
    return recentSamples.getMaximum(nowNanos);
  }

  /** Returns whether the methods below may be called. */
  public boolean hasOffset(long nowNanos) {
    return getOffsetAgeNanos(nowNanos) <= MAX_MEASUREMENT_AGE_NANOS;
  }

  public long getOffsetAgeNanos(long nowNanos) {
    return nowNanos - (isSuspended() ? Times.DISTANT_PAST : adoptedNanos);
  }

  public long getRoundTripNanos() {
    return Math.max(0, -(adoptedSample + adoptedReport));
  }

  /** Returns how old the fastest packet can be on arrival, with the clock uncertainty counted. */
  public long getShortestPacketAge(long nowNanos) {
    return getHighestOffset(nowNanos) - adoptedSample;
  }

  public long getLowestOffset(long nowNanos) {
    return computeLowestOffset(adoptedSample, nowNanos);
  }

  /**
   * Returns the higher of {@code sample} and {@link #getLowestOffsetAtSample}. Needs no adopted
   * offset.
   */
  public long raiseToLowestOffset(long sample, long nowNanos) {
    return hasOffset(nowNanos)
        ? Math.max(sample, getLowestOffsetAtSample(sample, nowNanos))
        : sample;
  }

  private long computeLowestOffset(long sample, long nowNanos) {
    // A rise of the report may have been a stop of the peer's clock.
    long estimate = combineEstimates(Math::min, nowNanos) - (baselineReport - adoptedReport);
    return Math.max(sample, estimate - clockErrorNanos) - getDrift(nowNanos);
  }

  /**
   * As {@link #getLowestOffset}, when the packet with {@code sample} was sent. A late packet may
   * follow a stop of the peer's clock that the peer has not noticed yet.
   */
  public long getLowestOffsetAtSample(long sample, long nowNanos) {
    if (isTimely(sample, nowNanos)) {
      return computeLowestOffset(Math.min(adoptedSample, sample), nowNanos);
    }
    long lowestOffset = getLowestOffset(nowNanos) - (baselineSample - sample);
    // A faster link hides a part of the stop, but wall clocks that agree show all of it.
    long slackNanos = clockErrorNanos + getDrift(nowNanos);
    return newestWallEstimate >= sample - slackNanos
        ? Math.min(lowestOffset, newestWallEstimate - slackNanos)
        : lowestOffset;
  }

  /**
   * A rise is charged, whether or not it caused a suspension: it may be a short stop of the local
   * clock, or an oscillator that exceeds the assumed drift.
   */
  public long getHighestOffset(long nowNanos) {
    long estimate = combineEstimates(Math::max, nowNanos);
    long riseNanos = highestSampleSinceAdoption - adoptedSample;
    // The clock error includes the tolerance, but the causal bound of a short link does not, and
    // the offset may have moved by that much between the adopted report and the adopted sample.
    return Math.min(
            riseNanos + toleranceNanos - adoptedReport,
            estimate + clockErrorNanos + Math.max(0, riseNanos - toleranceNanos))
        + getDrift(nowNanos);
  }

  /**
   * As {@link #getHighestOffset}, for the times in a peer's promises. A backlog of arriving packets
   * hides a rise, but not the fall of the peer's report that goes with it. That fall is charged,
   * although it may only be a slower link.
   */
  public long getHighestPromiseOffset(long nowNanos) {
    return getHighestOffset(nowNanos) + getReportFallNanos(nowNanos);
  }

  /** Returns the fall of the peer's report, as far as no rise of the samples explains it. */
  public long getReportFallNanos(long nowNanos) {
    long unseenRiseNanos =
        baselineReport - latestReport - (highestSampleSinceAdoption - adoptedSample);
    return Math.max(0, unseenRiseNanos - getMaxShiftNanos(nowNanos));
  }

  private boolean matchesBaselineReport(long report, long nowNanos) {
    return hasOffset(nowNanos) && report >= baselineReport - getMaxShiftNanos(nowNanos);
  }

  private long getMaxShiftNanos(long nowNanos) {
    return 2 * toleranceNanos + Times.computeMaxDrift(nowNanos - adoptedNanos);
  }

  /**
   * A stop of the peer's monotonic clock moves the newest wall clock offset, but its older
   * watermarks still have the adopted one.
   */
  private long combineEstimates(LongBinaryOperator selector, long nowNanos) {
    return selector.applyAsLong(
        getMidpoint(),
        selector.applyAsLong(
            selectWallEstimate(
                selector,
                adoptedWallEstimate.lowestNanos,
                adoptedWallEstimate.highestNanos,
                nowNanos),
            selectWallEstimate(selector, newestWallEstimate, newestWallEstimate, nowNanos)));
  }

  private long getMidpoint() {
    return adoptedSample + getRoundTripNanos() / 2;
  }

  /** Wall clocks that would make a packet arrive before it was sent are ignored. */
  private long selectWallEstimate(
      LongBinaryOperator selector, long lowestOffset, long highestOffset, long nowNanos) {
    long slackNanos = clockErrorNanos + getDrift(nowNanos);
    boolean plausible =
        highestOffset >= adoptedSample - slackNanos && lowestOffset <= -adoptedReport + slackNanos;
    return plausible ? selector.applyAsLong(lowestOffset, highestOffset) : getMidpoint();
  }

  private long getDrift(long nowNanos) {
    return Times.computeMaxDrift(nowNanos - adoptedNanos + 2 * periodNanos);
  }
}
