package dev.currant.history;

import static dev.currant.history.Operation.NO_SESSION;
import static dev.currant.history.Operation.OTHER_PROCESS;
import static dev.currant.history.ReadRecord.EARLIER_VALUE;
import static dev.currant.history.ReadRecord.MISSING_VALUE;
import static dev.currant.history.WriteRecord.Outcome.ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ReadPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes, whose catalog is key 0. Another process writes it with version 20 at time 0. */
class MergedHistoryTest {
  private static final int EARLIER_VERSION = 10;
  private static final int WRITTEN_VERSION = 20;
  private static final long READ_INTERVAL_NANOS = 500;

  private final List<OperationBuffer> parts = List.of(createHistory(), createHistory());

  @ParameterizedTest
  @CsvSource({"100, true", "101, false"})
  void sumsStaleReadsOfAllProcessesInOneWindow(int staleCount, boolean isKept) {
    for (int index = 0; index < 300_000; index++) {
      boolean isStale = index >= 150_000 && index < 150_000 + staleCount * 900 && index % 900 == 0;
      addEstimatedRead(parts.get(index / 900 % 2), index, isStale);
    }
    HistoryReport report = mergeParts(0);
    assertThat(report.staleSeries().getFirst().worstStaleCount()).isEqualTo(staleCount);
    assertThat(report.findBrokenVerdicts().isEmpty()).isEqualTo(isKept);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void boundsExactWindowsDespiteClockError(long seed) {
    Random random = new Random(seed);
    OperationBuffer whole = createHistory();
    for (int index = 0; index < 400_000; index++) {
      boolean isStale = random.nextInt(1000) == 0;
      addEstimatedRead(parts.get(random.nextInt(2)), index, isStale);
      addEstimatedRead(whole, index, isStale);
    }
    HistoryChecker exactChecker = new HistoryChecker(_ -> false);
    exactChecker.addOperations(whole);
    StaleSeries exact = exactChecker.finishCheck(1).staleSeries().getFirst();
    StaleSeries merged = mergeParts(1_500_000).staleSeries().getFirst();
    assertThat(merged.staleCount()).isEqualTo(exact.staleCount());
    assertThat(merged.worstStaleCount())
        .isBetween(exact.worstStaleCount(), exact.worstStaleCount() * 3 / 2);
  }

  @ParameterizedTest
  @CsvSource({"1500, 0, 20, true", "1501, 0, 20, false", "1200, -3, 10, false"})
  void countsCertainReadInDoubtAsStaleButNotAsViolation(
      long sentNanos, int writeId, long version, boolean isKept) {
    OperationBuffer history = parts.getFirst();
    history.addWrite(new WriteRecord(500, 1000, 0, OTHER_PROCESS, 1, false, ACKNOWLEDGED, 30, 500));
    history.addRead(createRead(sentNanos, writeId, version, ReadPath.WATERMARK));
    HistoryReport report = mergeParts(0);
    assertThat(report.staleSeries().getFirst().staleCount()).isEqualTo(1);
    assertThat(report.findBrokenVerdicts().isEmpty()).isEqualTo(isKept);
  }

  @Test
  void rejectsMissingCatalogKey() {
    parts.get(1).addRead(createRead(-100, MISSING_VALUE, 0, ReadPath.WATERMARK));
    assertThat(mergeParts(0).findBrokenVerdicts())
        .extracting(Verdict::promise)
        .containsExactly(Promise.CERTAIN_READS);
  }

  @ParameterizedTest
  @CsvSource({"-100, true", "100, false"})
  void plainReadMayReturnEarlierValueUntilAWriteIsAcknowledged(long sentNanos, boolean isKept) {
    parts.get(1).addRead(ReadRecord.createPlainRead(sentNanos, sentNanos + 1, 0, 0, EARLIER_VALUE));
    assertThat(mergeParts(0).findBrokenVerdicts().isEmpty()).isEqualTo(isKept);
  }

  @Test
  void rejectsEarlierValueWithLaterVersion() {
    parts.get(1).addRead(createRead(100, EARLIER_VALUE, WRITTEN_VERSION, ReadPath.WATERMARK));
    assertThat(mergeParts(0).findBrokenVerdicts())
        .extracting(Verdict::promise)
        .containsExactly(Promise.WRITTEN_VALUES);
  }

  @Test
  void requiresFinalReadsOnlyOfOwnKeys() {
    assertThat(countUnverifiedKeys(keyIndex -> keyIndex == 0)).isEqualTo(1);
    assertThat(countUnverifiedKeys(keyIndex -> keyIndex != 0)).isZero();
  }

  private static long countUnverifiedKeys(IntPredicate verifiedKeys) {
    var part = new HistoryPart(5, verifiedKeys, new ReadCounter(timeNanos -> timeNanos));
    HistoryChecker checker = new HistoryChecker(_ -> false, part);
    checker.addOperations(createHistory());
    return checker.finishCheck(0).unverifiedKeyCount();
  }

  /** The first process's clock is ahead by {@code clockErrorNanos}, and the second's behind. */
  private HistoryReport mergeParts(long clockErrorNanos) {
    List<HistoryReport> reports = new ArrayList<>();
    List<ReadCounts> counts = new ArrayList<>();
    for (OperationBuffer history : parts) {
      long offsetNanos = reports.isEmpty() ? clockErrorNanos : -clockErrorNanos;
      ReadCounter counter = new ReadCounter(timeNanos -> timeNanos + offsetNanos);
      var checker = new HistoryChecker(_ -> false, new HistoryPart(1, _ -> false, counter));
      checker.addOperations(history);
      reports.add(checker.finishCheck(0));
      counts.addAll(counter.buildCounts());
    }
    return MergedHistory.mergeParts(reports, counts, clockErrorNanos).report();
  }

  private static OperationBuffer createHistory() {
    OperationBuffer history = new OperationBuffer();
    history.addWrite(
        new WriteRecord(-10, 0, 0, OTHER_PROCESS, 0, false, ACKNOWLEDGED, WRITTEN_VERSION));
    return history;
  }

  private static void addEstimatedRead(OperationBuffer history, int index, boolean isStale) {
    history.addRead(
        createRead(
            1 + index * READ_INTERVAL_NANOS,
            isStale ? EARLIER_VALUE : 0,
            isStale ? EARLIER_VERSION : WRITTEN_VERSION,
            ReadPath.ESTIMATE));
  }

  private static ReadRecord createRead(long sentNanos, int writeId, long version, ReadPath path) {
    return new ReadRecord(
        sentNanos,
        sentNanos + 1,
        0,
        NO_SESSION,
        0,
        ReadRecord.Mode.DYNAMIC,
        0.999,
        writeId,
        version,
        0.9999,
        path);
  }
}
