package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The life tables of all history classes and the {@link BurstCounts}, from which it builds the
 * {@link Forecast}. Owned by the replica thread.
 */
final class ForecastModel {
  /** All counts are halved after this many observations: two hours at the full sampling rate. */
  private static final int HALF_LIFE_OBSERVATION_COUNT = 1 << 18;

  /** An observation of a class without a curve counts as this many for the next refresh. */
  private static final int FIRST_CURVE_WEIGHT = 64;

  /** A curve is computed again after this many observations, and sooner after the start. */
  private static final int MAX_UNUSED_OBSERVATION_COUNT = 128;

  /** Change this with the meaning of any class or bin. */
  private static final int FORMAT_VERSION = 1;

  private static final int ENCODED_BYTES =
      2 * Integer.BYTES
          + HistoryClasses.COUNT * SurvivalCounts.ENCODED_BYTES
          + 2 * GapReadCounts.ENCODED_BYTES;

  private final SurvivalCounts[] classCounts = new SurvivalCounts[HistoryClasses.COUNT];
  private final BurstCounts burstCounts;

  /**
   * The reads of missing keys, and those of keys that look missing behind a gap because they were
   * created within it. No probe watches such a key if its first read follows its creation.
   */
  private final GapReadCounts creationCounts = new GapReadCounts();

  /** The observations of each class since its curve was computed. */
  private final int[] newObservationCounts = new int[HistoryClasses.COUNT];

  /** Empty for a class whose curve has not been computed; it uses that by age alone. */
  private final double[][] curves = new double[HistoryClasses.COUNT][0];

  private int undecayedObservationCount;
  private long totalObservationCount;

  /** Starts from {@code savedState} if {@link #encodeState} of this format has created it. */
  ForecastModel(BurstCounts burstCounts, byte[] savedState) {
    this.burstCounts = burstCounts;
    Arrays.setAll(classCounts, SurvivalCounts::new);
    ByteBuffer buffer = ByteBuffer.wrap(savedState);
    if (savedState.length == ENCODED_BYTES && buffer.getInt() == FORMAT_VERSION) {
      undecayedObservationCount = buffer.getInt();
      for (SurvivalCounts counts : classCounts) {
        counts.decodeCounts(buffer);
      }
      burstCounts.decodeCounts(buffer);
      creationCounts.decodeCounts(buffer);
    }
    // At the start no row has a history, so the other curves can follow one at a time.
    refreshCurve(HistoryClasses.AGE_ONLY);
    refreshCurve(HistoryClasses.NEVER_WRITTEN);
  }

  /** Counts a sampled read. The oldest write of a history that is not full counts as the first. */
  void addRead(Row row, long clock) {
    if (!Versions.isWritten(row.version)) {
      creationCounts.addCurrentReads(1);
    } else if (WriteHistory.countIntervals(row.writeHistory) < WriteHistory.MAX_INTERVAL_COUNT) {
      creationCounts.addStaleRead(
          AgeBins.computeAge(row.version, clock) + WriteHistory.sumIntervalNanos(row.writeHistory));
    }
  }

  /** See {@link SurvivalCounts#addObservation}. */
  void addObservation(int historyClass, long startAgeNanos, long endAgeNanos, long writeAgeNanos) {
    classCounts[historyClass].addObservation(startAgeNanos, endAgeNanos, writeAgeNanos);
    newObservationCounts[historyClass] += curves[historyClass].length == 0 ? FIRST_CURVE_WEIGHT : 1;
    if (historyClass != HistoryClasses.AGE_ONLY && historyClass != HistoryClasses.NEVER_WRITTEN) {
      classCounts[HistoryClasses.AGE_ONLY].addObservation(
          startAgeNanos, endAgeNanos, writeAgeNanos);
      newObservationCounts[HistoryClasses.AGE_ONLY]++;
    }
    totalObservationCount++;
    if (++undecayedObservationCount >= HALF_LIFE_OBSERVATION_COUNT) {
      undecayedObservationCount = 0;
      Arrays.stream(classCounts).forEach(SurvivalCounts::halveCounts);
      burstCounts.halveCounts();
      creationCounts.halveCounts();
    }
  }

  /** Computes the curve of the class with the most new observations, or its first curve. */
  void refreshOneCurve() {
    int historyClass = 0;
    for (int index = 1; index < HistoryClasses.COUNT; index++) {
      if (newObservationCounts[index] > newObservationCounts[historyClass]) {
        historyClass = index;
      }
    }
    if (newObservationCounts[historyClass]
        > Math.min(MAX_UNUSED_OBSERVATION_COUNT, totalObservationCount / 64)) {
      refreshCurve(historyClass);
    }
  }

  private void refreshCurve(int historyClass) {
    newObservationCounts[historyClass] = 0;
    curves[historyClass] = classCounts[historyClass].computeCurve();
  }

  Forecast buildForecast() {
    return new Forecast(curves.clone(), burstCounts.getCurve(), creationCounts.computeCurve());
  }

  byte[] encodeState() {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES);
    buffer.putInt(FORMAT_VERSION).putInt(undecayedObservationCount);
    Arrays.stream(classCounts).forEach(counts -> counts.encodeCounts(buffer));
    burstCounts.encodeCounts(buffer);
    creationCounts.encodeCounts(buffer);
    return buffer.array();
  }
}
