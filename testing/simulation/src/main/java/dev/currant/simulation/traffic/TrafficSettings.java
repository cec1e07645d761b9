package dev.currant.simulation.traffic;

import dev.currant.core.api.AckHold;

/**
 * Everything that defines one run of a traffic scenario.
 *
 * @param warmUpSeconds how long the standard mix runs before the scenario's event
 * @param tokenless whether reads are sent as a plain {@code GET} is
 * @param confidence of the standard mix's reads, unless the scenario sets its own
 */
public record TrafficSettings(
    TrafficScenario scenario,
    AckHold ackHold,
    Geometry geometry,
    double lossPercent,
    CatalogSize catalogSize,
    int warmUpSeconds,
    long maxEstimateGapNanos,
    boolean tokenless,
    double confidence,
    long seed) {

  /** Returns a warm-up after which the calibration and the set of held keys have settled. */
  public static int getDefaultWarmUpSeconds(AckHold ackHold) {
    return switch (ackHold) {
      case ALWAYS -> 20;
      case OFF -> 40;
      case ADAPTIVE -> 90;
    };
  }
}
