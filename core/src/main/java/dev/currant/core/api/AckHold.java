package dev.currant.core.api;

/** When voters delay the acknowledgement of a write so that far replicas can prove reads. */
public enum AckHold {
  /**
   * Acknowledges at W votes. Gains the lowest write latency. Not the default, because hot keys in
   * the far region then wait for a watermark. Use it where writes matter more than read latency.
   * See journal/acknowledgement-hold.md.
   */
  OFF,
  /** Holds every write until the farthest live replica can have received it. */
  ALWAYS
}
