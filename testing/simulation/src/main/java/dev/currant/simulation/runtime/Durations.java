package dev.currant.simulation.runtime;

import java.util.random.RandomGenerator;

/** Units of simulated time, and random durations. */
public final class Durations {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private Durations() {}

  /** Returns a value between two positive bounds whose logarithm is uniformly distributed. */
  public static long drawLogUniform(RandomGenerator random, long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }
}
