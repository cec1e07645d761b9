package dev.currant.core.api;

import dev.currant.core.time.Times;

/**
 * Compares one connection's client clock with the node's, so that a node whose clock stopped during
 * a freeze can tell. It affects that connection's requests only. Owned by the reader's thread.
 */
public interface ClientClockTracker {
  /** TCP retransmits for about 15 minutes, so a longer apparent delay is a clock's offset. */
  long MAX_NETWORK_DELAY_NANOS = 20 * 60 * Times.SECOND;

  /**
   * Sets {@link RequestOptions#lostNanos} and {@link RequestOptions#provenByEcho}. Call it after
   * {@link ReplicaReader#beginPipeline}.
   *
   * @param clientClockNanos the client's monotonic clock at sending, anchored to the Unix epoch
   */
  void applyClientClock(long clientClockNanos, RequestOptions options);
}
