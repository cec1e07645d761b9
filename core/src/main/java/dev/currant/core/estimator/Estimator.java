package dev.currant.core.estimator;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.RowStore;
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

  private final ReplicaConfig config;
  private final List<ReadEvidence> readerEvidence = new CopyOnWriteArrayList<>();
  private final Calibration calibration = new Calibration();
  private final ErrorBudget errorBudget;
  private final GapLimit gapLimit;
  private final long[] newCounts = new long[ReadEvidence.SIZE];
  private RiskModel model = RiskModel.EMPTY;
  private long clock;
  private long lastRebuildNanos = Times.DISTANT_PAST;
  private long lastEvidenceNanos = Times.DISTANT_PAST;
  private long newWriteCount;
  private double readsPerSecond;
  private double writesPerSecond;
  private long calibratedStaleCount;
  private double replaysPerNano;
  private float[] riskTable = model.getRiskTable();

  public Estimator(ReplicaConfig config) {
    this.config = config;
    this.errorBudget = new ErrorBudget(config);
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
  public long updateHistory(
      long previousVersion, long previousHistory, int previousMark, long version) {
    newWriteCount++;
    boolean coordinatedHere = Versions.getCoordinatorIndex(version) == config.replicaIndex();
    return WriteHistory.appendWrite(
        previousVersion,
        previousHistory,
        version,
        coordinatedHere ? -1 : Math.max(0, clock - version));
  }

  /**
   * Returns the current model, rebuilt if it is due.
   *
   * @param clock the current shard time
   * @param roundTripNanos to the nearest N-W live peers, or the distant future without them
   */
  public RiskModel refreshModel(long nowNanos, long clock, long roundTripNanos) {
    this.clock = clock;
    if (nowNanos - lastRebuildNanos < REBUILD_INTERVAL_NANOS) {
      return model;
    }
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
            readsPerSecond,
            Math.max(writesPerSecond, recentWritesPerSecond),
            computeMaxGap(nowNanos));
    return model;
  }

  /** Evidence of a rising risk does not wait: a stale read, or twice the recent rate of replays. */
  private boolean isCalibrationDue(long replayCount, long nowNanos) {
    long elapsedNanos = nowNanos - lastEvidenceNanos;
    return elapsedNanos >= STEADY_CALIBRATION_NANOS
        || errorBudget.getTotalStaleCount() > calibratedStaleCount
        || replayCount > INSIGNIFICANT_REPLAY_COUNT + 2 * replaysPerNano * elapsedNanos;
  }

  private void recalibrateRisk(long replayCount, long nowNanos) {
    calibratedStaleCount = errorBudget.getTotalStaleCount();
    // A rise counts as usual only gradually, so that each model follows it meanwhile.
    double elapsedNanos = (double) Math.max(1, nowNanos - lastEvidenceNanos);
    replaysPerNano +=
        Math.min(1, elapsedNanos / Times.SECOND) * (replayCount / elapsedNanos - replaysPerNano);
    readerEvidence.forEach(evidence -> evidence.collectInto(newCounts));
    calibration.addEvidence(newCounts, elapsedNanos / Times.SECOND);
    lastEvidenceNanos = nowNanos;

    Arrays.fill(newCounts, 0);
    riskTable = calibration.computeRiskTable();
  }

  /** Returns 0 after a second without reads, until new evidence has aged the calibration. */
  private long computeMaxGap(long nowNanos) {
    return nowNanos - lastEvidenceNanos > Times.SECOND ? 0 : gapLimit.getMaxGapNanos();
  }
}
