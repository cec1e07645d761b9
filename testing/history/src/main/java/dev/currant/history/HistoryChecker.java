package dev.currant.history;

import dev.currant.protocol.ReadPath;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Replays the sends and receipts of a history in time order and passes them to the checks. One
 * thread owns it.
 *
 * <p>A long history is checked incrementally with {@link #checkUntil}, which discards the reads
 * that it has checked. Memory then grows with keys (8 bytes), writes (16 bytes) and distinct pairs
 * of session and key, and not with reads.
 */
public final class HistoryChecker {
  /** The number of dynamic reads in a window of the stale bound. */
  public static final int WINDOW_SIZE = 100_000;

  /** Marks a receipt. At equal times sends sort first, so neither operation precedes the other. */
  private static final long RECEIPT_FLAG = 1L << 32;

  private final DurabilityCheck durability;
  private final WrittenValuesCheck writtenValues;
  private final PlainReadResolver plainReads;

  /** For each plain nil in flight, the lowest version that it may have. */
  private final Map<ReadRecord, Long> minVersionsOfNils = new HashMap<>();

  private final boolean assumesTiming;
  private final RecentAcknowledgements recentAcknowledgements = new RecentAcknowledgements();
  private final SessionCheck sessions = new SessionCheck();
  private final VerdictBuilder confidence = new VerdictBuilder(Promise.CONFIDENCE);
  private final VerdictBuilder certainReads = new VerdictBuilder(Promise.CERTAIN_READS);
  private final CalibrationCounter calibration = new CalibrationCounter();
  private final StaleBoundCheck staleBound = new StaleBoundCheck(WINDOW_SIZE);
  private final IntPredicate saleKeys;
  private final @Nullable HistoryPart part;

  private final OperationBuffer pendingOperations = new OperationBuffer();
  private final LongArrayList eventTimes = new LongArrayList();
  private final LongArrayList events = new LongArrayList();
  private long checkedUntilNanos = Long.MIN_VALUE;

  /** Creates a checker that also reports the key indexes in {@code saleKeys} separately. */
  public HistoryChecker(IntPredicate saleKeys) {
    this(saleKeys, true);
  }

  /**
   * Creates a checker for a history inside or outside the timing assumption.
   *
   * @param assumesTiming false if clocks were skewed and links asymmetric at once. The checks that
   *     rest on clocks are then left out: the stale bound, and certain reads other than by quorum.
   */
  public HistoryChecker(IntPredicate saleKeys, boolean assumesTiming) {
    this(saleKeys, assumesTiming, null);
  }

  /** Creates a checker for one part of a history, whose report goes to {@link MergedHistory}. */
  public HistoryChecker(IntPredicate saleKeys, HistoryPart part) {
    this(saleKeys, true, part);
  }

  private HistoryChecker(IntPredicate saleKeys, boolean assumesTiming, @Nullable HistoryPart part) {
    this.saleKeys = saleKeys;
    this.assumesTiming = assumesTiming;
    this.part = part;
    durability = new DurabilityCheck(part);
    writtenValues = new WrittenValuesCheck(durability, part != null);
    plainReads = new PlainReadResolver(writtenValues);
  }

  /** Copies completed operations, in any order. */
  public void addOperations(OperationBuffer operations) {
    for (int index = 0; index < operations.getOperationCount(); index++) {
      if (operations.getSentNanos(index) < checkedUntilNanos) {
        throw new IllegalStateException(
            "the history is checked until %d, after the send of %s"
                .formatted(checkedUntilNanos, operations.getOperation(index)));
      }
    }
    pendingOperations.addOperations(operations);
  }

  /** Checks up to {@code horizonNanos}. Every operation sent before it must have been added. */
  public void checkUntil(long horizonNanos) {
    if (horizonNanos <= checkedUntilNanos) {
      return;
    }
    eventTimes.clear();
    events.clear();
    for (int index = 0; index < pendingOperations.getOperationCount(); index++) {
      addEvent(pendingOperations.getSentNanos(index), index, horizonNanos);
      addEvent(pendingOperations.getReceivedNanos(index), index | RECEIPT_FLAG, horizonNanos);
    }
    LongArrays.radixSort(eventTimes.elements(), events.elements(), 0, events.size());
    for (int eventIndex = 0; eventIndex < events.size(); eventIndex++) {
      long event = events.getLong(eventIndex);
      Operation operation = pendingOperations.getOperation((int) event);
      if ((event & RECEIPT_FLAG) == 0) {
        replaySend(operation);
      } else {
        replayReceipt(operation);
      }
    }
    pendingOperations.removeReceivedBefore(horizonNanos);
    checkedUntilNanos = horizonNanos;
  }

  /**
   * Checks the rest of the history. Call it once.
   *
   * @param maxUnverifiedKeyCount how many written keys the caller chose not to verify with a {@link
   *     ReadRecord.Mode#FINAL} read; any more break durability
   */
  public HistoryReport finishCheck(long maxUnverifiedKeyCount) {
    checkUntil(Long.MAX_VALUE);
    writtenValues.checkRevealedVersionsUnique();
    writtenValues.checkPurgedKeys();
    List<StaleSeries> staleSeries = staleBound.buildSeries();
    return new HistoryReport(
        List.of(
            durability.buildVerdict(maxUnverifiedKeyCount),
            writtenValues.buildVerdict(),
            StaleBoundCheck.evaluateSeries(staleSeries),
            sessions.buildVerdict(),
            confidence.buildVerdict(),
            certainReads.buildVerdict()),
        staleSeries,
        calibration.buildBuckets(),
        durability.countUnverifiedKeys());
  }

  /** Returns the stale bound's worst windows in time order, after {@link #finishCheck}. */
  public List<StaleInterval> buildStaleIntervals() {
    return staleBound.buildIntervals();
  }

  private void addEvent(long timeNanos, long event, long horizonNanos) {
    if (timeNanos >= checkedUntilNanos && timeNanos < horizonNanos) {
      eventTimes.add(timeNanos);
      events.add(event);
    }
  }

  private void replaySend(Operation operation) {
    switch (operation) {
      case WriteRecord write -> {
        durability.checkWriteSent(write);
        writtenValues.addSentWrite(write);
        plainReads.addSentWrite(write);
      }
      case ReadRecord read when !read.isPlain() -> checkSentRead(read);
      case ReadRecord read when read.writeId() != ReadRecord.MISSING_VALUE ->
          checkSentRead(read.withVersion(plainReads.resolveValue(read).highest()));
      case ReadRecord read -> {
        long acknowledgedVersion =
            recentAcknowledgements.findCertainVersion(
                read, durability.getAcknowledgedVersion(read.keyIndex()));
        minVersionsOfNils.put(read, Math.max(acknowledgedVersion, sessions.getSeenVersion(read)));
      }
    }
  }

  private void checkSentRead(ReadRecord read) {
    sessions.checkSentRead(read);
    if (!read.isPlain()) {
      checkConfidence(read);
    }
    checkStaleness(read);
  }

  /**
   * A plain nil is checked at its receipt, since a delete that was sent after it can explain it.
   */
  private void checkPlainNil(ReadRecord read) {
    Long minVersion = minVersionsOfNils.remove(read);
    if (minVersion == null) {
      return; // The page repeats the key, and the equal item was checked.
    }
    PlainReadResolver.VersionRange range = plainReads.resolveNil(read.keyIndex(), minVersion);
    checkSentRead(
        read.withVersion(range.highest() < minVersion ? range.highest() : Long.MAX_VALUE));
    sessions.addSeenVersion(read.withVersion(range.lowest()));
  }

  private void replayReceipt(Operation operation) {
    switch (operation) {
      case WriteRecord write -> {
        if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
          recentAcknowledgements.addAcknowledgement(
              write, durability.getAcknowledgedVersion(write.keyIndex()));
          durability.addAcknowledgement(write);
          sessions.addSeenVersion(write);
        } else {
          durability.addFailure(write);
        }
      }
      case ReadRecord read when read.isPlain() && read.writeId() == ReadRecord.MISSING_VALUE ->
          checkPlainNil(read);
      case ReadRecord read when read.isPlain() -> {
        writtenValues.checkReceivedRead(read);
        sessions.addSeenVersion(read.withVersion(plainReads.resolveValue(read).lowest()));
      }
      case ReadRecord read -> {
        writtenValues.checkReceivedRead(read);
        // Whatever is older than an earlier value is not in this history, or is a stale nil.
        if (read.writeId() != ReadRecord.EARLIER_VALUE) {
          sessions.addSeenVersion(read);
        }
      }
    }
  }

  /** Promise 5. */
  private void checkConfidence(ReadRecord read) {
    confidence.countCheck();
    if (!(read.statedConfidence() >= read.requestedConfidence() && read.statedConfidence() <= 1)) {
      confidence.addViolation("the stated confidence is not between p and 1", read);
    } else if (read.mode() != ReadRecord.Mode.DYNAMIC && read.path() != ReadPath.QUORUM) {
      confidence.addViolation("a quorum read took another path", read);
    } else if (read.requestedConfidence() == 1 && read.path() == ReadPath.ESTIMATE) {
      confidence.addViolation("a read at p = 1 was estimated", read);
    } else if (read.requestedConfidence() > 0 && read.path() == ReadPath.FALLBACK) {
      confidence.addViolation("a read without FALLBACK fell back", read);
    }
  }

  private void checkStaleness(ReadRecord read) {
    if (read.mode() == ReadRecord.Mode.FINAL) {
      durability.checkFinalRead(read);
      return;
    }
    if (!assumesTiming && read.path() != ReadPath.QUORUM) {
      return;
    }
    long acknowledgedVersion = durability.getAcknowledgedVersion(read.keyIndex());
    boolean isStale = read.version() < acknowledgedVersion;
    if (assumesTiming && read.mode() == ReadRecord.Mode.DYNAMIC) {
      ReadClass readClass = ReadClass.classifyRead(read, saleKeys);
      if (part == null) {
        staleBound.addRead(readClass, read.sentNanos(), isStale);
      } else {
        part.readCounter().addRead(readClass, read.sentNanos(), isStale);
      }
    }
    if (read.isEstimated()) {
      calibration.addEstimatedRead(read.statedConfidence(), isStale);
    }
    if (!read.isEstimated() || read.statedConfidence() == 1) {
      certainReads.countCheck();
      // A read within the clock error of the acknowledgement spends stale budget, but proves
      // nothing.
      if (isStale
          && read.version()
              < recentAcknowledgements.findCertainVersion(read, acknowledgedVersion)) {
        certainReads.addViolation("version " + acknowledgedVersion + " was acknowledged", read);
      }
    }
  }
}
