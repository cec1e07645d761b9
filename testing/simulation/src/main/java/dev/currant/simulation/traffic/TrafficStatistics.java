package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.history.HistoryReport;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Counts the calls that were sent after the warm-up. A failed call counts as infinitely slow. */
final class TrafficStatistics {
  private static final long READ_LIMIT_NANOS = 10 * MILLISECOND;
  private static final int WINDOW_SECONDS = 10;

  /** The share of the samples that had some property. */
  private static final class Share {
    private long sampleCount;
    private long matchCount;

    void addSample(boolean matches) {
      sampleCount++;
      matchCount += matches ? 1 : 0;
    }

    double getPercent() {
      return 100.0 * (double) matchCount / (double) Math.max(1, sampleCount);
    }
  }

  private final TrafficPlan plan;
  private final IdealGate idealGate;
  private final Share[] slowReads = createWindows();
  private final Share[] slowSaleReads = createWindows();
  private final Share failedCalls = new Share();
  private final Share estimatedFarReads = new Share();
  private final Share estimatedIdealReads = new Share();
  private final Share staleFromSave = new Share();
  private final LongArrayList nearWriteNanos = new LongArrayList();
  private final LongArrayList farWriteNanos = new LongArrayList();
  private final List<LongArrayList> saleReadNanos =
      Stream.generate(LongArrayList::new).limit(slowSaleReads.length).toList();
  private long latestEstimateInCutNanos;

  TrafficStatistics(TrafficPlan plan, IdealGate idealGate) {
    this.plan = plan;
    this.idealGate = idealGate;
  }

  /** Returns one share per region and latency window. */
  private static Share[] createWindows() {
    return Stream.generate(Share::new)
        .limit(3 * TrafficPlan.MEASURED_SECONDS / WINDOW_SECONDS)
        .toArray(Share[]::new);
  }

  void addCall(TrafficCall call) {
    double sentSeconds = plan.convertToSeconds(call.sentNanos);
    if (sentSeconds < 0 || sentSeconds >= TrafficPlan.MEASURED_SECONDS) {
      return;
    }
    boolean failed = call.errorCode != null;
    failedCalls.addSample(failed);
    long latencyNanos = failed ? Long.MAX_VALUE : call.receivedNanos - call.sentNanos;
    if (call.isWrite()) {
      if (call.flow.equals(plan.standardWrites) && call.nodeIndex == call.regionIndex) {
        (call.nodeIndex == TrafficPlan.FAR_REGION ? farWriteNanos : nearWriteNanos)
            .add(latencyNanos);
      }
      return;
    }
    int windowIndex = 3 * ((int) sentSeconds / WINDOW_SECONDS) + call.regionIndex;
    boolean slow = latencyNanos > READ_LIMIT_NANOS;
    slowReads[windowIndex].addSample(slow);
    if (plan.saleKeys.get(call.keyIndex)) {
      slowSaleReads[windowIndex].addSample(slow);
      saleReadNanos.get(windowIndex).add(latencyNanos);
    }
    if (!failed) {
      addAnswer(call, slow);
    }
  }

  private void addAnswer(TrafficCall read, boolean slow) {
    staleFromSave.addSample(read.version < read.committedVersion);
    if (read.regionIndex == TrafficPlan.FAR_REGION && read.path == ReadPath.ESTIMATE) {
      for (Fault fault : plan.scenario.faults) {
        long elapsedNanos = read.sentNanos - fault.startNanos();
        if (fault.kind() == FaultKind.ONE_WAY_CUT && elapsedNanos < fault.durationNanos()) {
          latestEstimateInCutNanos = Math.max(latestEstimateInCutNanos, elapsedNanos);
        }
      }
    }
    if (read.regionIndex == TrafficPlan.FAR_REGION) {
      boolean estimated = read.path == ReadPath.ESTIMATE && !slow;
      estimatedFarReads.addSample(estimated);
      if (read.flow.equals(plan.standardReads)
          && idealGate.wouldEstimate(read.keyIndex, read.confidence)) {
        estimatedIdealReads.addSample(estimated);
      }
    }
  }

  TrafficResult buildResult(TrafficSettings settings, HistoryReport report) {

    return new TrafficResult(
        settings,
        report,
        findWorstPercent(slowReads),
        findWorstPercent(slowSaleReads),
        saleReadNanos.stream()
            .filter(window -> !window.isEmpty())
            .mapToDouble(window -> computeQuantileMillis(window, 0.99))
            .max()
            .orElse(0),
        failedCalls.getPercent(),
        estimatedFarReads.getPercent(),
        estimatedIdealReads.getPercent(),
        staleFromSave.getPercent(),
        computeQuantileMillis(nearWriteNanos, 0.5),
        computeQuantileMillis(nearWriteNanos, 0.99),
        computeQuantileMillis(farWriteNanos, 0.5),
        (double) latestEstimateInCutNanos / MILLISECOND);
  }

  private static double computeQuantileMillis(LongArrayList latencyNanos, double quantile) {
    if (latencyNanos.isEmpty()) {
      return Double.NaN;
    }
    latencyNanos.unstableSort(null);
    long nanos = latencyNanos.getLong((int) (quantile * latencyNanos.size()));
    return nanos == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) nanos / MILLISECOND;
  }

  private static double findWorstPercent(Share[] windows) {
    return Arrays.stream(windows).mapToDouble(Share::getPercent).max().orElseThrow();
  }
}
