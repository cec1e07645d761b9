package dev.currant.history;

import org.jspecify.annotations.Nullable;

/**
 * The worst sliding window over one selection of dynamic reads, in the order of sending.
 *
 * @param regionIndex the clients' region, or null for all
 * @param confidence the requested p, or null for all
 * @param isSingleReplicaOnly whether answers by quorum are left out
 * @param isSaleKeysOnly whether other keys are left out. Such a series is reported, not enforced.
 * @param worstStaleCount the most stale reads in any window
 * @param worstBudgetShare the highest ratio of a window's stale reads to its budget, which is the
 *     sum of 1-p over its reads. Above 1 the promise is broken.
 */
public record StaleSeries(
    @Nullable Integer regionIndex,
    @Nullable Double confidence,
    boolean isSingleReplicaOnly,
    boolean isSaleKeysOnly,
    long readCount,
    long staleCount,
    int worstStaleCount,
    double worstBudgetShare) {}
