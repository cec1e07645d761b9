package dev.currant.server.io;

/**
 * Predicts whether a connection is about to send replies anyway, so that the reply to a slow write
 * can share their packet. Owned by the connection's I/O thread. See journal/scale.md.
 */
final class ReplyCadence {
  /** Above the Java client's interval between sends on an uncongested connection. */
  static final long MAX_GAP_NANOS = 6_000_000;

  /** A faster request would be slowed by too large a fraction. */
  static final long MIN_REQUEST_NANOS = 5 * MAX_GAP_NANOS;

  /** Sparse random arrivals rarely have this many short gaps in a row. */
  static final int MIN_SHORT_GAP_COUNT = 4;

  private long lastReplyNanos;
  private int shortGapCount;

  /** Records reads that were answered at once. */
  void recordImmediateReply(long nowNanos) {
    boolean isShortGap = nowNanos - lastReplyNanos < MAX_GAP_NANOS;
    shortGapCount = isShortGap ? Math.min(MIN_SHORT_GAP_COUNT, shortGapCount + 1) : 0;
    lastReplyNanos = nowNanos;
  }

  /** Returns whether the reply to a request from {@code queuedNanos} should wait for the next. */
  boolean shouldDeferReply(long queuedNanos, long nowNanos) {
    return shortGapCount == MIN_SHORT_GAP_COUNT
        && nowNanos - lastReplyNanos < MAX_GAP_NANOS
        && nowNanos - queuedNanos >= MIN_REQUEST_NANOS;
  }
}
