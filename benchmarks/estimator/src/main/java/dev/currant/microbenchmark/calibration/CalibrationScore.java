package dev.currant.microbenchmark.calibration;

/** Accumulates weighted answers, and compares their stated confidence with their outcome. */
final class CalibrationScore {
  static final int DECILE_COUNT = 10;

  /** Answers are ordered by a histogram over the logarithm of their stated risk. */
  private static final int BINS_PER_LOG_UNIT = 1_000;

  private static final int BIN_COUNT = 21 * BINS_PER_LOG_UNIT;

  record Decile(double statedConfidence, double currentShare) {}

  private final double[] weights = new double[BIN_COUNT];
  private final double[] confidenceSums = new double[BIN_COUNT];
  private final double[] currentWeights = new double[BIN_COUNT];
  private double totalWeight;
  private double squaredErrorSum;
  private double referenceSquaredErrorSum;

  void addAnswer(double weight, double confidence, double referenceConfidence, boolean isCurrent) {
    double outcome = isCurrent ? 1 : 0;
    int bin = (int) Math.min(BIN_COUNT - 1, -Math.log1p(-confidence) * BINS_PER_LOG_UNIT);
    weights[bin] += weight;
    confidenceSums[bin] += weight * confidence;
    currentWeights[bin] += weight * outcome;
    totalWeight += weight;
    squaredErrorSum += weight * (confidence - outcome) * (confidence - outcome);
    referenceSquaredErrorSum +=
        weight * (referenceConfidence - outcome) * (referenceConfidence - outcome);
  }

  double getBrierScore() {
    return squaredErrorSum / totalWeight;
  }

  double getReferenceBrierScore() {
    return referenceSquaredErrorSum / totalWeight;
  }

  /** Returns a tenth of the answers; index 0 has the lowest confidences. */
  Decile computeDecile(int index) {
    double decileWeight = totalWeight / DECILE_COUNT;
    double lowerWeight = 0;
    double confidenceSum = 0;
    double currentWeight = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      double overlap =
          Math.min(lowerWeight + weights[bin], (index + 1) * decileWeight)
              - Math.max(lowerWeight, index * decileWeight);
      if (overlap > 0) {
        confidenceSum += confidenceSums[bin] * overlap / weights[bin];
        currentWeight += currentWeights[bin] * overlap / weights[bin];
      }
      lowerWeight += weights[bin];
    }
    return new Decile(confidenceSum / decileWeight, currentWeight / decileWeight);
  }

  /** Returns the most by which a decile states more than its share of current answers. */
  double computeWorstOverstatement() {
    double worst = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < DECILE_COUNT; index++) {
      Decile decile = computeDecile(index);
      worst = Math.max(worst, decile.statedConfidence() - decile.currentShare());
    }
    return worst;
  }
}
