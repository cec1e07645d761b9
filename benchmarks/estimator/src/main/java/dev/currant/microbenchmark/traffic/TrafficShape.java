package dev.currant.microbenchmark.traffic;

import java.util.List;

/**
 * The parameters of a {@link CatalogTraffic}.
 *
 * @param readExponent the Zipf exponent of the keys' read weights
 * @param dailyAmplitude the relative amplitude, below 1, of the daily cycle of the base writes
 */
public record TrafficShape(
    String name,
    double readExponent,
    BaseWrites baseWrites,
    double dailyAmplitude,
    Drift drift,
    Bursts bursts,
    Repricing repricing) {

  /**
   * The Poisson writes of each key.
   *
   * @param meanWritesPerSecond the mean over all keys, before drift
   * @param popularityExponent a key's rate is proportional to its read weight to this power
   * @param logDeviation the standard deviation of a log-normal factor of each key's rate
   * @param dormantShare the share of the keys without base writes
   */
  public record BaseWrites(
      double meanWritesPerSecond,
      double popularityExponent,
      double logDeviation,
      double dormantShare) {}

  /**
   * A factor of each key's base rate and read weight, whose logarithm is interpolated between
   * uniform samples from {@code -logAmplitude} to {@code logAmplitude}.
   */
  public record Drift(double logAmplitude, double sampleIntervalSeconds) {}

  /**
   * Sales, which begin without notice. Each has a log-uniform duration and write rate.
   *
   * @param countPerKeyAndDay the mean over all keys; popular keys get more
   * @param readFactor the factor of a key's read weight during its burst
   */
  public record Bursts(
      double countPerKeyAndDay,
      double minSeconds,
      double maxSeconds,
      double minWritesPerSecond,
      double maxWritesPerSecond,
      double readFactor) {}

  /**
   * Periodic jobs, each of which passes over its keys in a fixed order.
   *
   * @param keyShare the share of the keys that belong to a job
   * @param periodsSeconds the periods, one of which each job has
   * @param changeProbability the probability that a pass writes a key
   * @param passShare the duration of a pass, as a share of its period
   * @param jitterShare the maximum random delay of a pass, as a share of its period
   */
  public record Repricing(
      double keyShare,
      int jobCount,
      List<Double> periodsSeconds,
      double changeProbability,
      double passShare,
      double jitterShare) {}

  /** The mean base rate is that of 60,000 writes/s on 400 million keys. */
  public static final TrafficShape MARKETPLACE =
      new TrafficShape(
          "marketplace",
          0.9,
          new BaseWrites(1.5e-4, 0.8, 1.2, 0.3),
          0.5,
          new Drift(1.2, 21_600),
          new Bursts(0.05, 30, 1800, 0.05, 5, 20),
          new Repricing(0.2, 40, List.of(900.0, 3600.0, 21_600.0, 86_400.0), 0.7, 0.1, 0.02));

  /** Few keys are dormant, and the rates change within an hour. */
  public static final TrafficShape VOLATILE =
      new TrafficShape(
          "volatile",
          0.8,
          new BaseWrites(5e-4, 0.5, 1.5, 0.1),
          0.7,
          new Drift(1.8, 3600),
          new Bursts(0.3, 10, 900, 0.05, 3, 10),
          new Repricing(0.1, 20, List.of(1800.0, 14_400.0), 0.5, 0.3, 0.1));

  /** Most writes come from punctual jobs. */
  public static final TrafficShape REPRICED =
      new TrafficShape(
          "repriced",
          0.99,
          new BaseWrites(5e-5, 0.6, 1.0, 0.4),
          0.3,
          new Drift(0.7, 43_200),
          new Bursts(0.02, 60, 3600, 0.02, 1, 5),
          new Repricing(0.5, 30, List.of(300.0, 1200.0, 3600.0, 86_400.0), 0.95, 0.05, 0.005));

  /** The shapes that were available while the estimator was designed. */
  public static final List<TrafficShape> DEVELOPMENT_SHAPES =
      List.of(MARKETPLACE, VOLATILE, REPRICED);

  /** The shapes that were first run once the estimator was complete. */
  public static final List<TrafficShape> HELD_BACK_SHAPES =
      List.of(
          new TrafficShape(
              "long-tail",
              0.7,
              new BaseWrites(3e-4, 0.2, 2.0, 0.5),
              0.4,
              new Drift(1.0, 172_800),
              new Bursts(0.01, 300, 7200, 0.01, 0.5, 30),
              new Repricing(0.3, 60, List.of(600.0, 7200.0, 43_200.0), 0.3, 0.5, 0.3)),
          new TrafficShape(
              "flash-sales",
              1.05,
              new BaseWrites(1.5e-4, 0.7, 1.0, 0.2),
              0.6,
              new Drift(1.0, 14_400),
              new Bursts(0.4, 20, 300, 0.3, 10, 50),
              new Repricing(0.1, 10, List.of(3600.0, 86_400.0), 0.8, 0.1, 0.02)),
          new TrafficShape(
              "few-large-jobs",
              0.9,
              new BaseWrites(1e-4, 0.9, 0.8, 0.3),
              0.5,
              new Drift(0.8, 28_800),
              new Bursts(0.03, 60, 1200, 0.05, 2, 10),
              new Repricing(0.7, 4, List.of(1800.0, 86_400.0), 1.0, 0.02, 0.001)),
          new TrafficShape(
              "busy-cold-keys",
              0.9,
              new BaseWrites(8e-4, -0.3, 1.0, 0.1),
              0.8,
              new Drift(2.0, 900),
              new Bursts(0.05, 30, 1800, 0.05, 2, 20),
              new Repricing(0.2, 25, List.of(420.0, 5400.0), 0.6, 0.2, 0.05)));
}
