package dev.currant.history;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Promise 4. A read returns no version below one that its session received before sending it. */
final class SessionCheck {
  private final VerdictBuilder verdict = new VerdictBuilder(Promise.SESSIONS);
  private final Long2LongOpenHashMap seenVersions = new Long2LongOpenHashMap();

  void checkSentRead(ReadRecord read) {
    if (read.sessionId() == Operation.NO_SESSION) {
      return;
    }
    verdict.countCheck();
    long seenVersion = getSeenVersion(read);
    if (read.version() < seenVersion) {
      verdict.addViolation("the session had seen version " + seenVersion, read);
    }
  }

  long getSeenVersion(ReadRecord read) {
    return seenVersions.get(read.packSessionAndKey());
  }

  void addSeenVersion(Operation operation) {
    long sessionAndKey = operation.packSessionAndKey();
    if (operation.sessionId() >= 0 && operation.version() > seenVersions.get(sessionAndKey)) {
      seenVersions.put(sessionAndKey, operation.version());
    }
  }

  Verdict buildVerdict() {
    return verdict.buildVerdict();
  }
}
