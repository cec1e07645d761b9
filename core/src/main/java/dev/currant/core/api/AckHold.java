package dev.currant.core.api;

/** When voters delay the acknowledgement of a write so that far replicas can prove reads. */
public enum AckHold {
  /**
   * Acknowledges at W votes. Gains the lowest write latency. Not the default, because most reads in
   * the far region then wait for a watermark. Use it where writes matter more than read latency.
   * See journal/acknowledgement-hold.md.
   */
  OFF,
  /**
   * Holds only the keys that a replica's estimator would refuse, and the whole shard while too many
   * reads are refused or writes surge. Gains acknowledgement at W votes for cold keys of a large
   * catalog. Not the default, because it gains that only while the far reads within one gap fit the
   * error budget; at higher rates it holds the whole shard. See journal/acknowledgement-hold.md.
   */
  ADAPTIVE,
  /** Holds every write until the farthest live replica can have received it. */
  ALWAYS
}
