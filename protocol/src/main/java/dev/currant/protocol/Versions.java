package dev.currant.protocol;

import java.util.HexFormat;

/**
 * A version is a non-negative {@code long}: the coordinator's hybrid clock in nanoseconds since the
 * Unix epoch, with the coordinator's replica index in the low three bits.
 */
public final class Versions {
  /** The version of a key that was never written. */
  public static final long NEVER_WRITTEN = 0;

  /** No key has a higher version, so a write with this {@code MAXVERSION} is unconditional. */
  public static final long MAX_VERSION = Long.MAX_VALUE;

  public static final long REPLICA_INDEX_MASK = 7;

  /**
   * September 2020. No hybrid clock starts lower. A backfilled row's version is its stamp less this
   * value, and so is unique and below every other write's until 2071. See journal/backfill.md.
   */
  public static final long FIRST_LIVE_VERSION = 1_600_000_000_000_000_000L;

  private Versions() {}

  public static boolean isBackfill(long version) {
    return version != NEVER_WRITTEN && version < FIRST_LIVE_VERSION;
  }

  public static long computeBackfillVersion(long stamp) {
    return stamp - FIRST_LIVE_VERSION;
  }

  /** Returns when {@code version} was stamped. Compare this with clocks, never a version itself. */
  public static long getStamp(long version) {
    return isBackfill(version) ? version + FIRST_LIVE_VERSION : version;
  }

  /** Returns the highest purge bound below {@code clock}. No voter has its coordinator index. */
  public static long computePurgeBound(long clock) {
    return (clock & ~REPLICA_INDEX_MASK) - 1;
  }

  /** Returns whether a key with {@code version} was never written, or deleted before it. */
  public static boolean isPurgeBound(long version) {
    return (version & REPLICA_INDEX_MASK) == REPLICA_INDEX_MASK;
  }

  /** Returns a value that stands for an unknown version of at most {@code version}. */
  public static long toUpperBound(long version) {
    return version | REPLICA_INDEX_MASK;
  }

  /** Returns whether {@code version} is a purge bound or a result of {@link #toUpperBound}. */
  public static boolean isUpperBound(long version) {
    return isPurgeBound(version);
  }

  /**
   * Returns the version of a key whose row, at {@code version}, has passed its final deadline. No
   * write that replaces the row has that version or a lower one, and the result is no purge bound.
   */
  public static long computeExpiredVersion(long version) {
    return version + 1;
  }

  /** Returns whether {@code version} is that of a write or a delete. */
  public static boolean isWritten(long version) {
    return version != NEVER_WRITTEN && !isPurgeBound(version);
  }

  public static int getCoordinatorIndex(long version) {
    return (int) (version & REPLICA_INDEX_MASK);
  }

  /** Returns the wire form: 16 lowercase hex digits. */
  public static String formatVersion(long version) {
    return HexFormat.of().toHexDigits(version);
  }
}
