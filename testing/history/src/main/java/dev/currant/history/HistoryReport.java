package dev.currant.history;

import java.util.List;

/**
 * The result of checking a history.
 *
 * @param verdicts one for each {@link Promise}, in its order
 * @param unverifiedKeyCount keys without a final read after their last acknowledged write
 */
public record HistoryReport(
    List<Verdict> verdicts,
    List<StaleSeries> staleSeries,
    List<CalibrationBucket> calibration,
    long unverifiedKeyCount) {

  public List<Verdict> findBrokenVerdicts() {
    return verdicts.stream().filter(verdict -> !verdict.isKept()).toList();
  }

  /** Returns the highest share of its stale budget that any enforced window used. */
  public double findWorstBudgetShare() {
    return staleSeries.stream()
        .filter(series -> !series.isSaleKeysOnly())
        .mapToDouble(StaleSeries::worstBudgetShare)
        .max()
        .orElse(0);
  }
}
