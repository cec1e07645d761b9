package dev.currant.history;

import dev.currant.protocol.Versions;

/**
 * The deletes of one key whose outcome is unknown. Each may take effect at any later time, but only
 * once: a write that is sent after a read has seen it has a higher version. Calls must be in the
 * order of the history.
 */
final class UnknownDeletes {
  private int unseenCount;

  /** Exceeds the version of every delete that a read has seen. */
  private long seenVersionBound = Versions.NEVER_WRITTEN;

  void addDelete() {
    unseenCount++;
  }

  /** Call it when the write is sent. */
  void addAcknowledgedWrite(long version) {
    seenVersionBound = Math.min(seenVersionBound, version);
  }

  /**
   * Returns whether a delete can lie above {@code minVersion}. Call it when the nil is received.
   */
  boolean tryExplainNil(long minVersion) {
    if (seenVersionBound <= minVersion && unseenCount > 0) {
      unseenCount--;
      seenVersionBound = Long.MAX_VALUE;
    }
    return seenVersionBound > minVersion;
  }
}
