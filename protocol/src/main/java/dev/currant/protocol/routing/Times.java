package dev.currant.protocol.routing;

/** Constants for times in nanoseconds. */
public final class Times {
  public static final long NANOS_PER_MILLI = 1_000_000;

  /** A time later than any reading of a clock. */
  public static final long NEVER = Long.MAX_VALUE;

  private Times() {}
}
