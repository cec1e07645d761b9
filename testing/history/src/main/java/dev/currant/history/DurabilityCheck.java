package dev.currant.history;

import dev.currant.protocol.Versions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Promise 1. Final reads return every key's highest acknowledged version or a later one. A write
 * sent after another's acknowledgement has the higher version. Versions are unique per key.
 */
final class DurabilityCheck {
  /** Stands for the unknown version of a value from before the history. */
  static final long EARLIER_VERSION = 1;

  private final VerdictBuilder verdict = new VerdictBuilder(Promise.DURABILITY);
  private final PagedLongArray acknowledgedVersions = new PagedLongArray();
  private final BitSet verifiedKeys = new BitSet();
  private final AbandonedWriteCheck abandonedWrites = new AbandonedWriteCheck();

  /** The writes in flight. The version order rules out other duplicates. */
  private final Set<KeyVersion> comparedVersions = new HashSet<>();

  /** For each UNKNOWN write, by id: its key's acknowledged version when the write was sent. */
  private final Map<Integer, Long> unknownWriteFloors = new HashMap<>();

  private final int catalogKeyCount;
  private final IntPredicate keysToVerify;

  DurabilityCheck(@Nullable HistoryPart part) {
    this.catalogKeyCount = part == null ? 0 : part.catalogKeyCount();
    this.keysToVerify = part == null ? _ -> true : part.verifiedKeys();
  }

  /**
   * Returns the highest version of the key that has been acknowledged so far. A catalog key's
   * earlier version is unknown, and counts as the lowest possible.
   */
  long getAcknowledgedVersion(int keyIndex) {
    return Math.max(
        acknowledgedVersions.getValue(keyIndex), keyIndex < catalogKeyCount ? EARLIER_VERSION : 0);
  }

  /** Returns whether a write of this history with at most {@code version} has been acknowledged. */
  boolean hasAcknowledgementUpTo(int keyIndex, long version) {
    long acknowledgedVersion = acknowledgedVersions.getValue(keyIndex);
    return acknowledgedVersion != 0 && acknowledgedVersion <= version;
  }

  void checkWriteSent(WriteRecord write) {
    abandonedWrites.addSend(write);
    long floorVersion = getAcknowledgedVersion(write.keyIndex());
    if (write.outcome() == WriteRecord.Outcome.UNKNOWN) {
      unknownWriteFloors.put(write.writeId(), floorVersion);
    } else if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      if (write.sessionId() != Operation.OTHER_PROCESS) {
        checkVersionOrder(write, floorVersion);
      }
      KeyVersion keyVersion = new KeyVersion(write.keyIndex(), write.version());
      if (!comparedVersions.add(keyVersion)) {
        addDuplicateVersion(keyVersion);
      }
    }
  }

  void addFailure(WriteRecord write) {
    abandonedWrites.addReceipt(write);
  }

  void addAcknowledgement(WriteRecord write) {
    abandonedWrites.addReceipt(write);
    comparedVersions.remove(new KeyVersion(write.keyIndex(), write.version()));
    verifiedKeys.clear(write.keyIndex());
    if (write.version() > getAcknowledgedVersion(write.keyIndex())) {
      acknowledgedVersions.setValue(write.keyIndex(), write.version());
    }
  }

  /**
   * Checks the version of an UNKNOWN write or delete, which {@code read} is the first to reveal.
   */
  void checkRevealedVersion(ReadRecord read) {
    abandonedWrites.addRevealedVersion(read);
    checkVersionOrder(read, unknownWriteFloors.getOrDefault(read.writeId(), 0L));
  }

  void checkFinalRead(ReadRecord read) {
    verdict.countCheck();
    verifiedKeys.set(read.keyIndex());
    long expectedVersion = getAcknowledgedVersion(read.keyIndex());
    if (read.version() < expectedVersion) {
      verdict.addViolation("acknowledged version " + expectedVersion + " is lost", read);
    }
  }

  void addDuplicateVersion(KeyVersion keyVersion) {
    verdict.addViolation("two writes have one version", keyVersion);
  }

  void addRejectedWriteRead(ReadRecord read) {
    verdict.addViolation("a rejected write appeared", read);
  }

  /** Counts the keys that have no final read after their last acknowledged write. */
  long countUnverifiedKeys() {
    long keyCount = 0;
    for (int keyIndex = 0; keyIndex < acknowledgedVersions.getCapacity(); keyIndex++) {
      if (acknowledgedVersions.getValue(keyIndex) != 0
          && !verifiedKeys.get(keyIndex)
          && keysToVerify.test(keyIndex)) {
        keyCount++;
      }
    }
    return keyCount;
  }

  Verdict buildVerdict(long maxUnverifiedKeyCount) {
    long unverifiedKeyCount = countUnverifiedKeys();
    if (unverifiedKeyCount > maxUnverifiedKeyCount) {
      verdict.addViolation("written keys without a successful final read", unverifiedKeyCount);
    }
    abandonedWrites.reportViolations(verdict);
    return verdict.buildVerdict();
  }

  private void checkVersionOrder(Operation operation, long floorVersion) {
    verdict.countCheck();
    boolean mustLose =
        Versions.isBackfill(operation.version()) && !Versions.isBackfill(floorVersion);
    if (!mustLose && operation.version() <= floorVersion) {
      verdict.addViolation(
          "a write sent after the acknowledgement of version " + floorVersion + " is not higher",
          operation);
    }
  }
}
