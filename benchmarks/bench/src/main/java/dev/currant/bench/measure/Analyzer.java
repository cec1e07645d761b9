package dev.currant.bench.measure;

import dev.currant.bench.stages.StageSampler;
import dev.currant.history.HistoryChecker;
import dev.currant.history.HistoryReport;
import dev.currant.history.StaleInterval;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Drains the recorders into the history checker and the request statistics. The thread that calls
 * {@link #analyzeUntilDrained} owns both until that call returns.
 */
public final class Analyzer {
  private static final long INTERVAL_MILLIS = 50;

  /** Bounds the recorders' buffers, at about 56 bytes an operation, to a quarter of the heap. */
  private final long maxBacklogCount =
      Math.min(Runtime.getRuntime().maxMemory() / 4 / 56, 100_000_000);

  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
  private final List<Recorder.Batch> spareBatches = new CopyOnWriteArrayList<>();
  private final ErrorCounter errors = new ErrorCounter();
  private final StageSampler stages;
  private final HistoryChecker checker;
  private final @Nullable RemoteHistory remoteHistory;
  private volatile @Nullable RequestStatistics statistics;
  private volatile boolean isDraining;

  public Analyzer(
      HistoryChecker checker, @Nullable RemoteHistory remoteHistory, StageSampler stages) {
    this.stages = stages;
    this.checker = checker;
    this.remoteHistory = remoteHistory;
  }

  /** Creates the recorder of one client. Call it before {@link #analyzeUntilDrained}. */
  public Recorder createRecorder() {
    spareBatches.add(new Recorder.Batch());
    recorders.add(new Recorder());
    return recorders.getLast();
  }

  public StageSampler getStages() {
    return stages;
  }

  public ErrorCounter getErrors() {
    return errors;
  }

  /** Sets where latency samples go. Call it before the first measured request. */
  public void setStatistics(RequestStatistics value) {
    statistics = value;
  }

  /** Makes {@link #analyzeUntilDrained} return once no request is in flight. */
  public void requestDrain() {
    isDraining = true;
  }

  public void analyzeUntilDrained() throws IOException, InterruptedException {
    boolean isLastPass = false;
    while (!isLastPass) {
      Thread.sleep(INTERVAL_MILLIS);
      isLastPass = isDraining;
      long horizonNanos = Long.MAX_VALUE;
      long backlogCount = 0;
      for (int index = 0; index < recorders.size(); index++) {
        Recorder.Batch batch = recorders.get(index).swapBatch(spareBatches.get(index));
        horizonNanos = Math.min(horizonNanos, batch.horizonNanos);
        isLastPass &= batch.inFlightCount == 0;
        backlogCount += batch.operations.getOperationCount();
        consumeBatch(batch);
        spareBatches.set(index, batch);
      }
      if (backlogCount > maxBacklogCount) {
        throw new IllegalStateException(
            "the history checker is %d operations behind; lower the request rates"
                .formatted(backlogCount));
      }
      RequestStatistics currentStatistics = statistics;
      if (remoteHistory != null) {
        // The intervals keep their histograms, for the merge with the other processes'.
        horizonNanos = Math.min(horizonNanos, remoteHistory.exchangeWrites(horizonNanos, checker));
      } else if (currentStatistics != null) {
        currentStatistics.getIntervals().closeIntervalsBefore(horizonNanos);
      }
      checker.checkUntil(horizonNanos);
    }
  }

  /** Returns the verdicts, after {@link #analyzeUntilDrained} has returned. */
  public HistoryReport finishCheck() {
    return checker.finishCheck(0);
  }

  /** Returns the stale bound's worst windows over time, after {@link #finishCheck}. */
  public List<StaleInterval> buildStaleIntervals() {
    return checker.buildStaleIntervals();
  }

  private void consumeBatch(Recorder.Batch batch) {
    checker.addOperations(batch.operations);
    if (remoteHistory != null) {
      remoteHistory.addLocalOperations(batch.operations);
    }
    if (!batch.samples.isEmpty()) {
      Objects.requireNonNull(statistics).addSamples(batch.samples);
    }
    batch.operations.clearOperations();
    batch.samples.clear();
  }
}
