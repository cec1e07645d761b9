package dev.currant.bench.scenario;

/** How a stock client distributes keys over the nodes of its region. */
public enum StockRouting {
  /** A page is one {@code MGET} for each shard. */
  SHARD,
  /** A page is one {@code MGET} for each slot, as cluster clients send it. */
  SLOT,
  /** Every command goes to the first shard's voter, which forwards the keys of other shards. */
  FORWARD,
  /** As {@link #SHARD}, but to each shard's first read replica, which forwards the writes. */
  READ_REPLICA
}
