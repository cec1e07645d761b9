package dev.currant.core.estimator;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.RecentQuantile;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Learns from arriving writes and from the readers' evidence, and builds the {@link RiskModel}.
 * Owned by the replica thread, except {@link #createEvidence}.
 */
public final class Estimator implements RowStore.HistoryUpdater {
  private static final long REBUILD_INTERVAL_NANOS = 20 * MILLISECOND;

  /** The risk table costs a hundred times the rest of a model, so steady traffic gets fewer. */
  private static final long STEADY_CALIBRATION_NANOS = 200 * MILLISECOND;

  /** Up to this count, the lower confidence bound of the replays is not positive. */
  private static final int INSIGNIFICANT_REPLAY_COUNT = 4;

  private static final double RATE_MEMORY_SECONDS = 1;
  private static final int GAP_WINDOW_SIZE = 128;

  private final ReplicaConfig config;
  private final List<ReadEvidence> readerEvidence = new CopyOnWriteArrayList<>();
  private final Calibration calibration = new Calibration();
  private final Audit audit;
  private final RecentQuantile usualGap = new RecentQuantile(GAP_WINDOW_SIZE, 0.5);
  private final long[] newCounts = new long[ReadEvidence.SIZE];

  private final long[] newLevelCounts = new long[ReadEvidence.getLevelIndex(Audit.LEVEL_COUNT)];
  private RiskModel model = RiskModel.EMPTY;
  private long clock;
  private long ackDelayNanos;
  private long lastRebuildNanos = Times.DISTANT_PAST;
  private long lastEvidenceNanos = Times.DISTANT_PAST;
  private long newWriteCount;
  private double readsPerSecond;
  private double writesPerSecond;
  private boolean creditOverdrawn;
  private boolean staleReadFound;
  private double replaysPerNano;
  private float[] riskTable = model.getRiskTable();

  public Estimator(ReplicaConfig config) {
    this.config = config;
    this.audit = new Audit(config.shardCount());
  }

  /** Registers a reader thread, whose dynamic reads {@code readCounter} counts. Thread-safe. */
  public ReadEvidence createEvidence(LongSupplier readCounter) {
    ReadEvidence evidence = new ReadEvidence(readCounter);
    readerEvidence.add(evidence);
    return evidence;
  }

  /** Returns whether stale estimates have suspended estimates at some confidence. */
  public boolean isAuditOverdrawn() {
    return audit.isOverdrawn();
  }

  /** Returns the rate of reads above confidence 0, averaged over about a second. */
  public double getReadsPerSecond() {
    return readsPerSecond;
  }

  public long getAuditedStaleCount() {
    return audit.getStaleCount();
  }

  @Override
  public long updateHistory(
      long previousVersion, long previousHistory, int previousMark, long version) {
    newWriteCount++;
    if (Versions.getCoordinatorIndex(version) == config.replicaIndex()) {
      return WriteHistory.appendWrite(previousVersion, previousHistory, version, -1);
    }
    // A stamp runs ahead of shard time by up to the clock error, and a mark is rounded down.
    long earliestAckClock = version + ackDelayNanos - 2 * config.clockErrorNanos();
    int estimatedLevel = ReadMark.getEstimatedLevel(previousMark);
    long history =
        WriteHistory.appendWrite(
            previousVersion, previousHistory, version, Math.max(0, clock - version));
    if (estimatedLevel != 0
        && ReadMark.getAgeNanos(previousMark, earliestAckClock) <= 0
        && !isWrittenSinceMark(previousVersion, previousHistory, previousMark)) {
      staleReadFound = true;
      creditOverdrawn |= audit.chargeStaleRead(estimatedLevel);
      newCounts[ReadEvidence.getAuditIndex(WriteHistory.getPreviousClass(history))]++;
    }
    return history;
  }

  /** A stale read is charged for the first write that it missed, not for every one. */
  private static boolean isWrittenSinceMark(long version, long history, int mark) {
    long arrivalClock = WriteHistory.getArrivalClock(version, history);
    return arrivalClock != 0 && ReadMark.getAgeNanos(mark, arrivalClock) > 0;
  }

  /**
   * Returns the current model, rebuilt if it is due.
   *
   * @param clock the current shard time
   * @param gapNanos the current gap, negative while the watermark is ahead
   * @param ackDelayNanos the shortest recent delay from stamp to acknowledgement at any peer
   */
  public RiskModel refreshModel(long nowNanos, long clock, long gapNanos, long ackDelayNanos) {
    this.clock = clock;
    this.ackDelayNanos = ackDelayNanos;
    if (nowNanos - lastRebuildNanos < REBUILD_INTERVAL_NANOS && !creditOverdrawn) {
      return model;
    }
    double elapsedSeconds = (double) Math.max(1, nowNanos - lastRebuildNanos) / Times.SECOND;
    lastRebuildNanos = nowNanos;
    usualGap.addSample(Math.clamp(gapNanos, 0, GapBuckets.MAX_NANOS));

    long newReadCount = 0;
    long newReplayCount = 0;
    for (ReadEvidence evidence : readerEvidence) {
      newReadCount += evidence.takeReadCount();
      newReplayCount += evidence.getNewReplayCount();
      evidence.collectLevelsInto(newLevelCounts);
    }
    // Deferred credit would escape the limit on credit.
    audit.earnCredit(newLevelCounts);
    Arrays.fill(newLevelCounts, 0);
    if (creditOverdrawn || (newReadCount > 0 && isCalibrationDue(newReplayCount, nowNanos))) {
      recalibrateRisk(newReplayCount, nowNanos);
    }
    double weight = 1 - Math.exp(-elapsedSeconds / RATE_MEMORY_SECONDS);
    double recentWritesPerSecond = newWriteCount / elapsedSeconds;
    newWriteCount = 0;
    readsPerSecond += weight * (newReadCount / elapsedSeconds - readsPerSecond);
    writesPerSecond += weight * (recentWritesPerSecond - writesPerSecond);
    model =
        new RiskModel(
            riskTable,
            readsPerSecond,
            Math.max(writesPerSecond, recentWritesPerSecond),
            computeMaxGap(nowNanos),
            audit.getSuspendedLevelMask());
    return model;
  }

  /** Evidence of a rising risk does not wait: a stale read, or twice the recent rate of replays. */
  private boolean isCalibrationDue(long replayCount, long nowNanos) {
    long elapsedNanos = nowNanos - lastEvidenceNanos;
    return elapsedNanos >= STEADY_CALIBRATION_NANOS
        || staleReadFound
        || replayCount > INSIGNIFICANT_REPLAY_COUNT + 2 * replaysPerNano * elapsedNanos;
  }

  private void recalibrateRisk(long replayCount, long nowNanos) {
    staleReadFound = false;
    // A rise counts as usual only gradually, so that each model follows it meanwhile.
    double elapsedNanos = (double) Math.max(1, nowNanos - lastEvidenceNanos);
    replaysPerNano +=
        Math.min(1, elapsedNanos / Times.SECOND) * (replayCount / elapsedNanos - replaysPerNano);
    readerEvidence.forEach(evidence -> evidence.collectInto(newCounts));
    calibration.addEvidence(newCounts, elapsedNanos / Times.SECOND);
    lastEvidenceNanos = nowNanos;

    Arrays.fill(newCounts, 0);
    if (creditOverdrawn) {
      creditOverdrawn = false;
      calibration.discardOldEvidence();
    }
    riskTable = calibration.computeRiskTable();
  }

  /** Returns 0 after a second without reads, until new evidence has aged the calibration. */
  private long computeMaxGap(long nowNanos) {
    return nowNanos - lastEvidenceNanos > Times.SECOND
        ? 0
        : Math.min(
            config.maxEstimateGapNanos(),
            usualGap.getQuantile() * 3 / 2 + RiskModel.GAP_MARGIN_NANOS);
  }
}
