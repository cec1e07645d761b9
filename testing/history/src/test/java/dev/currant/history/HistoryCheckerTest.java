package dev.currant.history;

import static dev.currant.history.Operation.NO_SESSION;
import static dev.currant.history.ReadRecord.CORRUPT_VALUE;
import static dev.currant.history.ReadRecord.MISSING_VALUE;
import static dev.currant.history.ReadRecord.Mode.DYNAMIC;
import static dev.currant.history.ReadRecord.Mode.FINAL;
import static dev.currant.history.WriteRecord.Outcome.ACKNOWLEDGED;
import static dev.currant.history.WriteRecord.Outcome.REJECTED;
import static dev.currant.history.WriteRecord.Outcome.UNKNOWN;
import static dev.currant.protocol.ReadPath.ESTIMATE;
import static dev.currant.protocol.ReadPath.QUORUM;
import static dev.currant.protocol.ReadPath.WATERMARK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import dev.currant.protocol.ReadPath;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each history starts with write 0 (version 10) and write 1 (version 20), done at time 40. */
class HistoryCheckerTest {
  private static final int KEY = 7;
  private static final int WRITER_SESSION = 1;

  /** Above the range of backfills, which lose to earlier deletes. */
  private static final long LIVE_VERSION = 1L << 62;

  private final OperationBuffer history = new OperationBuffer();
  private final HistoryChecker checker = new HistoryChecker(keyIndex -> keyIndex == KEY);
  private long nowNanos = 100;

  @BeforeEach
  void addInitialWrites() {
    history.addWrite(new WriteRecord(10, 20, KEY, WRITER_SESSION, 0, false, ACKNOWLEDGED, 10));
    history.addWrite(new WriteRecord(30, 40, KEY, WRITER_SESSION, 1, false, ACKNOWLEDGED, 20));
  }

  @Test
  void acceptsReadsConcurrentWithWrite() {
    addRead(35, 36, 2, 1, 20, WATERMARK);
    addRead(36, 50, 2, 0, 10, WATERMARK);
    addRead(40, 50, 3, 0, 10, WATERMARK);
    addRead(5, 6, 3, MISSING_VALUE, 0, QUORUM);
    addFinalRead(1, 20);
    assertThat(finishCheck(0).findBrokenVerdicts()).isEmpty();
  }

  @Test
  void acceptsUnknownWritesAndDeletes() {
    addWrite(2, false, UNKNOWN, 0);
    addWrite(3, true, UNKNOWN, 0);
    addCertainRead(1, 20);
    addCertainRead(2, 30);
    addCertainRead(MISSING_VALUE, 40);
    addCertainRead(MISSING_VALUE, 40);
    addWrite(4, true, ACKNOWLEDGED, 50);
    addCertainRead(MISSING_VALUE, 50);
    assertBroken();
  }

  @Test
  void acceptsPurgeBoundAboveDelete() {
    addWrite(2, true, ACKNOWLEDGED, 30);
    addCertainRead(MISSING_VALUE, 39);
    addWrite(3, false, ACKNOWLEDGED, 50);
    assertBroken();
  }

  @Test
  void detectsRowHiddenByPurgeBound() {
    addFinalRead(MISSING_VALUE, 39);
    addWrite(2, true, ACKNOWLEDGED, 50);
    assertBroken(Promise.WRITTEN_VALUES);
  }

  @Test
  void acceptsPurgeBoundAboveUnknownDelete() {
    addWrite(2, true, UNKNOWN, 0);
    addCertainRead(MISSING_VALUE, 39);
    assertBroken();
  }

  @Test
  void unknownDeleteBeforeTheValueExcusesNoPurgeBound() {
    addWrite(2, true, UNKNOWN, 0);
    addWrite(3, false, ACKNOWLEDGED, LIVE_VERSION);
    addCertainRead(MISSING_VALUE, LIVE_VERSION + 7);
    assertBroken(Promise.WRITTEN_VALUES);
  }

  @Test
  void unknownDeleteAfterTheReadExcusesNoPurgeBound() {
    addCertainRead(MISSING_VALUE, 39);
    addWrite(2, true, UNKNOWN, 0);
    assertBroken(Promise.WRITTEN_VALUES);
  }

  @Test
  void detectsLostWrite() {
    addFinalRead(0, 10);
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsKeyWithoutFinalReadAfterLastWrite() {
    addFinalRead(1, 20);
    addWrite(2, false, ACKNOWLEDGED, 30);
    assertThat(finishCheck(0).findBrokenVerdicts())
        .extracting(Verdict::promise)
        .containsExactly(Promise.DURABILITY);
  }

  @Test
  void detectsLaterWriteWithLowerVersion() {
    addWrite(2, false, ACKNOWLEDGED, 15);
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsUnknownWriteWithLowerVersion() {
    addWrite(2, false, UNKNOWN, 0);
    addRead(35, 500, NO_SESSION, 2, 15, WATERMARK);
    assertBroken(Promise.DURABILITY);
  }

  @ParameterizedTest
  @CsvSource({
    // The later write's session and send time, and the abandoned write's version.
    "1, 70, 40, true",
    "1, 70, 25, false",
    "1, 55, 40, false",
    "2, 70, 40, false"
  })
  void detectsAbandonedWriteAboveItsSessionsLaterWrite(
      int sessionId, long sentNanos, long version, boolean isViolation) {
    history.addWrite(new WriteRecord(50, 60, KEY, WRITER_SESSION, 2, false, UNKNOWN, 0));
    history.addWrite(new WriteRecord(50, 60, KEY, WRITER_SESSION, 3, true, UNKNOWN, 0));
    history.addWrite(new WriteRecord(sentNanos, 80, KEY, sessionId, 4, true, ACKNOWLEDGED, 30));
    addRead(51, 90, NO_SESSION, 2, version, WATERMARK);
    addRead(51, 90, NO_SESSION, MISSING_VALUE, version + 1, WATERMARK);

    assertThat(finishCheck(1).verdicts())
        .extracting(Verdict::violationCount)
        .containsExactly(isViolation ? 2L : 0L, 0L, 0L, 0L, 0L, 0L);
  }

  @Test
  void attributesTombstoneToTheDeleteThatCanHaveIt() {
    history.addWrite(new WriteRecord(50, 60, KEY, WRITER_SESSION, 2, true, UNKNOWN, 0));
    history.addWrite(new WriteRecord(70, 80, KEY, WRITER_SESSION, 3, false, ACKNOWLEDGED, 30));
    addWrite(4, true, UNKNOWN, 0);
    addCertainRead(MISSING_VALUE, 40);

    assertBroken();
  }

  @Test
  void detectsConcurrentWritesWithOneVersion() {
    history.addWrite(new WriteRecord(35, 45, KEY, NO_SESSION, 2, false, ACKNOWLEDGED, 20));
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsUnknownWriteWithAcknowledgedVersion() {
    addWrite(2, false, UNKNOWN, 0);
    addWrite(3, false, ACKNOWLEDGED, 30);
    addCertainRead(2, 30);
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsRejectedWriteThatAppears() {
    addWrite(2, false, REJECTED, 0);
    addCertainRead(2, 30);
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsValuesThatWereNotWritten() {
    history.addWrite(new WriteRecord(50, 60, KEY + 1, NO_SESSION, 2, false, UNKNOWN, 0));
    addCertainRead(CORRUPT_VALUE, 20);
    addCertainRead(2, 30);
    addCertainRead(0, 20);
    addCertainRead(3, 30);
    addWrite(3, false, ACKNOWLEDGED, 30);
    assertThat(assertBroken(Promise.WRITTEN_VALUES).findBrokenVerdicts().getFirst())
        .extracting(Verdict::violationCount)
        .isEqualTo(4L);
  }

  @Test
  void detectsUnknownWriteWithTwoVersions() {
    addWrite(2, false, UNKNOWN, 0);
    addCertainRead(2, 30);
    addCertainRead(2, 31);
    assertBroken(Promise.WRITTEN_VALUES);
  }

  @Test
  void detectsMoreDeleteVersionsThanDeletes() {
    addWrite(2, true, UNKNOWN, 0);
    addWrite(3, true, REJECTED, 0);
    addCertainRead(MISSING_VALUE, 30);
    addCertainRead(MISSING_VALUE, 40);
    assertBroken(Promise.WRITTEN_VALUES);
  }

  @Test
  void acceptsExactlyTheStaleBudget() {
    addReads(100, 0, 0.999, true, ESTIMATE);
    addReads(99_900, 0, 0.999, false, ESTIMATE);
    addReads(100, 0, 0.999, true, ESTIMATE);
    HistoryReport report = assertBroken();
    assertThat(report.findWorstBudgetShare()).isEqualTo(1);
    CalibrationBucket bucket = report.calibration().getFirst();
    assertThat(bucket.minConfidence()).isEqualTo(0.999);
    assertThat(bucket.staleCount()).isEqualTo(200);
    assertThat(bucket.staleShareLow()).isCloseTo(0.00174, within(0.00001));
    assertThat(bucket.staleShareHigh()).isCloseTo(0.00229, within(0.00001));
  }

  @Test
  void detectsAFallbackThatWasNotRequested() {
    addReads(1, 0, 0.999, false, ReadPath.FALLBACK);
    assertBroken(Promise.CONFIDENCE);
  }

  @Test
  void detectsStaleReadsAcrossAlignedWindows() {
    addReads(50_000, 0, 0.999, false, ESTIMATE);
    addReads(100, 0, 0.999, true, ESTIMATE);
    addReads(99_899, 0, 0.999, false, ESTIMATE);
    addReads(1, 0, 0.999, true, ESTIMATE);
    assertThat(assertBroken(Promise.STALE_BOUND).staleSeries())
        .anyMatch(series -> series.isSaleKeysOnly() && series.worstStaleCount() == 101);
  }

  @Test
  void detectsStaleReadsDilutedByAnotherRegion() {
    addDilutedStaleReads(1, 0.999, ESTIMATE);
  }

  @Test
  void detectsStaleReadsDilutedByAnotherConfidence() {
    addDilutedStaleReads(0, 0.9, ESTIMATE);
  }

  @Test
  void detectsStaleReadsDilutedByQuorumAnswers() {
    addDilutedStaleReads(0, 0.999, QUORUM);
  }

  @Test
  void detectsReadBelowOwnWrite() {
    addRead(50, 60, WRITER_SESSION, 0, 10, ESTIMATE);
    assertBroken(Promise.SESSIONS);
  }

  @Test
  void detectsReadBelowOwnRead() {
    addRead(32, 33, 2, 1, 20, WATERMARK);
    addRead(34, 35, 2, 0, 10, WATERMARK);
    assertBroken(Promise.SESSIONS);
  }

  @Test
  void detectsConfidenceBelowRequest() {
    history.addRead(new ReadRecord(50, 60, KEY, 2, 0, DYNAMIC, 0.999, 1, 20, 0.998, ESTIMATE));
    assertBroken(Promise.CONFIDENCE);
  }

  @Test
  void detectsStaleCertainReads() {
    addRead(50, 60, NO_SESSION, 0, 10, WATERMARK);
    addRead(50, 60, NO_SESSION, MISSING_VALUE, 0, QUORUM);
    history.addRead(new ReadRecord(50, 60, KEY, 2, 0, DYNAMIC, 0.999, 0, 10, 1, ESTIMATE));
    assertThat(assertBroken(Promise.CERTAIN_READS).findBrokenVerdicts().getFirst())
        .extracting(Verdict::violationCount)
        .isEqualTo(3L);
  }

  @Test
  void givesTheSameReportIncrementally() {
    HistoryChecker incrementalChecker = new HistoryChecker(keyIndex -> keyIndex == KEY);
    Random random = new Random(1);
    for (int writeId = 2; writeId < 2000; writeId++) {
      long sentNanos = 50L * writeId;
      long receivedNanos = sentNanos + random.nextInt(300);
      history.addWrite(
          new WriteRecord(
              sentNanos, receivedNanos, KEY, 2, writeId, false, ACKNOWLEDGED, 20L * writeId));
      int readWriteId = Math.max(1, writeId - random.nextInt(5));
      addRead(sentNanos + 1, receivedNanos + 1, 2, readWriteId, 20L * readWriteId, ESTIMATE);
      checker.addOperations(history);
      incrementalChecker.addOperations(history);
      incrementalChecker.checkUntil(sentNanos + random.nextInt(50));
      history.clearOperations();
    }
    HistoryReport expected = checker.finishCheck(1);
    assertThat(expected.findBrokenVerdicts()).isNotEmpty();
    assertThat(incrementalChecker.finishCheck(1)).isEqualTo(expected);
  }

  @Test
  void skipsOnlyClockBasedChecksOutsideTimingAssumption() {
    addWrite(2, false, ACKNOWLEDGED, 15);
    addWrite(3, false, ACKNOWLEDGED, 10);
    addReads(200, 0, 0.999, true, WATERMARK);
    addReads(1, 0, 0.999, true, QUORUM);
    HistoryChecker untimedChecker = new HistoryChecker(_ -> false, false);
    untimedChecker.addOperations(history);
    assertThat(untimedChecker.finishCheck(1).verdicts())
        .extracting(Verdict::violationCount)
        .containsExactly(2L, 0L, 0L, 0L, 0L, 1L);
  }

  @Test
  void reportsWorstWindowOfEachInterval() {
    long secondNanos = 1_000_000_000;
    addReads(100_000, 1, 0.999, false, ESTIMATE);
    nowNanos = secondNanos;
    addReads(50, 1, 0.999, true, ESTIMATE);
    addReads(100_000, 1, 0.999, false, ESTIMATE);
    nowNanos = 2 * secondNanos;
    addReads(1, 1, 0.999, false, ESTIMATE);
    assertThat(finishCheck(1).findWorstBudgetShare()).isEqualTo(0.5);
    assertThat(checker.buildStaleIntervals())
        .containsExactly(
            new StaleInterval(0, null, 0, 0),
            new StaleInterval(0, 1, 0, 0),
            new StaleInterval(secondNanos, null, 50, 0.5),
            new StaleInterval(secondNanos, 1, 50, 0.5),
            new StaleInterval(2 * secondNanos, null, 0, 0),
            new StaleInterval(2 * secondNanos, 1, 0, 0));
  }

  @Test
  void refusesOperationBeforeCheckedHorizon() {
    checker.checkUntil(11);
    assertThatIllegalStateException().isThrownBy(() -> checker.addOperations(history));
  }

  private void addDilutedStaleReads(int regionIndex, double confidence, ReadPath path) {
    addReads(60, 0, 0.999, true, ESTIMATE);
    addReads(100_000, regionIndex, confidence, false, path);
    addReads(60, 0, 0.999, true, ESTIMATE);
    assertBroken(Promise.STALE_BOUND);
  }

  private void addReads(
      int readCount, int regionIndex, double confidence, boolean isStale, ReadPath path) {
    for (int index = 0; index < readCount; index++) {
      history.addRead(
          new ReadRecord(
              advanceClock(),
              advanceClock(),
              KEY,
              NO_SESSION,
              regionIndex,
              DYNAMIC,
              confidence,
              isStale ? 0 : 1,
              isStale ? 10 : 20,
              confidence,
              path));
    }
  }

  private void addWrite(int writeId, boolean isDelete, WriteRecord.Outcome outcome, long version) {
    history.addWrite(
        new WriteRecord(
            advanceClock(), advanceClock(), KEY, NO_SESSION, writeId, isDelete, outcome, version));
  }

  private void addCertainRead(int writeId, long version) {
    addRead(advanceClock(), advanceClock(), NO_SESSION, writeId, version, WATERMARK);
  }

  private void addFinalRead(int writeId, long version) {
    history.addRead(
        new ReadRecord(
            advanceClock(),
            advanceClock(),
            KEY,
            NO_SESSION,
            0,
            FINAL,
            1,
            writeId,
            version,
            1,
            QUORUM));
  }

  private void addRead(
      long sentNanos, long receivedNanos, int sessionId, int writeId, long version, ReadPath path) {
    double stated = path == ESTIMATE ? 0.9995 : 1;
    history.addRead(
        new ReadRecord(
            sentNanos,
            receivedNanos,
            KEY,
            sessionId,
            0,
            DYNAMIC,
            0.999,
            writeId,
            version,
            stated,
            path));
  }

  private long advanceClock() {
    return nowNanos++;
  }

  private HistoryReport assertBroken(Promise... expected) {
    HistoryReport report = finishCheck(1);
    assertThat(report.findBrokenVerdicts()).extracting(Verdict::promise).containsExactly(expected);
    return report;
  }

  private HistoryReport finishCheck(long maxUnverifiedKeyCount) {
    checker.addOperations(history);
    return checker.finishCheck(maxUnverifiedKeyCount);
  }
}
