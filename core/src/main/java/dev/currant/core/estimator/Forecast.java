package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.protocol.Versions;

/** States the probability that a row is still current, behind a gap of any length. Immutable. */
public final class Forecast {
  /** Only a proof may state 1. This is the highest other value that a reply can show. */
  static final double MAX_CONFIDENCE = 0.999_999_999;

  private final double[][] classCurves;
  private final double[] burstCurve;
  private final double[] creationCurve;

  /**
   * See {@link SurvivalCounts#computeCurve} and {@link GapReadCounts#computeCurve}. A class may
   * have an empty curve.
   */
  Forecast(double[][] classCurves, double[] burstCurve, double[] creationCurve) {
    this.classCurves = classCurves;
    this.burstCurve = burstCurve;
    this.creationCurve = creationCurve;
  }

  /**
   * Returns the probability that the key had no write in the gap.
   *
   * @param horizonClock the shard time through which {@code row} is known to be current
   * @param gapNanos not negative
   */
  public double computeConfidence(Row row, long horizonClock, long gapNanos) {
    double[] curve = classCurves[HistoryClasses.findClass(row.version, row.writeHistory)];
    if (curve.length == 0) {
      curve = classCurves[HistoryClasses.AGE_ONLY];
    }
    long ageNanos = AgeBins.computeAge(row.version, horizonClock);
    double hazard =
        interpolateCurve(curve, ageNanos + gapNanos) - interpolateCurve(curve, ageNanos);
    if (!Versions.isWritten(row.version)) {
      // Both curves count a key that is read before and after its creation.
      hazard = Math.max(hazard, interpolateCurve(creationCurve, gapNanos));
    }
    hazard += interpolateCurve(burstCurve, gapNanos);
    return Math.min(MAX_CONFIDENCE, Math.exp(-hazard));
  }

  private static double interpolateCurve(double[] curve, long ageNanos) {
    long position = AgeBins.findPosition(ageNanos);
    int bin = AgeBins.getBin(position);
    return curve[bin] + AgeBins.getFraction(position) * (curve[bin + 1] - curve[bin]);
  }
}
