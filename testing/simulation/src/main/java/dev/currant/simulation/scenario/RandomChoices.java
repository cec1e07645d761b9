package dev.currant.simulation.scenario;

import dev.currant.simulation.runtime.Durations;
import java.util.List;
import java.util.SplittableRandom;

/** The random draws from which a scenario is made. */
final class RandomChoices {
  private final SplittableRandom random;

  RandomChoices(SplittableRandom random) {
    this.random = random;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a uniformly distributed value; both bounds are inclusive. */
  int drawInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Returns a uniformly distributed value; both bounds are inclusive. */
  long drawLong(long minimum, long maximum) {
    return random.nextLong(minimum, maximum + 1);
  }

  long drawLogUniform(long minimum, long maximum) {
    return Durations.drawLogUniform(random, minimum, maximum);
  }

  /** Returns a log-uniform magnitude with a random sign. */
  long drawSigned(long minimum, long maximum) {
    return (random.nextBoolean() ? 1 : -1) * drawLogUniform(minimum, maximum);
  }

  double drawOneOf(double... values) {
    return values[random.nextInt(values.length)];
  }

  <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
