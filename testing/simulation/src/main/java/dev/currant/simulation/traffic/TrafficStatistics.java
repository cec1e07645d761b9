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
  private final List<LongArrayList> saleReadNanos = createLatencyWindows();
  private final List<LongArrayList> sharedReadNanos = createLatencyWindows();

  /** By region: when all reads that {@link #addCallInSendOrder} has seen had their replies. */
  private final long[] lastReplyNanos = new long[3];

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

  private List<LongArrayList> createLatencyWindows() {
    return Stream.generate(LongArrayList::new).limit(slowReads.length).toList();
  }

  private boolean isMeasured(TrafficCall call) {
    double sentSeconds = plan.convertToSeconds(call.sentNanos);
    return sentSeconds >= 0
        && sentSeconds < TrafficPlan.MEASURED_SECONDS
        && (plan.measuredRegionMask & (1 << call.regionIndex)) != 0;
  }

  private int findWindowIndex(TrafficCall call) {
    return 3 * ((int) plan.convertToSeconds(call.sentNanos) / WINDOW_SECONDS) + call.regionIndex;
  }

  /** Measures a read as if its region shared one connection, whose replies keep their order. */
  void addCallInSendOrder(TrafficCall call) {
    if (!call.isWrite() && isMeasured(call)) {
      long replyNanos = Math.max(lastReplyNanos[call.regionIndex], call.receivedNanos);
      lastReplyNanos[call.regionIndex] = replyNanos;
      sharedReadNanos
          .get(findWindowIndex(call))
          .add(call.hasSucceeded() ? replyNanos - call.sentNanos : Long.MAX_VALUE);
    }
  }

  void addCall(TrafficCall call) {
    if (!isMeasured(call)) {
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
    int windowIndex = findWindowIndex(call);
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
        findWorstP99Millis(saleReadNanos),
        findWorstP99Millis(sharedReadNanos),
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

  private static double findWorstP99Millis(List<LongArrayList> windows) {
    return windows.stream()
        .filter(window -> !window.isEmpty())
        .mapToDouble(window -> computeQuantileMillis(window, 0.99))
        .max()
        .orElse(0);
  }

  private static double findWorstPercent(Share[] windows) {
    return Arrays.stream(windows).mapToDouble(Share::getPercent).max().orElseThrow();
  }
}
