package dev.currant.core.estimator;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives a forecaster on virtual time. benchmarks/estimator has the evaluation over days. */
class ForecasterTest implements CalibrationStore {
  private static final int KEY_COUNT = 1_000;
  private static final long START_CLOCK = 1_800_000_000 * SECOND;
  private static final double NO_NEXT_WRITE = 1e9;

  /** {@code currentProbability} is the true one, from the key's rate. */
  private record Answer(double confidence, double currentProbability) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Row[] rows =
      IntStream.range(0, KEY_COUNT).mapToObj(_ -> new Row()).toArray(Row[]::new);
  private final long[] nextWriteClocks = new long[KEY_COUNT];
  private IntToDoubleFunction intervalSecondsSource = _ -> NO_NEXT_WRITE;
  private IntSupplier readKeySource = () -> random.nextInt(KEY_COUNT);
  private byte[] savedState = {};
  private Forecaster forecaster = new Forecaster(this::readCachedRow, this);
  private long clock = START_CLOCK;
  private int rowReadCount;

  @Test
  void decilesAndBrierScoreMeetTheLimitsAtEveryGap() {
    double[] rates = startPoissonWrites();
    runSeconds(3_600);
    for (int gapSeconds : new int[] {1, 10, 60, 600}) {
      List<Answer> answers = collectAnswers(rates, gapSeconds);
      assertThat(computeWorstOverstatement(answers)).as("gap %d s", gapSeconds).isLessThan(0.02);
      assertThat(computeBrierExcess(answers)).as("gap %d s", gapSeconds).isLessThan(0.03);
    }
  }

  @Test
  void restartedNodeIsCalibratedByItsSavedStateAndTheAgesOfVersions() {
    double[] rates = new double[KEY_COUNT];
    Arrays.fill(rates, 1.0 / 100);
    startWrites(key -> random.nextExponential() / rates[key]);
    runSeconds(1_800);
    Arrays.stream(rows).forEach(row -> row.writeHistory = 0);

    forecaster = new Forecaster(this::readCachedRow, this);
    assertThat(computeWorstOverstatement(collectAnswers(rates, 60))).isLessThan(0.02);
    assertThat(computeBrierExcess(collectAnswers(rates, 60))).isLessThan(0.01);

    savedState = Arrays.copyOf(savedState, savedState.length - 1);
    forecaster = new Forecaster(this::readCachedRow, this);
    assertThat(computeWorstOverstatement(collectAnswers(rates, 60))).isGreaterThan(0.1);
  }

  /** An expected failure of bug 1724. Sales begin during the gap, more often than before it. */
  @Test
  void knownIssueSalesThatBeginDuringTheGapOverstateTheConfidence() {
    double[] rates = startPoissonWrites();
    runSeconds(3_600);

    Arrays.fill(rates, 0, KEY_COUNT / 10, 0.2);

    assertThat(computeWorstOverstatement(collectAnswers(rates, 600))).isGreaterThan(0.02);
  }

  @Test
  void foreseesPeriodicWrites() {
    startWrites(key -> rows[key].writeHistory == 0 ? random.nextDouble(300) : 300);
    runSeconds(3_600);
    Row row = rows[0];
    Forecast forecast = forecaster.getForecast();

    assertThat(forecast.computeConfidence(row, row.version + 10 * SECOND, 200 * SECOND))
        .isGreaterThan(0.98);
    assertThat(forecast.computeConfidence(row, row.version + 260 * SECOND, 60 * SECOND))
        .isLessThan(0.02);
  }

  /** A fifth of the reads go to one key at a time, which gets 5 writes a second for a minute. */
  @Test
  void chargesColdKeysWithTheSalesThatBeginDuringTheGap() {
    startWrites(_ -> NO_NEXT_WRITE);
    for (int index = 0; index < 60; index++) {
      int saleKey = index;
      intervalSecondsSource = _ -> 0.2;
      readKeySource = () -> random.nextInt(5) == 0 ? saleKey : random.nextInt(KEY_COUNT);
      nextWriteClocks[saleKey] = clock;
      runSeconds(60);
      nextWriteClocks[saleKey] = Long.MAX_VALUE;
    }
    Row coldRow = rows[KEY_COUNT - 1];

    assertThat(forecaster.getForecast().computeConfidence(coldRow, clock, 120 * SECOND))
        .isBetween(0.75, 0.82);
    assertThat(forecaster.getForecast().computeConfidence(coldRow, clock, SECOND))
        .isGreaterThan(0.98);
  }

  @Test
  void learnsWhetherMissingKeysAreCreated() {
    Arrays.fill(nextWriteClocks, Long.MAX_VALUE);
    runSeconds(600);
    assertThat(forecaster.getForecast().computeConfidence(new Row(), clock, 60 * SECOND))
        .isBetween(0.99, Forecast.MAX_CONFIDENCE);

    forecaster = new Forecaster(this::readCachedRow, CalibrationStore.NONE);
    Arrays.setAll(nextWriteClocks, _ -> clock + (long) (random.nextExponential() * 100 * SECOND));
    runSeconds(600);
    assertThat(forecaster.getForecast().computeConfidence(new Row(), clock, 60 * SECOND))
        .isBetween(0.4, Math.exp(-0.6) + 0.02);
  }

  /**
   * Bug 1321. Three of four reads are of an order that was created within the last 2 s, and the
   * others of a key that is never created. Behind a gap, both are missing.
   */
  @Test
  void missingKeyMayHaveBeenCreatedDuringTheGap() {
    Arrays.fill(nextWriteClocks, Long.MAX_VALUE);
    for (int second = 1; second < 600; second++) {
      int orderKey = second;
      nextWriteClocks[orderKey] = clock - random.nextLong(SECOND);
      readKeySource = () -> random.nextInt(4) == 0 ? 0 : orderKey;
      runSeconds(1);
    }

    for (Forecaster node : List.of(forecaster, new Forecaster(this::readCachedRow, this))) {
      assertThat(node.getForecast().computeConfidence(new Row(), clock, 10 * SECOND))
          .isBetween(0.2, 0.27);
      assertThat(node.getForecast().computeConfidence(new Row(), clock, SECOND / 2))
          .isGreaterThan(0.99);
    }
  }

  @Test
  void learnsNothingFromTheSilenceOfACut() {
    startPoissonWrites();
    runSeconds(600);
    long cutClock = clock;
    double confidence = forecaster.getForecast().computeConfidence(rows[0], cutClock, 60 * SECOND);
    for (int second = 0; second < 600; second++) {
      clock += SECOND;
      forecaster.addSample(encodeKey(0));
      forecaster.updateForecast(clock, clock, cutClock);
    }

    assertThat(forecaster.getForecast().computeConfidence(rows[0], cutClock, 60 * SECOND))
        .isEqualTo(confidence);
  }

  @Test
  void confidenceFallsWithTheGapAndStaysAProbabilityForAnyRow() {
    startPoissonWrites();
    runSeconds(600);
    Row row = new Row();
    for (int index = 0; index < 2_000; index++) {
      row.version = random.nextLong() >>> random.nextInt(1, Long.SIZE);
      row.writeHistory = random.nextLong() >>> random.nextInt(Long.SIZE);
      double previousConfidence = Forecast.MAX_CONFIDENCE;
      for (long gapNanos = 1; gapNanos < 1L << 60; gapNanos *= 8) {
        double confidence = forecaster.getForecast().computeConfidence(row, clock, gapNanos);
        assertThat(confidence).isBetween(0.0, previousConfidence);
        previousConfidence = confidence;
      }
    }
  }

  @Test
  void samplingRateDoesNotGrowWithTheReadRate() {
    ReadSampler sampler = forecaster.createSampler();
    byte[] key = encodeKey(0);
    for (int second = 0; second < 30; second++) {
      rowReadCount = 0;
      for (int index = 0; index < 500_000; index++) {
        sampler.observeRead(key, 0, key.length);
      }
      clock += SECOND;
      forecaster.updateForecast(clock, clock, clock);
    }
    assertThat(rowReadCount).isBetween(24, 40);
  }

  @Override
  public byte[] getInitialState() {
    return savedState;
  }

  @Override
  public void saveState(byte[] state) {
    savedState = state;
  }

  /** Gives each key a log-uniform rate from 10^-6 to 1 per second, and returns those rates. */
  private double[] startPoissonWrites() {
    double[] rates = random.doubles(KEY_COUNT, -6, 0).map(power -> Math.pow(10, power)).toArray();
    startWrites(key -> random.nextExponential() / rates[key]);
    return rates;
  }

  private void startWrites(IntToDoubleFunction newIntervalSecondsSource) {
    intervalSecondsSource = newIntervalSecondsSource;
    for (int key = 0; key < KEY_COUNT; key++) {
      rows[key].version = (clock - Math.min(drawIntervalNanos(key), 10_000_000 * SECOND)) & -8;
      nextWriteClocks[key] = clock + drawIntervalNanos(key);
    }
  }

  private long drawIntervalNanos(int key) {
    return 8 + (long) (intervalSecondsSource.applyAsDouble(key) * SECOND);
  }

  private void runSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      clock += SECOND;
      for (int key = 0; key < KEY_COUNT; key++) {
        applyDueWrites(key);
      }
      for (int index = 0; index < Forecaster.SAMPLES_PER_SECOND; index++) {
        forecaster.addSample(encodeKey(readKeySource.getAsInt()));
      }
      forecaster.updateForecast(clock, clock, clock);
    }
  }

  private void applyDueWrites(int key) {
    Row row = rows[key];
    while (nextWriteClocks[key] <= clock) {
      long version = nextWriteClocks[key] & -8;
      row.writeHistory = WriteHistory.appendWrite(row.version, row.writeHistory, version, 0);
      row.version = version;
      nextWriteClocks[key] += drawIntervalNanos(key);
    }
  }

  private List<Answer> collectAnswers(double[] rates, int gapSeconds) {
    List<Answer> answers = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      answers.add(
          new Answer(
              forecaster.getForecast().computeConfidence(rows[key], clock, gapSeconds * SECOND),
              Math.exp(-rates[key] * gapSeconds)));
    }
    answers.sort(Comparator.comparingDouble(Answer::confidence));
    return answers;
  }

  private static double computeWorstOverstatement(List<Answer> sortedAnswers) {
    int decileSize = sortedAnswers.size() / 10;
    double[] overstatements = new double[10];
    for (int index = 0; index < sortedAnswers.size(); index++) {
      Answer answer = sortedAnswers.get(index);
      overstatements[index / decileSize] +=
          (answer.confidence() - answer.currentProbability()) / decileSize;
    }
    return Arrays.stream(overstatements).max().orElseThrow();
  }

  /** The expected Brier score exceeds that of the true probability by their squared difference. */
  private static double computeBrierExcess(List<Answer> answers) {
    return answers.stream()
        .mapToDouble(answer -> Math.pow(answer.confidence() - answer.currentProbability(), 2))
        .average()
        .orElseThrow();
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }

  private boolean readCachedRow(byte[] keyBuffer, int keyOffset, int keyLength, Row row) {
    Row storedRow = rows[ByteBuffer.wrap(keyBuffer, keyOffset, keyLength).getInt()];
    row.version = storedRow.version;
    row.writeHistory = storedRow.writeHistory;
    rowReadCount++;
    return true;
  }
}
