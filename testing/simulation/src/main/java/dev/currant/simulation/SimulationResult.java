package dev.currant.simulation;

import dev.currant.history.HistoryChecker;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The outcome of one run.
 *
 * @param violations empty if every check passed; each starts with the name of its check
 * @param dynamicReadCounts successful reads through the gate, by path
 * @param worstBudgetShare the highest share that the shard used of its part of a window's stale
 *     budget
 * @param eligibleRequestCount requests to a healthy quorum, of which {@code eligibleFailureCount}
 *     failed
 */
public record SimulationResult(
    Scenario scenario,
    List<String> violations,
    long traceHash,
    long simulatedNanos,
    Map<ReadPath, Long> dynamicReadCounts,
    long acknowledgedWriteCount,
    double worstBudgetShare,
    long eligibleRequestCount,
    long eligibleFailureCount) {

  public long getDynamicReadCount(ReadPath path) {
    return dynamicReadCounts.getOrDefault(path, 0L);
  }

  /**
   * Returns whether the stale bound was checked on a whole window, in a run with every gated path.
   */
  public boolean fillsWindowWithAllPaths() {
    long readCount = dynamicReadCounts.values().stream().mapToLong(Long::longValue).sum();
    return scenario.isWithinTimingAssumption()
        && readCount >= HistoryChecker.WINDOW_SIZE
        && Stream.of(ReadPath.WATERMARK, ReadPath.ESTIMATE, ReadPath.QUORUM)
            .allMatch(path -> getDynamicReadCount(path) > 0);
  }
}
