package dev.currant.core.update;

/** What an update does to its key's deadline. */
public record Expiry(Kind kind, long millis) {
  public static final Expiry NONE = new Expiry(Kind.NONE, 0);
  public static final Expiry KEEP = new Expiry(Kind.KEEP, 0);

  /** The ordinals are part of the peer protocol. */
  public enum Kind {
    /** Removes the deadline. */
    NONE,
    KEEP,
    /** The deadline is {@code millis} after the update's evaluation. */
    RELATIVE,
    /** The deadline is {@code millis} after the Unix epoch. */
    ABSOLUTE
  }

  public boolean setsDeadline() {
    return kind == Kind.RELATIVE || kind == Kind.ABSOLUTE;
  }

  /** Returns the deadline, which may be negative, if {@link #setsDeadline} is true. */
  long computeDeadlineMillis(long unixMillis) {
    return kind == Kind.ABSOLUTE
        ? millis
        : unixMillis + Math.min(millis, Long.MAX_VALUE - unixMillis);
  }
}
