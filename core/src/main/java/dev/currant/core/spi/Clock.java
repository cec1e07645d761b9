package dev.currant.core.spi;

/** The time source of a node. Thread-safe. */
public interface Clock {
  /**
   * Returns monotonic time, which includes suspends and which NTP does not slew. Its origin and
   * rate differ from those of {@code System.nanoTime}, so a timer of the JDK or Netty can fire
   * early by this clock. The magnitude must stay below 2^60.
   */
  long getMonotonicNanos();

  /** Returns nanoseconds since the Unix epoch. May be skewed, and may slew or step either way. */
  long getWallNanos();
}
