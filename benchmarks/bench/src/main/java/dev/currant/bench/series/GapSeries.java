package dev.currant.bench.series;

import java.util.List;

/**
 * Samples of one node's {@code gap_ms}, warm-up included.
 *
 * @param gapMillis NaN if the node did not answer, and infinite if it has no horizon
 */
public record GapSeries(
    String nodeId, int regionIndex, List<Double> timeSeconds, List<Double> gapMillis) {}
