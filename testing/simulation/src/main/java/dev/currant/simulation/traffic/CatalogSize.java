package dev.currant.simulation.traffic;

/** The keys of the simulated shard, and how many such shards share the stale budget. */
public enum CatalogSize {
  /** One shard of a million keys. */
  DENSE(1_000_000, 1),
  /** One of 34 shards of 400 million keys. Every 34th rank of a Zipf law is the same Zipf law. */
  SPARSE(400_000_000 / 34, 34);

  final int keyCount;
  final int shardCount;

  CatalogSize(int keyCount, int shardCount) {
    this.keyCount = keyCount;
    this.shardCount = shardCount;
  }
}
