package dev.currant.core.estimator;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EstimatorTest {
  private static final long GAP = 30 * MILLISECOND;
  private static final double CONFIDENCE = 0.999;
  private static final long STEP = 20 * MILLISECOND;
  private static final long REMOTE_COORDINATOR = 1;

  private final Estimator estimator = new Estimator(ReplicaConfig.createDefault(0, AckHold.OFF), 0);
  private final ReadEvidence evidence = estimator.createEvidence(this::getReadCount);
  private long readCount;
  private long roundTripNanos = 2 * GAP;
  private long clock = 1_800_000_000L * SECOND;
  private RiskModel model = advanceClock(STEP);

  private RiskModel advanceClock(long elapsedNanos) {
    clock += elapsedNanos;
    model = estimator.refreshModel(clock - 1_800_000_000L * SECOND, clock, _ -> roundTripNanos);
    return model;
  }

  private long getReadCount() {
    return readCount;
  }

  private RowScorer prepareScorer(long gapNanos, double confidence) {
    return new RowScorer().prepareReads(model, clock, gapNanos, gapNanos, confidence);
  }

  private Row createColdRow() {
    Row row = new Row();
    row.version = clock - 86_400 * SECOND;
    row.cacheHandle = 1;
    return row;
  }

  private void writeRow(Row row, long stampClock) {
    long version = (stampClock & ~7L) | REMOTE_COORDINATOR;
    row.writeHistory = estimator.updateHistory(row.version, row.writeHistory, version);
    row.version = version;
  }

  private void readRow(Row row) {
    readCount++;
    row.readMark = prepareScorer(GAP, CONFIDENCE).recordCandidate(row, evidence);
  }

  /** Runs 20,000 cold reads a second, of which {@code followersPerStep} follow a write. */
  private void runTraffic(long duration, int followersPerStep) {
    for (long end = clock + duration; clock < end; advanceClock(STEP)) {
      for (int index = 0; index < 400; index++) {
        Row row = createColdRow();
        if (index < followersPerStep) {
          writeRow(row, clock - GAP);
        }
        readRow(row);
      }
    }
  }

  private double scoreRow(Row row) {
    return prepareScorer(GAP, CONFIDENCE).scoreRead(row);
  }

  @Test
  void refusesUntilCalibrationHasEvidence() {
    runTraffic(100 * MILLISECOND, 0);
    assertThat(scoreRow(createColdRow())).isEqualTo(RiskModel.REFUSED);
    runTraffic(3 * SECOND, 0);
    assertThat(scoreRow(createColdRow())).isGreaterThan(CONFIDENCE).isLessThan(1);
  }

  @Test
  void samplesFewerSlotsAtHighReadRatesAndWithSufficientEvidence() {
    runTraffic(SECOND / 2, 0);
    assertThat(model.getSampledGroupCount()).isEqualTo(64);
    for (int step = 0; step < 250; step++) {
      readCount += 3_000;
      advanceClock(STEP);
    }
    assertThat(model.getSampledGroupCount()).as("at 150,000 reads/s").isEqualTo(14);
    runTraffic(10 * SECOND, 0);
    assertThat(model.getSampledGroupCount()).as("calibrated, at 20,000 reads/s").isEqualTo(21);
  }

  @Test
  void refusesBehindUnusualGap() {
    runTraffic(3 * SECOND, 0);
    assertThat(prepareScorer(4 * GAP, 0.9).scoreRead(createColdRow())).isEqualTo(RiskModel.REFUSED);
  }

  @Test
  void estimatesEachKeyOncePerExposureIntervalAndOnceEarly() {
    runTraffic(3 * SECOND, 0);
    Row row = createColdRow();
    readRow(row);
    assertThat(scoreRow(row)).isEqualTo(RiskModel.REFUSED);
    // Two gaps are 60 ms. The cap's interval is 2,000 reads at p = 0.9995, or about 105 ms.
    int estimateCount = 0;
    for (int step = 0; step < 50; step++) {
      runTraffic(STEP, 0);
      if (prepareScorer(GAP, 0.9995).passesExposureCap(row)) {
        row.readMark = prepareScorer(GAP, 0.9995).recordCandidate(row, evidence);
        estimateCount++;
      }
      assertThat(estimateCount).as("after step %d", step).isEqualTo((step + 3) / 6);
    }
  }

  @Test
  void estimatesKeyOfRareRateClassFromOtherClassesEvidence() {
    runTraffic(3 * SECOND, 0);
    Row row = createColdRow();
    writeRow(row, clock - 300 * SECOND);
    writeRow(row, clock - 100 * SECOND);
    assertThat(scoreRow(row)).isGreaterThan(CONFIDENCE);
  }

  @Test
  void lowersConfidenceAfterStaleEstimatesThatReplayCannotSee() {
    runTraffic(10 * SECOND, 0);
    double calmRisk = 1 - scoreRow(createColdRow());
    for (int count = 0; count < 4; count++) {
      evidence.countStaleEstimate(prepareScorer(GAP, CONFIDENCE).findRiskClass(createColdRow()));
      estimator.getErrorBudget().settleEstimate(CONFIDENCE, true);
    }
    runTraffic(STEP, 0);
    assertThat(1 - scoreRow(createColdRow())).isGreaterThan(3 * calmRisk);
  }

  @Test
  void refusesColdKeysSoonAfterReadersStartToFollowWriters() {
    runTraffic(30 * SECOND, 0);
    runTraffic(3 * STEP, 20);
    assertThat(scoreRow(createColdRow())).isEqualTo(RiskModel.REFUSED);
  }

  @Test
  void keepsTheMaximumGapThroughOutagesAndSlowLinks() {
    runTraffic(SECOND, 0);
    long initialMaxGapNanos = model.getMaxGapNanos();
    assertThat(initialMaxGapNanos).isBetween(GAP, 2 * GAP);
    for (long faultyRoundTripNanos : new long[] {Times.DISTANT_FUTURE, SECOND, 2 * GAP}) {
      roundTripNanos = faultyRoundTripNanos;
      runTraffic(30 * SECOND, 0);
      assertThat(model.getMaxGapNanos()).isEqualTo(initialMaxGapNanos);
    }
  }

  @Test
  void recoversTheClassAndArrivalOfTheLastWrite() {
    SplittableRandom random = new SplittableRandom(1);
    Row row = createColdRow();
    for (int count = 0; count < 1_000; count++) {
      // Powers of two are encoded without rounding.
      long intervalNanos = 1L << random.nextInt(20, 44);
      float silence = WriteHistory.toSeconds(intervalNanos);
      int expectedClass =
          WriteHistory.findClass(
              row.version, WriteHistory.computeRate(row.writeHistory, silence), silence);
      long lagNanos = random.nextLong(-SECOND, 2 * SECOND);
      row.writeHistory =
          WriteHistory.appendWrite(
              row.version, row.writeHistory, row.version + intervalNanos, lagNanos);
      row.version += intervalNanos;

      assertThat(WriteHistory.findPreviousClass(row.version, row.writeHistory))
          .isEqualTo(expectedClass);
      long expectedArrivalClock = lagNanos < 0 ? 0 : row.version + lagNanos;
      assertThat(WriteHistory.getArrivalClock(row.version, row.writeHistory))
          .isBetween(expectedArrivalClock, expectedArrivalClock + (1 << 20));
    }
  }

  @Test
  void raisesWriteRateAtOnceAndLowersItSlowly() {
    Row row = createColdRow();
    writeRow(row, clock);
    assertThat(RiskModel.computeWriteRate(row, clock)).isLessThan(1e-4);
    for (int count = 0; count < 1_000; count++) {
      clock += 200_000;
      writeRow(row, clock);
      assertThat(RiskModel.computeWriteRate(row, clock)).isCloseTo(5_000, withinPercentage(25));
    }
    assertThat(RiskModel.computeWriteRate(row, clock + 4 * SECOND))
        .isCloseTo(1, withinPercentage(5));
  }
}
