package dev.currant.simulation.resp;

import org.jspecify.annotations.Nullable;

/**
 * What one command did to one key. Redis commands report no version, so the checks work with the
 * range of versions that fit the reply.
 */
final class KeyAccess {
  static final long NO_VERSION = -1;

  /** What the reply says. */
  enum Outcome {
    READ,
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN,
    UNANSWERED
  }

  final Command command;
  final int keyIndex;
  final Outcome outcome;

  /** Whether the key has a value. Its text is null if the reply does not show it. */
  final boolean present;

  final @Nullable String value;
  final long reportedVersion;

  /** {@link #NO_VERSION} for a write that is not known to have been committed. */
  long minVersion = NO_VERSION;

  long maxVersion = NO_VERSION;

  KeyAccess(
      Command command,
      int keyIndex,
      Outcome outcome,
      boolean present,
      @Nullable String value,
      long reportedVersion) {
    this.command = command;
    this.keyIndex = keyIndex;
    this.outcome = outcome;
    this.present = present;
    this.value = value;
    this.reportedVersion = reportedVersion;
  }

  boolean isRead() {
    return outcome == Outcome.READ;
  }

  boolean hasSucceeded() {
    return isRead() || outcome == Outcome.ACKNOWLEDGED;
  }

  void setVersions(long minimum, long maximum) {
    minVersion = minimum;
    maxVersion = maximum;
  }

  @Override
  public String toString() {
    return "%s of key%d at version %x%s by %s"
        .formatted(
            isRead() ? "read" : "write",
            keyIndex,
            minVersion,
            minVersion == maxVersion ? "" : " to %x".formatted(maxVersion),
            command);
  }
}
