package dev.currant.core.estimator;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Learns from arriving writes and from the readers' evidence, and builds the {@link RiskModel}.
 * Owned by the replica thread, except {@link #createEvidence}.
 */
public final class Estimator implements RowStore.HistoryUpdater {
  /**
   * How quickly the model follows the traffic.
   *
   * @param calibrationNanos the interval between risk tables in steady traffic; one costs a hundred
   *     times the rest of a model
   * @param samplesPerSecond maintains {@link #SUFFICIENT_READ_COUNT} over {@code memorySeconds}
   */
  private record Schedule(
      long rebuildNanos, long calibrationNanos, double memorySeconds, int samplesPerSecond) {}

  /** Without the hold, far more reads have a gap, so a late model would soon spend the budget. */
  private static final Schedule STATISTICAL_SCHEDULE =
      new Schedule(20 * MILLISECOND, 200 * MILLISECOND, 30, 400);

  /** The budget keeps the stale bound however late the model reacts. */
  private static final Schedule STRICT_SCHEDULE =
      new Schedule(250 * MILLISECOND, 2_000 * MILLISECOND, 300, 130);

  /** With this many reads in the calibration, sampling slows to the rate that maintains them. */
  private static final int SUFFICIENT_READ_COUNT = 20_000;

  private static final int INITIAL_SAMPLES_PER_SECOND = 2_000;
  private static final long MAX_INITIAL_CALIBRATION_NANOS = 500 * MILLISECOND;

  /** Up to this count, the lower confidence bound of the replays is not positive. */
  private static final int INSIGNIFICANT_REPLAY_COUNT = 4;

  private static final double RATE_MEMORY_SECONDS = 1;

  private final int replicaIndex;
  private final List<ReadEvidence> readerEvidence = new CopyOnWriteArrayList<>();
  private final Calibration calibration;
  private final Schedule schedule;
  private final ErrorBudget errorBudget;
  private final GapLimit gapLimit;
  private final long[] newCounts = new long[ReadEvidence.SIZE];
  private RiskModel model = RiskModel.EMPTY;
  private long clock;
  private long lastRebuildNanos = Times.DISTANT_PAST;
  private long lastEvidenceNanos = Times.DISTANT_PAST;
  private long nextRebuildNanos = Times.DISTANT_PAST;
  private int samplesPerSecond = INITIAL_SAMPLES_PER_SECOND;
  private long newWriteCount;
  private double readsPerSecond;
  private double writesPerSecond;
  private long calibratedStaleCount;
  private double replaysPerNano;
  private float[] riskTable = model.getRiskTable();

  public Estimator(ReplicaConfig config, int shardIndex) {
    this.replicaIndex = config.replicaIndex();
    this.errorBudget = new ErrorBudget(config, shardIndex);
    this.schedule = config.ackHold() == AckHold.ALWAYS ? STRICT_SCHEDULE : STATISTICAL_SCHEDULE;
    this.calibration = new Calibration(schedule.memorySeconds());
    this.gapLimit = new GapLimit(config);
  }

  /** Registers a reader thread, whose dynamic reads {@code readCounter} counts. Thread-safe. */
  public ReadEvidence createEvidence(LongSupplier readCounter) {
    ReadEvidence evidence = new ReadEvidence(readCounter);
    readerEvidence.add(evidence);
    return evidence;
  }

  public ErrorBudget getErrorBudget() {
    return errorBudget;
  }

  /** Returns the rate of reads above confidence 0, averaged over about a second. */
  public double getReadsPerSecond() {
    return readsPerSecond;
  }

  @Override
  public long updateHistory(long previousVersion, long previousHistory, long version) {
    newWriteCount++;
    // All ones for a write coordinated here, which makes its lag negative without a branch.
    long localMask = ((Versions.getCoordinatorIndex(version) ^ replicaIndex) - 1L) >> 63;
    long lagNanos = Math.max(0, clock - Versions.getStamp(version)) | localMask;
    return WriteHistory.appendWrite(
        Versions.getStamp(previousVersion), previousHistory, Versions.getStamp(version), lagNanos);
  }

  /**
   * Returns the current model, rebuilt if it is due.
   *
   * @param clock the current shard time
   * @param roundTripSource maps the time to the round trip to the nearest N-W live peers, or the
   *     distant future without them
   */
  public RiskModel refreshModel(long nowNanos, long clock, LongUnaryOperator roundTripSource) {
    this.clock = clock;
    if (nowNanos >= nextRebuildNanos) {
      rebuildModel(nowNanos, roundTripSource.applyAsLong(nowNanos));
    }
    return model;
  }

  private void rebuildModel(long nowNanos, long roundTripNanos) {
    nextRebuildNanos = nowNanos + schedule.rebuildNanos();
    double elapsedSeconds = (double) Math.max(1, nowNanos - lastRebuildNanos) / Times.SECOND;
    lastRebuildNanos = nowNanos;
    gapLimit.recordRoundTrip(roundTripNanos, nowNanos);
    errorBudget.expireStaleReads();

    long newReadCount = 0;
    long newReplayCount = 0;
    for (ReadEvidence evidence : readerEvidence) {
      newReadCount += evidence.takeReadCount();
      newReplayCount += evidence.getNewReplayCount();
    }
    if (newReadCount > 0 && isCalibrationDue(newReplayCount, nowNanos)) {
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
            samplesPerSecond,
            readsPerSecond,
            Math.max(writesPerSecond, recentWritesPerSecond),
            computeMaxGap(nowNanos));
  }

  /** Evidence of a rising risk does not wait: a stale read, or twice the recent rate of replays. */
  private boolean isCalibrationDue(long replayCount, long nowNanos) {
    long elapsedNanos = nowNanos - lastEvidenceNanos;
    return elapsedNanos >= schedule.calibrationNanos()
        || (samplesPerSecond == INITIAL_SAMPLES_PER_SECOND
            && elapsedNanos >= MAX_INITIAL_CALIBRATION_NANOS)
        || errorBudget.getTotalStaleCount() > calibratedStaleCount
        || replayCount > INSIGNIFICANT_REPLAY_COUNT + 2 * replaysPerNano * elapsedNanos;
  }

  private void recalibrateRisk(long replayCount, long nowNanos) {
    // A rise counts as usual only gradually, so that each model follows it meanwhile.
    double elapsedNanos = (double) Math.max(1, nowNanos - lastEvidenceNanos);
    replaysPerNano +=
        Math.min(1, elapsedNanos / Times.SECOND) * (replayCount / elapsedNanos - replaysPerNano);
    readerEvidence.forEach(evidence -> evidence.collectInto(newCounts));
    calibration.addEvidence(newCounts, elapsedNanos / Times.SECOND);
    lastEvidenceNanos = nowNanos;

    Arrays.fill(newCounts, 0);
    long staleCount = errorBudget.getTotalStaleCount();
    if (staleCount > calibratedStaleCount && errorBudget.isExhausted()) {
      calibration.discardOldEvidence();
    }
    calibratedStaleCount = staleCount;
    riskTable = calibration.computeRiskTable();
    samplesPerSecond =
        calibration.countReads() < SUFFICIENT_READ_COUNT
            ? INITIAL_SAMPLES_PER_SECOND
            : schedule.samplesPerSecond();
  }

  /** Returns 0 after a period without reads, until new evidence has aged the calibration. */
  private long computeMaxGap(long nowNanos) {
    return nowNanos - lastEvidenceNanos > Math.max(Times.SECOND, 2 * schedule.calibrationNanos())
        ? 0
        : gapLimit.getMaxGapNanos();
  }
}
