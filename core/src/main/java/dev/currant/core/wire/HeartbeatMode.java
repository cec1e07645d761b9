package dev.currant.core.wire;

/** How often a replica needs heartbeats, from the fastest to the slowest. */
public enum HeartbeatMode {
  /** Reads wait, bulk writes are paced by the echoes, or a replica is down or recovering. */
  URGENT,
  /** Requests arrive, and the watermarks cover the reads in advance. */
  BATCHED,
  /** No request has arrived recently. */
  IDLE;

  public HeartbeatMode selectFaster(HeartbeatMode other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
