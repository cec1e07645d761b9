package dev.currant.core.api;

/**
 * Compares one connection's client clock with the node's, so that a node whose clock stopped during
 * a freeze can tell. It affects that connection's requests only. Owned by the reader's thread.
 */
public interface ClientClockTracker {
  /**
   * Returns how much time the node's clock may have lost. Call it after {@link
   * ReplicaReader#beginBatch}.
   *
   * @param clientClockNanos the client's monotonic clock at sending, anchored to the Unix epoch
   */
  long measureLostNanos(long clientClockNanos);
}
