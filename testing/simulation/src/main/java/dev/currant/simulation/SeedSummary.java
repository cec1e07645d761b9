package dev.currant.simulation;

import dev.currant.protocol.ReadPath;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.scenario.FaultKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The totals of many runs. Not thread-safe. */
public final class SeedSummary {
  private final Map<ReadPath, Long> readCounts = new EnumMap<>(ReadPath.class);
  private final Map<FaultKind, Long> faultCounts = new EnumMap<>(FaultKind.class);
  private final Map<String, Long> seedCountsByQuorum = new TreeMap<>();
  private long seedCount;
  private long failedSeedCount;
  private long timingSeedCount;
  private long readReplicaSeedCount;
  private long moveSeedCount;
  private long wholeWindowSeedCount;
  private long simulatedNanos;
  private long writeCount;
  private long serverRequestCount;
  private long eligibleRequestCount;
  private long eligibleFailureCount;
  private double worstBudgetShare;

  void addResult(SeedResult seedResult) {
    SimulationResult result = seedResult.replicaRun();
    serverRequestCount += seedResult.serverRun().requestCount();
    seedCount++;
    failedSeedCount += seedResult.violations().isEmpty() ? 0 : 1;
    timingSeedCount += result.scenario().isWithinTimingAssumption() ? 1 : 0;
    readReplicaSeedCount +=
        result.scenario().getNodeCount() > result.scenario().replicaCount ? 1 : 0;
    wholeWindowSeedCount += result.fillsWindowWithAllPaths() ? 1 : 0;
    moveSeedCount += result.scenario().moves.isEmpty() ? 0 : 1;
    simulatedNanos += result.simulatedNanos() + seedResult.serverRun().simulatedNanos();
    writeCount += result.acknowledgedWriteCount();
    eligibleRequestCount += result.eligibleRequestCount();
    eligibleFailureCount += result.eligibleFailureCount();
    worstBudgetShare = Math.max(worstBudgetShare, result.worstBudgetShare());
    result.dynamicReadCounts().forEach((path, count) -> readCounts.merge(path, count, Long::sum));
    result.scenario().faults.forEach(fault -> faultCounts.merge(fault.kind(), 1L, Long::sum));
    result
        .scenario()
        .moveFaults
        .forEach(each -> faultCounts.merge(each.fault().kind(), 1L, Long::sum));
    String quorum = result.scenario().writeQuorum + "-of-" + result.scenario().replicaCount;
    seedCountsByQuorum.merge(quorum, 1L, Long::sum);
  }

  public long getSeedCount() {
    return seedCount;
  }

  public long getFailedSeedCount() {
    return failedSeedCount;
  }

  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(formatLine("seeds", seedCount));
    lines.add(formatLine("  failed", failedSeedCount));
    lines.add(formatLine("  within the timing assumption", timingSeedCount));
    lines.add(formatLine("  with a whole window and all three paths", wholeWindowSeedCount));
    lines.add(formatLine("  with read replicas", readReplicaSeedCount));
    lines.add(formatLine("  with slot moves", moveSeedCount));
    seedCountsByQuorum.forEach((quorum, count) -> lines.add(formatLine("  " + quorum, count)));
    lines.add(formatLine("simulated seconds", simulatedNanos / Durations.SECOND));
    lines.add(formatLine("requests through servers", serverRequestCount));
    lines.add(formatLine("acknowledged writes", writeCount));
    readCounts.forEach(
        (path, count) -> lines.add(formatLine("reads by " + path.getWireName(), count)));
    lines.add(
        formatLine(
            "worst window, percent of its stale budget", (long) Math.ceil(100 * worstBudgetShare)));
    lines.add(formatLine("requests to a healthy quorum", eligibleRequestCount));
    lines.add(formatLine("  failed", eligibleFailureCount));
    lines.add(
        formatLine("faults drawn", faultCounts.values().stream().mapToLong(Long::longValue).sum()));
    faultCounts.forEach(
        (kind, count) -> lines.add(formatLine("  " + kind.name().toLowerCase(Locale.ROOT), count)));
    return lines;
  }

  private static String formatLine(String label, long count) {
    return String.format(Locale.ROOT, "%-44s%,15d", label, count);
  }
}
