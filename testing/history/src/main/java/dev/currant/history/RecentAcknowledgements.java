package dev.currant.history;

import java.util.ArrayDeque;

/** The acknowledgements, in replay order, since the oldest that may not have happened yet. */
final class RecentAcknowledgements {
  private record Entry(int keyIndex, long version, long previousVersion, long latestNanos) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /**
   * Adds {@code write}, before which its key's highest acknowledgement was {@code previousVersion}.
   */
  void addAcknowledgement(WriteRecord write, long previousVersion) {
    while (!entries.isEmpty() && entries.element().latestNanos() < write.receivedNanos()) {
      entries.remove();
    }
    if (write.receiptErrorNanos() > 0 || !entries.isEmpty()) {
      long latestNanos = write.receivedNanos() + write.receiptErrorNanos();
      entries.add(new Entry(write.keyIndex(), write.version(), previousVersion, latestNanos));
    }
  }

  /**
   * Returns the highest version that was acknowledged before {@code read} whatever the clock error.
   *
   * @param possibleVersion the highest that may have been
   */
  long findCertainVersion(ReadRecord read, long possibleVersion) {
    long version = possibleVersion;
    boolean isFirstOfKey = true;
    for (Entry entry : entries) {
      if (entry.keyIndex() == read.keyIndex()) {
        version = isFirstOfKey ? entry.previousVersion() : version;
        isFirstOfKey = false;
        if (entry.latestNanos() < read.sentNanos()) {
          version = Math.max(version, entry.version());
        }
      }
    }
    return version;
  }
}
