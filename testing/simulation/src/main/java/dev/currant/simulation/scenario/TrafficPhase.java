package dev.currant.simulation.scenario;

/**
 * Open-loop Poisson traffic from all regions during one interval. Phases may overlap.
 *
 * @param firstKeyIndex with {@code keyCount}, the range of keys; the first is the most popular
 * @param readSkew the Zipf exponent of reads; 0 is uniform
 * @param followerProbability the share of acknowledged writes that another region reads at once
 */
public record TrafficPhase(
    long startNanos,
    long endNanos,
    double readsPerSecond,
    double writesPerSecond,
    int firstKeyIndex,
    int keyCount,
    double readSkew,
    double writeSkew,
    double followerProbability) {

  /** Creates a flash sale on one key. */
  public static TrafficPhase createFlashSale(
      long startNanos, long endNanos, int keyIndex, double readsPerSecond, double writesPerSecond) {
    return new TrafficPhase(
        startNanos, endNanos, readsPerSecond, writesPerSecond, keyIndex, 1, 0, 0, 0.02);
  }
}
