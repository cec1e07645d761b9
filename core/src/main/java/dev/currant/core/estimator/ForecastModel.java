package dev.currant.core.estimator;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The life tables of all history classes and the {@link BurstCounts}, from which it builds the
 * {@link Forecast}. Owned by the replica thread.
 */
final class ForecastModel {
  /** All counts are halved after this many observations: two hours at the full sampling rate. */
  private static final int HALF_LIFE_OBSERVATION_COUNT = 1 << 18;

  /** Change this with the meaning of any class or bin. */
  private static final int FORMAT_VERSION = 1;

  private static final int ENCODED_BYTES =
      2 * Integer.BYTES
          + HistoryClasses.COUNT * SurvivalCounts.ENCODED_BYTES
          + BurstCounts.ENCODED_BYTES;

  private final SurvivalCounts[] classCounts = new SurvivalCounts[HistoryClasses.COUNT];
  private final BurstCounts burstCounts;

  /** The observations of each class since its curve was computed. */
  private final int[] newObservationCounts = new int[HistoryClasses.COUNT];

  private final double[][] curves = new double[HistoryClasses.COUNT][];
  private int undecayedObservationCount;

  /** Starts from {@code savedState} if {@link #encodeState} of this format has created it. */
  ForecastModel(BurstCounts burstCounts, byte[] savedState) {
    this.burstCounts = burstCounts;
    Arrays.setAll(classCounts, SurvivalCounts::new);
    ByteBuffer buffer = ByteBuffer.wrap(savedState);
    if (savedState.length == ENCODED_BYTES && buffer.getInt() == FORMAT_VERSION) {
      undecayedObservationCount = buffer.getInt();
      Arrays.stream(classCounts).forEach(counts -> counts.decodeCounts(buffer));
      burstCounts.decodeCounts(buffer);
    }
    Arrays.setAll(curves, historyClass -> classCounts[historyClass].computeCurve());
  }

  /** See {@link SurvivalCounts#addObservation}. */
  void addObservation(int historyClass, long startAgeNanos, long endAgeNanos, long writeAgeNanos) {
    classCounts[historyClass].addObservation(startAgeNanos, endAgeNanos, writeAgeNanos);
    newObservationCounts[historyClass]++;
    if (historyClass != HistoryClasses.AGE_ONLY && historyClass != HistoryClasses.NEVER_WRITTEN) {
      classCounts[HistoryClasses.AGE_ONLY].addObservation(
          startAgeNanos, endAgeNanos, writeAgeNanos);
      newObservationCounts[HistoryClasses.AGE_ONLY]++;
    }
    if (++undecayedObservationCount >= HALF_LIFE_OBSERVATION_COUNT) {
      undecayedObservationCount = 0;
      Arrays.stream(classCounts).forEach(SurvivalCounts::halveCounts);
      burstCounts.halveCounts();
    }
  }

  /** Computes the curve of the class that has the most new observations. */
  void refreshOneCurve() {
    int historyClass = 0;
    for (int index = 1; index < HistoryClasses.COUNT; index++) {
      if (newObservationCounts[index] > newObservationCounts[historyClass]) {
        historyClass = index;
      }
    }
    if (newObservationCounts[historyClass] > 0) {
      newObservationCounts[historyClass] = 0;
      curves[historyClass] = classCounts[historyClass].computeCurve();
    }
  }

  Forecast buildForecast() {
    return new Forecast(curves.clone(), burstCounts.getCurve());
  }

  byte[] encodeState() {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES);
    buffer.putInt(FORMAT_VERSION).putInt(undecayedObservationCount);
    Arrays.stream(classCounts).forEach(counts -> counts.encodeCounts(buffer));
    burstCounts.encodeCounts(buffer);
    return buffer.array();
  }
}
