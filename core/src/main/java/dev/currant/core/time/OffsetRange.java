package dev.currant.core.time;

/** The lowest and the highest value that a clock offset has had since {@link #resetRange}. */
final class OffsetRange {
  long lowestNanos;
  long highestNanos;

  void resetRange(long offsetNanos) {
    lowestNanos = offsetNanos;
    highestNanos = offsetNanos;
  }

  void addOffset(long offsetNanos) {
    lowestNanos = Math.min(lowestNanos, offsetNanos);
    highestNanos = Math.max(highestNanos, offsetNanos);
  }

  long getWidthNanos() {
    return highestNanos - lowestNanos;
  }
}
