package dev.currant.core.sequencer;

/**
 * Limits the rewrites in flight, since clients' writes wait behind them. The window grows while it
 * is used and its rewrites end on time, and shrinks otherwise. Owned by the replica thread.
 */
final class RewriteWindow {
  private static final long MIN_WINDOW_BYTES = 1 << 20;
  private static final long MAX_WINDOW_BYTES = 8 << 20;
  private static final int OVERHEAD_BYTES_PER_REWRITE = 2048;

  private long windowBytes = MIN_WINDOW_BYTES;
  private long inFlightBytes;

  boolean isFull() {
    return inFlightBytes >= windowBytes;
  }

  void addRewrite(int valueBytes) {
    inFlightBytes += OVERHEAD_BYTES_PER_REWRITE + valueBytes;
  }

  void removeRewrite(int valueBytes, boolean isOnTime) {
    int sizeBytes = OVERHEAD_BYTES_PER_REWRITE + valueBytes;
    boolean grows = isOnTime && 2 * inFlightBytes > windowBytes;
    inFlightBytes -= sizeBytes;
    windowBytes =
        Math.clamp(
            windowBytes + (grows ? sizeBytes : -sizeBytes) / 2, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}
