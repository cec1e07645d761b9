package dev.currant.cluster.link;

/**
 * The conditions of one direction of the link between two regions. Immutable.
 *
 * @param rttMs the round trip; this direction adds half of it
 * @param jitterMs the most that jitter adds to a round trip; this direction adds a uniformly
 *     distributed delay of up to half of it, and never reorders a flow
 * @param lossPercent the share of datagrams and TCP segments lost in this direction
 * @param lossBurstPackets the mean count of consecutive packets of a flow lost together; 1 means
 *     independent loss
 * @param bandwidthMbit the capacity that all flows in this direction share; 0 means unlimited
 * @param cut whether nothing passes
 */
public record LinkSettings(
    double rttMs,
    double jitterMs,
    double lossPercent,
    double lossBurstPackets,
    double bandwidthMbit,
    CongestionControl congestionControl,
    boolean cut) {
  private static final double MAX_DELAY_MS = 10_000;

  public LinkSettings {
    requireRange("rtt-ms", rttMs, 0, MAX_DELAY_MS);
    requireRange("jitter-ms", jitterMs, 0, MAX_DELAY_MS);
    requireRange("loss-percent", lossPercent, 0, 100);
    requireRange("loss-burst-packets", lossBurstPackets, 1, 10_000);
    if (bandwidthMbit != 0) {
      requireRange("bandwidth-mbit", bandwidthMbit, 0.01, 1_000_000);
    }
  }

  /** Returns a link that has a delay and no other impairment. */
  public static LinkSettings createDelayOnly(double rttMs) {
    return new LinkSettings(rttMs, 0, 0, 1, 0, CongestionControl.BBR, false);
  }

  public LinkSettings withRttMs(double value) {
    return new LinkSettings(
        value, jitterMs, lossPercent, lossBurstPackets, bandwidthMbit, congestionControl, cut);
  }

  public LinkSettings withJitterMs(double value) {
    return new LinkSettings(
        rttMs, value, lossPercent, lossBurstPackets, bandwidthMbit, congestionControl, cut);
  }

  public LinkSettings withLossPercent(double value) {
    return new LinkSettings(
        rttMs, jitterMs, value, lossBurstPackets, bandwidthMbit, congestionControl, cut);
  }

  public LinkSettings withLossBurstPackets(double value) {
    return new LinkSettings(
        rttMs, jitterMs, lossPercent, value, bandwidthMbit, congestionControl, cut);
  }

  public LinkSettings withBandwidthMbit(double value) {
    return new LinkSettings(
        rttMs, jitterMs, lossPercent, lossBurstPackets, value, congestionControl, cut);
  }

  public LinkSettings withCongestionControl(CongestionControl value) {
    return new LinkSettings(
        rttMs, jitterMs, lossPercent, lossBurstPackets, bandwidthMbit, value, cut);
  }

  public LinkSettings withCut(boolean value) {
    return new LinkSettings(
        rttMs, jitterMs, lossPercent, lossBurstPackets, bandwidthMbit, congestionControl, value);
  }

  private static void requireRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s is %s; it must be from %s to %s".formatted(name, value, minimum, maximum));
    }
  }
}
