package dev.currant.core.api;

/**
 * Compares one connection's client clock with the node's, so that a node whose clock stopped during
 * a freeze can tell. It affects that connection's requests only. Owned by the reader's thread.
 */
public interface ClientClockTracker {
  /**
   * Sets {@link RequestOptions#lostNanos} and {@link RequestOptions#provenByEcho}. Call it after
   * {@link ReplicaReader#beginPipeline}.
   *
   * @param clientClockNanos the client's monotonic clock at sending, anchored to the Unix epoch
   */
  void applyClientClock(long clientClockNanos, RequestOptions options);
}
