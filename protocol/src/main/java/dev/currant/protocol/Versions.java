package dev.currant.protocol;

import java.util.HexFormat;

/**
 * A version is a non-negative {@code long}: the coordinator's hybrid clock in nanoseconds since the
 * Unix epoch, with the coordinator's replica index in the low three bits.
 */
public final class Versions {
  /** The version of a key that was never written. */
  public static final long NEVER_WRITTEN = 0;

  public static final long REPLICA_INDEX_MASK = 7;

  private Versions() {}

  public static int getCoordinatorIndex(long version) {
    return (int) (version & REPLICA_INDEX_MASK);
  }

  /** Returns the wire form: 16 lowercase hex digits. */
  public static String formatVersion(long version) {
    return HexFormat.of().toHexDigits(version);
  }
}
