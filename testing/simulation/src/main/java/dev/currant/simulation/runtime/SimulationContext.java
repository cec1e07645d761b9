package dev.currant.simulation.runtime;

import java.util.List;
import java.util.SplittableRandom;

/** The time, randomness and trace that all parts of one run share. */
public record SimulationContext(EventQueue events, SplittableRandom random, Trace trace) {
  public long getNowNanos() {
    return events.getNowNanos();
  }

  /** Returns true with the given probability. */
  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a uniformly distributed value from 0 to {@code maximum}, inclusive. */
  public long drawUpTo(long maximum) {
    return (long) (random.nextDouble() * (maximum + 1));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
