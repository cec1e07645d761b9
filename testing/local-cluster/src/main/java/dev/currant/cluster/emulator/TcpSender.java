package dev.currant.cluster.emulator;

import dev.currant.cluster.link.CongestionControl;
import dev.currant.cluster.link.LinkSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The timing of one direction of a TCP connection: segmentation, loss recovery, the congestion
 * limit and the share of a capped link. It sees byte counts and times only. Owned by the flow's
 * thread.
 */
final class TcpSender {
  static final int SEGMENT_BYTES = 1_448;

  /** The socket buffers of hosts that are tuned for long links. */
  static final int MAX_WINDOW_BYTES = 32 << 20;

  private static final int HEADER_BYTES = 52;
  private static final int MAX_REPEATED_LOSS_COUNT = 6;

  /**
   * A flow keeps about this much link time queued at a bandwidth cap. That keeps the link busy,
   * shares it evenly, and leaves the queue short for datagrams.
   */
  private static final long QUEUE_TARGET_NANOS = 1_000_000;

  /** Consecutive segments that become readable together; only the first can have been lost. */
  record Burst(int byteCount, long sendNanos, long delayNanos, @Nullable LossRecovery recovery) {
    long getArrivalNanos() {
      return (recovery == null ? sendNanos : recovery.getRetransmissionNanos()) + delayNanos;
    }
  }

  private final Link link;
  private final Link reverseLink;
  private final RandomGenerator random;
  private final LossModel lossModel;
  private final List<LossRecovery> undetectedLosses = new ArrayList<>();
  private boolean isNextSegmentLost;
  private boolean isNextSegmentSampled;
  private long lastSendNanos = Long.MIN_VALUE;
  private long nextSendNanos;

  /** When all bytes sent so far would have left at the congestion-limited rate. */
  private long pacedUntilNanos;

  TcpSender(Link link, Link reverseLink, RandomGenerator random) {
    this.link = link;
    this.reverseLink = reverseLink;
    this.random = random;
    this.lossModel = new LossModel(random);
  }

  /** Returns the earliest time for the next call of {@link #sendBurst}. */
  long getNextSendNanos() {
    return nextSendNanos;
  }

  /** Returns the most bytes that may be sent and not yet cumulatively acknowledged. */
  long computeWindowBytes() {
    // Out-of-order data behind a lost segment stays unacknowledged for a few round trips.
    return (long) Math.min(MAX_WINDOW_BYTES, 8 * computeCongestionWindowBytes());
  }

  /** Sends a prefix of {@code availableBytes}; 0 bytes stand for a FIN or RST segment. */
  Burst sendBurst(int availableBytes, long nowNanos) {
    double congestionWindowBytes = computeCongestionWindowBytes();
    int limitBytes =
        (int) Math.min(link.computeCapacityBytes(QUEUE_TARGET_NANOS), congestionWindowBytes / 4);
    int maxSegmentCount =
        Math.clamp(
            limitBytes / SEGMENT_BYTES,
            1,
            Math.max(1, Math.ceilDiv(availableBytes, SEGMENT_BYTES)));
    boolean isFirstLost = peekSegmentLoss();
    int segmentCount = 0;
    do {
      segmentCount++;
      isNextSegmentSampled = false;
    } while (segmentCount < maxSegmentCount && !peekSegmentLoss());
    int byteCount = Math.min(availableBytes, segmentCount * SEGMENT_BYTES);

    long rttNanos = getRttNanos();
    long sendNanos =
        link.reserveTransmission(byteCount + segmentCount * HEADER_BYTES, nowNanos, Long.MAX_VALUE);
    LossRecovery recovery = null;
    if (isFirstLost) {
      boolean isOnlySegmentInFlight = lastSendNanos < sendNanos - rttNanos;
      recovery = new LossRecovery(sendNanos, rttNanos, sampleLossCount(), isOnlySegmentInFlight);
      undetectedLosses.add(recovery);
    }
    recordArrivingSegments(isFirstLost ? segmentCount - 1 : segmentCount, sendNanos);
    lastSendNanos = sendNanos;

    // A token bucket: one congestion window per round trip, and one window at once after a pause.
    pacedUntilNanos =
        Math.max(pacedUntilNanos, nowNanos)
            + (long) (rttNanos * (byteCount / congestionWindowBytes));
    nextSendNanos = Math.max(sendNanos - QUEUE_TARGET_NANOS, pacedUntilNanos - rttNanos);
    return new Burst(byteCount, sendNanos, link.sampleDelayNanos(random), recovery);
  }

  private void recordArrivingSegments(int segmentCount, long sendNanos) {
    for (LossRecovery recovery : undetectedLosses) {
      recovery.recordLaterSegments(segmentCount, sendNanos);
    }
    undetectedLosses.removeIf(
        recovery -> recovery.isFinal() || recovery.getRetransmissionNanos() <= sendNanos);
  }

  private boolean peekSegmentLoss() {
    if (!isNextSegmentSampled) {
      isNextSegmentLost = lossModel.sampleLoss(link.getSettings());
      isNextSegmentSampled = true;
    }
    return isNextSegmentLost;
  }

  /** Retransmissions are a round trip apart, so they are lost independently even with bursts. */
  private int sampleLossCount() {
    int lossCount = 0;
    while (lossCount < MAX_REPEATED_LOSS_COUNT
        && random.nextDouble(100) < link.getSettings().lossPercent()) {
      lossCount++;
    }
    return lossCount;
  }

  /** Returns CUBIC's mean window (RFC 9438, section 5), or infinity if loss does not limit it. */
  private double computeCongestionWindowBytes() {
    LinkSettings settings = link.getSettings();
    if (settings.congestionControl() == CongestionControl.BBR || settings.lossPercent() == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double lossEventRate = settings.lossPercent() / 100 / settings.lossBurstPackets();
    double renoSegments = 1.2 / Math.sqrt(lossEventRate);
    double cubicSegments = 1.054 * Math.pow(getRttNanos() / 1e9 / lossEventRate, 0.75);
    return Math.max(renoSegments, cubicSegments) * SEGMENT_BYTES;
  }

  private long getRttNanos() {
    return link.getDelayNanos() + reverseLink.getDelayNanos();
  }
}
