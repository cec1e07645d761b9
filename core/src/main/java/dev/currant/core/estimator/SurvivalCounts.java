package dev.currant.core.estimator;

import dev.currant.core.time.Times;
import java.nio.ByteBuffer;

/**
 * The life table of one history class: per age bin, how many probes were at risk of a write, and
 * how many observed one. Owned by the replica thread.
 */
final class SurvivalCounts {
  static final int ENCODED_BYTES = 2 * AgeBins.COUNT * Float.BYTES;

  static final long NO_WRITE = -1;

  private static final long MIN_PROBE_NANOS = Times.SECOND;
  private static final long MAX_PROBE_NANOS = 300 * Times.SECOND;

  /** The weights, in observed writes, of the estimates to which an octave and a bin are shrunk. */
  private static final double OCTAVE_PRIOR_COUNT = 3;

  private static final double BIN_PRIOR_COUNT = 10;

  /**
   * A confidence should err on the low side. Each hazard is multiplied by this factor, for changes
   * of the traffic, plus one standard error.
   */
  private static final double HAZARD_MARGIN = 1.1;

  private static final double MAX_WRITE_PROBABILITY = 0.999;

  private final int historyClass;
  private final float[] writeCounts = new float[AgeBins.COUNT];

  /** A probe that starts or ends within a bin counts with that part of the bin. */
  private final float[] atRiskCounts = new float[AgeBins.COUNT];

  /** Empty until the first curve, since computing those of all classes would delay the start. */
  private float[] priorHazards = {};

  SurvivalCounts(int historyClass) {
    this.historyClass = historyClass;
  }

  /**
   * Returns how long a probe watches a row. It depends on the age alone, or the curve that all
   * classes share would be biased toward those that are watched longer.
   */
  static long getProbeNanos(long ageNanos) {
    return Math.clamp(ageNanos, MIN_PROBE_NANOS, MAX_PROBE_NANOS);
  }

  /**
   * Records a probe that watched a row between two ages.
   *
   * @param writeAgeNanos the age, between those two, at which the row was replaced, or {@link
   *     #NO_WRITE}
   */
  void addObservation(long startAgeNanos, long endAgeNanos, long writeAgeNanos) {
    long start = AgeBins.findPosition(startAgeNanos);
    long end = AgeBins.findPosition(endAgeNanos);
    int endBin = AgeBins.getBin(end);
    int lastBin = endBin;
    if (writeAgeNanos != NO_WRITE) {
      lastBin = AgeBins.getBin(AgeBins.findPosition(writeAgeNanos));
      writeCounts[lastBin]++;
    }
    double startFraction = AgeBins.getFraction(start);
    for (int bin = AgeBins.getBin(start); bin <= lastBin; bin++) {
      atRiskCounts[bin] += (float) ((bin == endBin ? AgeBins.getFraction(end) : 1) - startFraction);
      startFraction = 0;
    }
  }

  void halveCounts() {
    for (int bin = 0; bin < AgeBins.COUNT; bin++) {
      writeCounts[bin] /= 2;
      atRiskCounts[bin] /= 2;
    }
  }

  /**
   * Returns the cumulative hazard at the start of each bin, and at the end of the last.
   *
   * <p>A bin's writes per probe at risk are shrunk to the prior hazard times its octave's ratio of
   * observed to expected writes. That ratio is shrunk to the one which continues the previous
   * octave's hazard, so the curve extends to ages that no row has reached yet.
   */
  double[] computeCurve() {
    if (priorHazards.length == 0) {
      priorHazards = computePriorHazards();
    }
    double[] curve = new double[AgeBins.COUNT + 1];
    double ratio = 1;
    for (int firstBin = 0; firstBin < AgeBins.COUNT; firstBin += AgeBins.BINS_PER_OCTAVE) {
      int endBin = firstBin + AgeBins.BINS_PER_OCTAVE;
      double coverage = computeCoverage(firstBin);
      double observedCount = 0;
      double expectedCount = 0;
      for (int bin = firstBin; bin < endBin; bin++) {
        observedCount += writeCounts[bin];
        expectedCount += atRiskCounts[bin] * convertToRate(priorHazards[bin], coverage);
      }
      // The prior hazard per second at most halves in an octave.
      double continuedRatio = Math.min(2 * ratio, Math.max(1, ratio));
      ratio = shrinkRate(observedCount, expectedCount, continuedRatio, OCTAVE_PRIOR_COUNT);
      double margin = HAZARD_MARGIN + 1 / Math.sqrt(observedCount + OCTAVE_PRIOR_COUNT);
      for (int bin = firstBin; bin < endBin; bin++) {
        double priorRate = convertToRate(ratio * priorHazards[bin], coverage);
        double rate = shrinkRate(writeCounts[bin], atRiskCounts[bin], priorRate, BIN_PRIOR_COUNT);
        curve[bin + 1] = curve[bin] + margin * convertToHazard(rate, coverage);
      }
    }
    return curve;
  }

  void encodeCounts(ByteBuffer target) {
    target.asFloatBuffer().put(writeCounts).put(atRiskCounts);
    target.position(target.position() + ENCODED_BYTES);
  }

  void decodeCounts(ByteBuffer source) {
    source.asFloatBuffer().get(writeCounts).get(atRiskCounts);
    source.position(source.position() + ENCODED_BYTES);
  }

  private float[] computePriorHazards() {
    float[] hazards = new float[AgeBins.COUNT];
    for (int bin = 0; bin < AgeBins.COUNT; bin++) {
      hazards[bin] =
          (float)
              HistoryClasses.integratePriorHazard(
                  historyClass, AgeBins.getStartAgeNanos(bin), AgeBins.getStartAgeNanos(bin + 1));
    }
    return hazards;
  }

  /** Returns the largest part of {@code bin} that one probe watches. */
  private static double computeCoverage(int bin) {
    double startAgeNanos = AgeBins.getStartAgeNanos(bin);
    double widthNanos = AgeBins.getStartAgeNanos(bin + 1) - startAgeNanos;
    return Math.min(1, (double) getProbeNanos((long) startAgeNanos) / widthNanos);
  }

  /** Returns the writes per probe at risk. A probe observes at most one write. */
  private static double convertToRate(double hazard, double coverage) {
    return -Math.expm1(-hazard * coverage) / coverage;
  }

  private static double convertToHazard(double rate, double coverage) {
    return -Math.log1p(-Math.min(MAX_WRITE_PROBABILITY, rate * coverage)) / coverage;
  }

  /** Returns the mean of a gamma posterior, whose prior counts as {@code priorCount} events. */
  private static double shrinkRate(
      double eventCount, double exposure, double priorRate, double priorCount) {
    return (eventCount + priorCount) / (exposure + priorCount / priorRate);
  }
}
