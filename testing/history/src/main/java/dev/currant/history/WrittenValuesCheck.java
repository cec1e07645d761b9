package dev.currant.history;

import dev.currant.protocol.Versions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 2. A value comes from a write of that key that was sent before the reply, and has that
 * write's version. A nil with a version comes from a delete or a purge. The first read of an
 * UNKNOWN write fixes its version.
 */
final class WrittenValuesCheck {
  private static final int ACKNOWLEDGED_VALUE = 1;
  private static final int UNKNOWN_VALUE = 2;
  private static final int REJECTED_VALUE = 3;
  private static final int ACKNOWLEDGED_DELETE = 4;
  private static final int OTHER_DELETE = 5;

  private final VerdictBuilder verdict = new VerdictBuilder(Promise.WRITTEN_VALUES);
  private final DurabilityCheck durability;
  private final PurgedKeyCheck purgedKeys;

  /** By write id: the key index in the high half and a state in the low half; 0 until sent. */
  private final PagedLongArray keysAndStates = new PagedLongArray();

  private final PagedLongArray versions = new PagedLongArray();
  private final Set<KeyVersion> deleteVersions = new HashSet<>();
  private final Set<KeyVersion> revealedVersions = new HashSet<>();

  /** By key index: the UNKNOWN deletes that no read has been attributed to. */
  private final Map<Integer, Integer> unrevealedDeleteCounts = new HashMap<>();

  private final boolean acceptsEarlierValues;

  WrittenValuesCheck(DurabilityCheck durability, boolean acceptsEarlierValues) {
    this.purgedKeys = new PurgedKeyCheck();
    this.acceptsEarlierValues = acceptsEarlierValues;
    this.durability = durability;
  }

  void addSentWrite(WriteRecord write) {
    if (keysAndStates.getValue(write.writeId()) != 0) {
      throw new IllegalArgumentException("writeId is not unique: " + write);
    }
    purgedKeys.addSentWrite(write);
    keysAndStates.setValue(write.writeId(), (long) write.keyIndex() << 32 | getState(write));
    if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      versions.setValue(write.writeId(), write.version());
      if (write.isDelete()) {
        deleteVersions.add(new KeyVersion(write.keyIndex(), write.version()));
      }
    } else if (write.outcome() == WriteRecord.Outcome.UNKNOWN && write.isDelete()) {
      unrevealedDeleteCounts.merge(write.keyIndex(), 1, Integer::sum);
    }
  }

  void checkReceivedRead(ReadRecord read) {
    verdict.countCheck();
    if (read.writeId() == ReadRecord.MISSING_VALUE) {
      checkMissingValue(read);
      return;
    }
    if (read.writeId() == ReadRecord.EARLIER_VALUE && acceptsEarlierValues) {
      if (durability.hasAcknowledgementUpTo(read.keyIndex(), read.version())) {
        verdict.addViolation("a value from before the history has a later write's version", read);
      }
      return;
    }
    long keyAndState = read.writeId() < 0 ? 0 : keysAndStates.getValue(read.writeId());
    int state = (int) keyAndState;
    if (state == 0 || state >= ACKNOWLEDGED_DELETE || keyAndState >> 32 != read.keyIndex()) {
      verdict.addViolation("no client wrote this value to this key", read);
    } else if (state == REJECTED_VALUE) {
      durability.addRejectedWriteRead(read);
    } else if (!read.isPlain()) {
      checkVersion(read, state);
    }
  }

  /** Returns the version of the value that {@code read} returned, or 0 if it is not known yet. */
  long findVersion(ReadRecord read) {
    return read.writeId() < 0 ? Versions.NEVER_WRITTEN : versions.getValue(read.writeId());
  }

  private void checkVersion(ReadRecord read, int state) {
    if (state == UNKNOWN_VALUE && versions.getValue(read.writeId()) == 0) {
      versions.setValue(read.writeId(), read.version());
      durability.checkRevealedVersion(read);
      addRevealedVersion(new KeyVersion(read.keyIndex(), read.version()));
    } else if (versions.getValue(read.writeId()) != read.version()) {
      verdict.addViolation("the value has version " + versions.getValue(read.writeId()), read);
    }
  }

  /** Reports UNKNOWN writes that appeared with the version of an acknowledged write. */
  void checkRevealedVersionsUnique() {
    for (int writeId = 0; writeId < keysAndStates.getCapacity(); writeId++) {
      long keyAndState = keysAndStates.getValue(writeId);
      if ((int) keyAndState == ACKNOWLEDGED_VALUE || (int) keyAndState == ACKNOWLEDGED_DELETE) {
        var keyVersion = new KeyVersion((int) (keyAndState >> 32), versions.getValue(writeId));
        if (revealedVersions.contains(keyVersion)) {
          durability.addDuplicateVersion(keyVersion);
        }
      }
    }
  }

  void checkPurgedKeys() {
    for (int writeId = 0; writeId < keysAndStates.getCapacity(); writeId++) {
      long keyAndState = keysAndStates.getValue(writeId);
      if ((int) keyAndState == ACKNOWLEDGED_VALUE || (int) keyAndState == UNKNOWN_VALUE) {
        purgedKeys.addWrite(
            new KeyVersion((int) (keyAndState >> 32), versions.getValue(writeId)), false);
      }
    }
    deleteVersions.forEach(delete -> purgedKeys.addWrite(delete, true));
    purgedKeys.reportViolations(
        verdict, keyIndex -> unrevealedDeleteCounts.getOrDefault(keyIndex, 0) > 0);
  }

  Verdict buildVerdict() {
    return verdict.buildVerdict();
  }

  private void checkMissingValue(ReadRecord read) {
    if (Versions.isPurgeBound(read.version())) {
      purgedKeys.addRead(read);
      return;
    }
    KeyVersion keyVersion = new KeyVersion(read.keyIndex(), read.version());
    if (read.version() == Versions.NEVER_WRITTEN || deleteVersions.contains(keyVersion)) {
      return;
    }
    int deleteCount = unrevealedDeleteCounts.getOrDefault(read.keyIndex(), 0);
    if (deleteCount == 0) {
      verdict.addViolation("no acknowledged or UNKNOWN delete has this version", read);
      return;
    }
    unrevealedDeleteCounts.put(read.keyIndex(), deleteCount - 1);
    deleteVersions.add(keyVersion);
    durability.checkRevealedVersion(read);
    addRevealedVersion(keyVersion);
  }

  private void addRevealedVersion(KeyVersion keyVersion) {
    if (!revealedVersions.add(keyVersion)) {
      durability.addDuplicateVersion(keyVersion);
    }
  }

  private static int getState(WriteRecord write) {
    return switch (write.outcome()) {
      case ACKNOWLEDGED -> write.isDelete() ? ACKNOWLEDGED_DELETE : ACKNOWLEDGED_VALUE;
      case UNKNOWN -> write.isDelete() ? OTHER_DELETE : UNKNOWN_VALUE;
      case REJECTED -> write.isDelete() ? OTHER_DELETE : REJECTED_VALUE;
    };
  }
}
