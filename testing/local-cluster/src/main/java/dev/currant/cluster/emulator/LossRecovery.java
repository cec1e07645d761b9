package dev.currant.cluster.emulator;

/**
 * When the copy of one lost TCP segment that gets through is sent, by RACK-TLP (RFC 8985) with
 * Linux's timers. The time moves earlier as later segments are sent, since their selective
 * acknowledgements reveal the loss. Owned by the flow's thread.
 */
final class LossRecovery {
  static final long MIN_RTO_NANOS = 200_000_000;
  private static final long MAX_RTO_NANOS = 120_000_000_000L;
  private static final int DUPLICATE_ACK_THRESHOLD = 3;

  private final long sendNanos;
  private final long rttNanos;
  private final int repeatedLossCount;
  private long detectionNanos;
  private int laterSegmentCount;

  /**
   * Starts with the tail-loss timer, which applies if nothing more is sent.
   *
   * @param repeatedLossCount how many retransmissions of the segment are lost too
   * @param isOnlySegmentInFlight Linux then waits for a whole retransmission timeout (RTO), where
   *     it would otherwise send a tail-loss probe after two round trips
   */
  LossRecovery(
      long sendNanos, long rttNanos, int repeatedLossCount, boolean isOnlySegmentInFlight) {
    this.sendNanos = sendNanos;
    this.rttNanos = rttNanos;
    this.repeatedLossCount = repeatedLossCount;
    long rtoNanos = rttNanos + MIN_RTO_NANOS;
    this.detectionNanos =
        sendNanos + (isOnlySegmentInFlight ? rtoNanos : Math.min(2 * rttNanos, rtoNanos));
  }

  /** Records segments that were sent after the lost one and arrive. */
  void recordLaterSegments(int segmentCount, long laterSendNanos) {
    if (segmentCount == 0 || laterSendNanos >= getRetransmissionNanos()) {
      return;
    }
    laterSegmentCount += segmentCount;
    long reorderWindowNanos = isFinal() ? 0 : rttNanos / 4;
    long revealedNanos = Math.max(laterSendNanos, sendNanos + reorderWindowNanos) + rttNanos;
    detectionNanos = Math.min(detectionNanos, revealedNanos);
  }

  /** Returns whether further segments cannot change {@link #getRetransmissionNanos}. */
  boolean isFinal() {
    return laterSegmentCount >= DUPLICATE_ACK_THRESHOLD;
  }

  long getRetransmissionNanos() {
    long retransmissionNanos = detectionNanos;
    long rtoNanos = rttNanos + MIN_RTO_NANOS;
    for (int lossIndex = 0; lossIndex < repeatedLossCount; lossIndex++) {
      // In a busy stream RACK also detects a lost retransmission; otherwise the RTO backs off.
      retransmissionNanos += isFinal() ? rttNanos : rtoNanos;
      rtoNanos = Math.min(2 * rtoNanos, MAX_RTO_NANOS);
    }
    return retransmissionNanos;
  }
}
