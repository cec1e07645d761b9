package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Adds a region without a voter. It has its own random stream, so other seeds do not change. */
final class ReadingRegionGenerator {
  private static final long STREAM_SALT = 0x72656164696e67L;

  private ReadingRegionGenerator() {}

  /**
   * With {@code probability}, adds a region with one or two read replicas, and returns their
   * indexes. The longest of its one-way delays is at most {@code maxDelayNanos}.
   */
  static List<Integer> maybeAddRegion(Scenario scenario, double probability, long maxDelayNanos) {
    RandomChoices choices = new RandomChoices(new SplittableRandom(scenario.seed ^ STREAM_SALT));
    List<Integer> nodeIndexes = new ArrayList<>();
    if (!choices.drawBoolean(probability)) {
      return nodeIndexes;
    }
    long longestDelayNanos =
        choices.drawBoolean(0.5)
            ? maxDelayNanos
            : choices.drawLogUniform(MILLISECOND, maxDelayNanos);
    long[] delayNanos = new long[scenario.replicaCount];
    Arrays.setAll(delayNanos, _ -> choices.drawLong(longestDelayNanos / 10, longestDelayNanos));
    nodeIndexes.add(scenario.addReadingRegion(delayNanos));
    if (choices.drawBoolean(0.4)) {
      nodeIndexes.add(scenario.addReadReplica(nodeIndexes.getFirst()));
    }
    return nodeIndexes;
  }
}
