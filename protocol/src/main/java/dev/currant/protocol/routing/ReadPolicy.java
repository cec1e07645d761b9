package dev.currant.protocol.routing;

/**
 * How a {@link ShardRouter} hedges and spreads reads.
 *
 * @param hedgeBudgetRatio the share of reads that may be hedged to another region
 * @param hasNearCache whether a change of copy voids cached rows
 * @param hedgeListener runs for each hedge
 */
public record ReadPolicy(double hedgeBudgetRatio, boolean hasNearCache, Runnable hedgeListener) {
  public static final ReadPolicy DEFAULT = new ReadPolicy(0.02, false, () -> {});
}
