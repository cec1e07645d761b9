package dev.currant.core.api;

/** When voters delay the acknowledgement of a write so that far replicas can prove reads. */
public enum AckHold {
  /**
   * Acknowledges at W votes. Gains the lowest write latency. Not the default, because hot keys in
   * the far region then wait for a watermark, and the stale bound is only statistical. Use it where
   * writes matter more than read latency. See journal/acknowledgement-hold.md.
   */
  OFF,
  /**
   * Holds only the keys that a replica's estimator would refuse, and the whole shard while too many
   * reads are refused or writes surge. Gains acknowledgement at W votes for cold keys of a large
   * catalog. Not the default, because a sudden burst of readers that follow writers on cold keys
   * can exceed the stale bound for one round trip. Use it where no such burst can occur. See
   * journal/acknowledgement-hold.md.
   */
  ADAPTIVE,
  /** Holds every write until the farthest live replica can have received it. */
  ALWAYS
}
