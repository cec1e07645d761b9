package dev.currant.simulation.network;

/**
 * The behavior of every link outside faults.
 *
 * @param jitterNanos the upper limit of a uniformly distributed extra delay
 * @param burstNanos the loss comes as outages of up to this length; 0 for independent loss
 * @param reorderProbability the share of packets that get a long extra delay
 * @param maxReorderNanos the upper limit of that delay, and of a duplicate's
 */
public record NetworkProfile(
    long jitterNanos,
    double lossProbability,
    long burstNanos,
    double duplicateProbability,
    double reorderProbability,
    long maxReorderNanos) {

  /** Returns links with a little jitter and independent loss. */
  public static NetworkProfile createWithLoss(double lossProbability) {
    return new NetworkProfile(200_000, lossProbability, 0, 0, 0, 0);
  }
}
