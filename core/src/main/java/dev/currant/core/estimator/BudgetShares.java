package dev.currant.core.estimator;

/**
 * Divides a window's stale reads among the voters of a cluster, first by shard and then by region.
 * The shares sum to exactly the budget, so some voters estimate however many there are. No share
 * falls when the budget rises, and none rises when shards are added. See journal/budget-shares.md.
 *
 * @param replicaCount the voters of each shard
 */
record BudgetShares(int shardIndex, int replicaIndex, int replicaCount) {
  /** Returns this voter's part of {@code budget}, in a cluster of {@code voterCount} voters. */
  long computeShare(long budget, int voterCount) {
    int shardCount = Math.ceilDiv(voterCount, replicaCount);
    long shardBudget = divideBudget(budget, shardCount, shardCount - 1 - shardIndex % shardCount);
    // The first rank rotates with the shard, so that the regions get equal parts of the remainders.
    return divideBudget(shardBudget, replicaCount, (replicaIndex + shardIndex) % replicaCount);
  }

  /** The lowest ranks get one unit of the remainder each. */
  private static long divideBudget(long budget, int partCount, int rank) {
    return (budget + partCount - 1 - rank) / partCount;
  }
}
