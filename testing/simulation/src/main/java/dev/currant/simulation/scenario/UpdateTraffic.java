package dev.currant.simulation.scenario;

/**
 * Atomic updates, on further keys from {@link Scenario#keyCount} on.
 *
 * @param plainWriteShare the share of the requests that are a plain write or delete instead
 */
public record UpdateTraffic(int keyCount, double requestsPerSecond, double plainWriteShare) {
  public static final UpdateTraffic NONE = new UpdateTraffic(0, 0, 0);
}
