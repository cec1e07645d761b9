package dev.currant.core.time;

import java.util.function.LongBinaryOperator;

/**
 * Bounds the offset of one peer's monotonic clock: peer time minus local time.
 *
 * <p>Each packet gives a sample, send time minus receive time, which is a lower bound of the
 * offset. The peer reports its own best sample, which gives an upper bound. Their midpoint is exact
 * on a symmetric link. The true offset is constant unless a clock stops, so a measurement is
 * adopted only after both bounds and the wall clocks were stable for longer than a round trip, and
 * stays in use while the link's delay changes. A bound that rises means a stopped clock or a faster
 * link, and voids the measurement, unless it is small enough for a link's usual variation. Owned by
 * the replica thread.
 */
public final class PeerClock {
  private static final long MAX_MEASUREMENT_AGE_NANOS = 30 * Times.SECOND;
  private static final long MIN_TOLERANCE_NANOS = Times.MILLISECOND / 2;

  /**
   * How much faster a link may become without a new measurement. A stop of that length passes too,
   * but {@link #getHighestOffset} charges it, and {@link #recordEcho} confirms nothing until the
   * next measurement is adopted.
   */
  private static final long MAX_SPEEDUP_NANOS = 6 * Times.MILLISECOND;

  /** A rise that only a longer slew between two packets explains may also be a stop. */
  private static final long MAX_SLEW_INTERVAL_NANOS = 30 * Times.MILLISECOND;

  private final long clockErrorNanos;
  private final long toleranceNanos;
  private final long periodNanos;
  private final WindowedMaximum recentSamples;

  private long anchorSample;
  private long anchorReport;
  private long anchorWallClockOffset;
  private long anchorNanos = Times.DISTANT_FUTURE;

  private long adoptedSample;
  private long adoptedReport;
  private long highestSampleSinceAdoption;
  private long latestReport;
  private long adoptedNanos = Times.DISTANT_PAST;
  private long adoptedWallClockOffset;
  private long wallClockOffset;
  private long validSincePeerNanos;
  private long reportedNanos = Times.DISTANT_PAST;

  /** The highest adopted sample since the last fall that counted toward {@link #gainedNanos}. */
  private long peakSample = WindowedMaximum.EMPTY;

  /** The highest sample since the adoption, as far as slews of both clocks explain its rise. */
  private long slewedSample = Times.DISTANT_FUTURE;

  private long lastPacketNanos;

  /** When a sample last rose faster than slews explain: after a stop, or on a faster link. */
  private long jumpNanos = Times.DISTANT_PAST;

  private long reportBeforeJump;

  /** The newest echo sample, as far as slews of both clocks explain its fall. */
  private long slewedEchoSample = Times.DISTANT_PAST;

  /** The peer's time at the arrival of the newest packet that it has echoed. */
  private long echoArrivalPeerNanos = Times.DISTANT_PAST;

  private long newestSendPeerNanos = Times.DISTANT_PAST;

  private long gainedNanos;
  private long confirmedNanos = Times.DISTANT_PAST;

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
    newestSendPeerNanos = Math.max(newestSendPeerNanos, sendNanos);
    recentSamples.addSample(sample, nowNanos);
    detectJump(sample, nowNanos);
    if (!hasOffset(nowNanos)) {
      return 0;
    }
    highestSampleSinceAdoption = Math.max(highestSampleSinceAdoption, sample);
    long maxRiseNanos =
        getMaxShiftNanos(nowNanos) + Math.min(MAX_SPEEDUP_NANOS, getRoundTripNanos() / 2);
    if (sample > adoptedSample + maxRiseNanos) {
      discardOffset();
      return sample - adoptedSample;
    }
    if (report > adoptedReport + maxRiseNanos) {
      discardOffset();
    }
    return 0;
  }

  /**
   * Records the peer's newest status, and adopts the measurement if it has been stable.
   *
   * @param wallClockOffset the offset according to the two wall clocks
   */
  public void recordStatus(long report, long wallClockOffset, long nowNanos) {
    this.wallClockOffset = wallClockOffset;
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
            && Math.abs(wallClockOffset - anchorWallClockOffset) <= toleranceNanos;
    if (stable) {
      long roundTripNanos = -(sample + report);
      if (nowNanos - anchorNanos < roundTripNanos + 3 * periodNanos) {
        return;
      }
      if (!matchesAdoptedReport(report, nowNanos)
          || sample < adoptedSample - getMaxShiftNanos(nowNanos)) {
        validSincePeerNanos = anchorNanos + anchorSample;
      }
      recordGain(sample);
      adoptedWallClockOffset = wallClockOffset;
      adoptedSample = sample;
      highestSampleSinceAdoption = sample;
      slewedSample = sample;
      adoptedReport = report;
      adoptedNanos = nowNanos;
    }
    anchorSample = sample;
    anchorReport = report;
    anchorWallClockOffset = wallClockOffset;
    anchorNanos = nowNanos;
  }

  /**
   * Records the peer's sample of the packet that was sent at {@code echoNanos}. An earlier stop of
   * the local clock lowers that sample, and a slower link lowers it further, so one cannot hide the
   * other as it can in the packets that arrive here.
   */
  public void recordEcho(long echoNanos, long echoSample, long report, long nowNanos) {
    if (report != WindowedMaximum.EMPTY) {
      reportedNanos = Math.max(reportedNanos, echoNanos - 2 * periodNanos);
      updateSlewedEchoSample(echoNanos - echoSample, echoSample, report);
    }
    if (matchesAdoptedReport(echoSample, nowNanos)) {
      confirmedNanos = echoNanos;
    }
  }

  /**
   * Returns whether both directions show a stop of the local clock: a sample has jumped since
   * {@code sinceNanos}, and {@code echoSample} is later than those before the jump.
   */
  public boolean showsLocalStop(long sinceNanos, long echoSample) {
    return jumpNanos >= sinceNanos && echoSample < reportBeforeJump - 2 * toleranceNanos;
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

  /** Returns how far the local clock may have run ahead in the measurements since the last call. */
  public long takeGainedNanos() {
    long takenNanos = gainedNanos;
    gainedNanos = 0;
    return takenNanos;
  }

  /** Returns the peer's time before which its clock may have had another offset. */
  public long getValidSincePeerNanos() {
    return validSincePeerNanos;
  }

  public void discardOffset() {
    adoptedNanos = Times.DISTANT_PAST;
    anchorNanos = Times.DISTANT_FUTURE;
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
    return nowNanos - adoptedNanos;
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

  private long computeLowestOffset(long sample, long nowNanos) {
    long estimate = combineEstimates(Math::min, nowNanos);
    return Math.max(sample, estimate - clockErrorNanos) - getDrift(nowNanos);
  }

  /**
   * As {@link #getLowestOffset}, when the packet with {@code sample} was sent. A late packet may
   * follow a stop of the peer's clock that the peer has not noticed yet.
   */
  public long getLowestOffsetAtSample(long sample, long nowNanos) {
    long lateNanos = adoptedSample - sample;
    return lateNanos > getMaxShiftNanos(nowNanos)
        ? getLowestOffset(nowNanos) - lateNanos
        : computeLowestOffset(Math.min(adoptedSample, sample), nowNanos);
  }

  /**
   * A rise that voids nothing is still charged: it may be a short stop of the local clock, or NTP
   * slewing either clock far beyond the assumed drift. See journal/clocks-and-versions.md.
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
    long unseenRiseNanos =
        adoptedReport - latestReport - (highestSampleSinceAdoption - adoptedSample);
    return getHighestOffset(nowNanos) + Math.max(0, unseenRiseNanos - getMaxShiftNanos(nowNanos));
  }

  /**
   * Returns the highest offset at the sending of the packet that the peer measured as {@code
   * echoSample}. A late one may follow a stop of the local clock. Needs no adopted offset.
   */
  public long getHighestOffsetAtEcho(long echoSample, long nowNanos) {
    long lowestDelayNanos = hasOffset(nowNanos) ? -adoptedReport - getHighestOffset(nowNanos) : 0;
    return -echoSample - Math.max(0, lowestDelayNanos);
  }

  /**
   * Returns how far the peer's clock may gain beyond {@link #getHighestOffset} while it advances by
   * {@code peerElapsedNanos}. Wall clocks that agree limit a slew to the clock error. Otherwise the
   * link is symmetric, and its midpoint needs only half of that error.
   */
  public long computeUnseenSlewNanos(long peerElapsedNanos, long nowNanos) {
    long seenGainNanos = highestSampleSinceAdoption - adoptedSample;
    long spareNanos =
        getHighestOffset(nowNanos)
            - getDrift(nowNanos)
            - seenGainNanos
            - getMidpoint()
            - clockErrorNanos / 2;
    long slewNanos = Times.computeMaxGain(peerElapsedNanos);
    return Math.max(0, slewNanos - Math.max(0, spareNanos));
  }

  /**
   * Returns the rise of the offset beyond {@link #getHighestPromiseOffset} that a growing delay may
   * hide in the arriving packets. The echo samples fall with it, up to two periods before the
   * report does. They show no slew after the newest echo's arrival at the peer.
   */
  public long computeHiddenRiseNanos(long nowNanos) {
    long riseNanos =
        adoptedReport
            - slewedEchoSample
            + Times.computeMaxGain(newestSendPeerNanos - echoArrivalPeerNanos);
    long chargedNanos =
        highestSampleSinceAdoption
            - adoptedSample
            + getHighestPromiseOffset(nowNanos)
            - getHighestOffset(nowNanos);
    return Math.max(0, riseNanos - chargedNanos);
  }

  /** A faster fall is a late packet or a stop, which {@code report} covers. */
  private void updateSlewedEchoSample(long arrivalPeerNanos, long echoSample, long report) {
    long floorSample =
        slewedEchoSample - 2 * Times.computeMaxSlew(arrivalPeerNanos - echoArrivalPeerNanos);
    slewedEchoSample = Math.min(report, Math.max(echoSample, floorSample));
    echoArrivalPeerNanos = arrivalPeerNanos;
  }

  private void detectJump(long sample, long nowNanos) {
    long intervalNanos = Math.min(nowNanos - lastPacketNanos, MAX_SLEW_INTERVAL_NANOS);
    long ceilingSample = slewedSample + 2 * Times.computeMaxSlew(intervalNanos);
    lastPacketNanos = nowNanos;
    if (sample > ceilingSample + 2 * toleranceNanos) {
      jumpNanos = nowNanos;
      reportBeforeJump = adoptedReport;
      slewedSample = sample;
    } else {
      slewedSample = Math.max(slewedSample, Math.min(sample, ceilingSample));
    }
  }

  private void recordGain(long sample) {
    peakSample = Math.max(peakSample, sample);
    if (peakSample - sample > toleranceNanos) {
      gainedNanos += peakSample - sample;
      peakSample = sample;
    }
  }

  private boolean matchesAdoptedReport(long report, long nowNanos) {
    return hasOffset(nowNanos) && report >= adoptedReport - getMaxShiftNanos(nowNanos);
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
            getPlausibleOffset(adoptedWallClockOffset, nowNanos),
            getPlausibleOffset(wallClockOffset, nowNanos)));
  }

  private long getMidpoint() {
    return adoptedSample + getRoundTripNanos() / 2;
  }

  /** Wall clocks that would make a packet arrive before it was sent are ignored. */
  private long getPlausibleOffset(long wallClockOffset, long nowNanos) {
    long slackNanos = clockErrorNanos + getDrift(nowNanos);
    boolean plausible =
        wallClockOffset >= adoptedSample - slackNanos
            && wallClockOffset <= -adoptedReport + slackNanos;
    return plausible ? wallClockOffset : getMidpoint();
  }

  private long getDrift(long nowNanos) {
    return Times.computeMaxDrift(nowNanos - adoptedNanos + 2 * periodNanos);
  }
}
