package dev.currant.core.spi;

/** The time source of a replica. Thread-safe. */
public interface Clock {
  /** Returns monotonic time. The magnitude must stay below 2^60. */
  long getMonotonicNanos();

  /** Returns nanoseconds since the Unix epoch. May be skewed and may step in either direction. */
  long getWallNanos();
}
