package dev.currant.simulation.traffic;

import dev.currant.core.api.AckHold;
import dev.currant.history.HistoryReport;
import dev.currant.history.Promise;
import dev.currant.history.Verdict;
import java.util.List;
import java.util.Locale;

/**
 * The outcome of one traffic scenario. {@code report} covers the warm-up too.
 *
 * @param slowReadPercent reads over 10 ms in the worst region and 10-second window
 * @param slowSaleReadPercent the same for the sale keys alone
 * @param saleP99Millis of the sale keys' reads in the worst region and window
 * @param sharedP99Millis the same for all reads, if each region's reads share one connection
 * @param estimatedPercent the far region's reads that were estimated within 10 ms
 * @param idealPercent the same, among the reads that {@link IdealGate} would estimate
 * @param staleFromSavePercent stale reads if a write counts from its Wth vote
 * @param writeP50Millis of the standard mix's writes from the near regions
 * @param farWriteP50Millis the same from the far region
 * @param latestEstimateInCutMillis the longest time from the start of a cut to a read that is sent
 *     during it and estimated in the far region
 */
public record TrafficResult(
    TrafficSettings settings,
    HistoryReport report,
    double slowReadPercent,
    double slowSaleReadPercent,
    double saleP99Millis,
    double sharedP99Millis,
    double failedPercent,
    double estimatedPercent,
    double idealPercent,
    double staleFromSavePercent,
    double writeP50Millis,
    double writeP99Millis,
    double farWriteP50Millis,
    double latestEstimateInCutMillis) {

  public static final String HEADER =
      "scenario             hold     geometry loss catalog  seed window%  slow%  sale% sale99"
          + " shared99  fail% estim% ideal%  wth% write50 write99   far50  cut_ms verdict";

  /** The default policy may use this share of a window's stale budget. */
  private static final double DEFAULT_POLICY_BUDGET_SHARE = 0.5;

  /** Returns the promises that the run broke. */
  public List<Promise> findBrokenPromises() {
    return report.verdicts().stream()
        .filter(
            verdict ->
                verdict.promise() == Promise.STALE_BOUND ? !isStaleBoundKept() : !verdict.isKept())
        .map(Verdict::promise)
        .toList();
  }

  private boolean isStaleBoundKept() {
    return report.findWorstBudgetShare()
        <= (settings.ackHold() == AckHold.ALWAYS ? DEFAULT_POLICY_BUDGET_SHARE : 1);
  }

  /** Returns one line under {@link #HEADER}. */
  public String formatRow() {
    List<Promise> brokenPromises = findBrokenPromises();
    return String.format(
                Locale.ROOT,
                "%-20s %-8s %-8s %4.1f %-7s %5d %7.0f %6.2f %6.2f %6.1f %8.1f %6.2f %6.2f %6.1f %5.2f %7.1f %7.1f %7.1f %7.0f ",
                settings.scenario(),
                settings.ackHold(),
                settings.geometry(),
                settings.lossPercent(),
                settings.catalogSize(),
                settings.seed(),
                100 * report.findWorstBudgetShare(),
                slowReadPercent,
                slowSaleReadPercent,
                saleP99Millis,
                sharedP99Millis,
                failedPercent,
                estimatedPercent,
                idealPercent,
                staleFromSavePercent,
                writeP50Millis,
                writeP99Millis,
                farWriteP50Millis,
                latestEstimateInCutMillis)
            .toLowerCase(Locale.ROOT)
        + (brokenPromises.isEmpty() ? "kept" : "BROKEN " + brokenPromises);
  }
}
