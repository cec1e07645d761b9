package dev.currant.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** When a written key expires, to the millisecond. Immutable. */
public final class Expiry {
  /** The key does not expire. */
  public static final Expiry NEVER = new Expiry(false, 0);

  private final boolean absolute;
  private final long millis;

  private Expiry(boolean absolute, long millis) {
    this.absolute = absolute;
    this.millis = millis;
  }

  /** The key expires {@code ttl}, at least 1 ms, after the write. */
  public static Expiry createRelative(Duration ttl) {
    return new Expiry(false, requirePositive(ttl.toMillis(), ttl));
  }

  /** The key expires at {@code time}, which must be after 1970. A past time deletes the key. */
  public static Expiry createAbsolute(Instant time) {
    return new Expiry(true, requirePositive(time.toEpochMilli(), time));
  }

  /** Returns the equivalent options of {@code SET}. */
  public List<String> listArguments() {
    return millis == 0 ? List.of() : List.of(absolute ? "PXAT" : "PX", Long.toString(millis));
  }

  boolean isAbsolute() {
    return absolute;
  }

  /** Returns 0 for {@link #NEVER}. */
  long getMillis() {
    return millis;
  }

  private static long requirePositive(long millis, Object source) {
    if (millis <= 0) {
      throw new IllegalArgumentException("expiry must be at least 1 ms: " + source);
    }
    return millis;
  }
}
