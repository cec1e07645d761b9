package dev.currant.history;

import org.jspecify.annotations.Nullable;

/** The dynamic reads of one {@link StaleSeries}, which describes the fields. */
record ReadSelection(
    @Nullable Integer regionIndex,
    @Nullable Double confidence,
    boolean isSingleReplicaOnly,
    boolean isSaleKeysOnly) {

  StaleSeries buildSeries(
      long readCount, long staleCount, int worstStaleCount, double worstBudgetShare) {
    return new StaleSeries(
        regionIndex,
        confidence,
        isSingleReplicaOnly,
        isSaleKeysOnly,
        readCount,
        staleCount,
        worstStaleCount,
        worstBudgetShare);
  }
}
