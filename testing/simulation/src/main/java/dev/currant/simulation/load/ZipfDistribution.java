package dev.currant.simulation.load;

import java.util.random.RandomGenerator;

/**
 * A Zipf law over millions of keys, without a table: key index i has the mass of the density
 * x^-skew from i + 0.5 to i + 1.5. The skew must be below 1.
 */
public final class ZipfDistribution {
  private final int keyCount;
  private final double exponent;
  private final double firstIntegral;
  private final double totalMass;

  public ZipfDistribution(int keyCount, double skew) {
    this.keyCount = keyCount;
    this.exponent = 1 - skew;
    this.firstIntegral = integrateBefore(0);
    this.totalMass = integrateBefore(keyCount) - firstIntegral;
  }

  public int drawKeyIndex(RandomGenerator random) {
    double position = StrictMath.pow(firstIntegral + random.nextDouble(totalMass), 1 / exponent);
    return Math.clamp((long) (position - 0.5), 0, keyCount - 1);
  }

  public double getProbability(int keyIndex) {
    return (integrateBefore(keyIndex + 1) - integrateBefore(keyIndex)) / totalMass;
  }

  private double integrateBefore(int keyIndex) {
    return StrictMath.pow(keyIndex + 0.5, exponent);
  }
}
