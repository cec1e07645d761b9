package dev.currant.simulation.client;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over a range of key indexes. */
final class KeyDistribution {
  private final int firstKeyIndex;
  private final double[] cumulativeWeights;

  KeyDistribution(int firstKeyIndex, int keyCount, double skew) {
    this.firstKeyIndex = firstKeyIndex;
    this.cumulativeWeights = new double[keyCount];
    Arrays.setAll(cumulativeWeights, rank -> StrictMath.pow(rank + 1, -skew));
    for (int rank = 1; rank < keyCount; rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
  }

  int drawKeyIndex(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int rank = Arrays.binarySearch(cumulativeWeights, weight);
    return firstKeyIndex + (rank >= 0 ? rank : -rank - 1);
  }
}
