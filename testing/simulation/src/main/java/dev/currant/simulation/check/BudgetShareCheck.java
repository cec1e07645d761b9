package dev.currant.simulation.check;

import dev.currant.history.StaleSeries;
import dev.currant.simulation.scenario.Scenario;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks that the simulated shard uses at most its share of a window's stale budget. A fault of a
 * region's links hits every shard at once, so the stale reads of all shards can fall into one
 * window, however few reads each of them has answered.
 */
public final class BudgetShareCheck {
  /** Absorbs the rounding of a count that is exactly at the limit. */
  private static final double MAX_USED_SHARE = 1 + 1e-9;

  private final int shardCount;
  private final Optional<StaleSeries> worstSeries;

  /** Reads at p = 0 and p = 1 have no budget to share. */
  public BudgetShareCheck(Scenario scenario, List<StaleSeries> allSeries) {
    shardCount = scenario.shardCount;
    worstSeries =
        allSeries.stream()
            .filter(
                series ->
                    series.confidence() != null
                        && series.confidence() > 0
                        && series.confidence() < 1)
            .max(Comparator.comparingDouble(StaleSeries::worstBudgetShare));
  }

  /** Returns the ratio of the worst window's stale reads to the shard's share of its budget. */
  public double getUsedShare() {
    return shardCount * worstSeries.map(StaleSeries::worstBudgetShare).orElse(0.0);
  }

  public void checkUsedShare() {
    if (getUsedShare() > MAX_USED_SHARE) {
      throw new Violation(
          "BUDGET_SHARE",
          "a window exceeds 1/%d of its stale budget: %s"
              .formatted(shardCount, worstSeries.orElseThrow()));
    }
  }
}
