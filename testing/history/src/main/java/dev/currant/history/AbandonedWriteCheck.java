package dev.currant.history;

import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An UNKNOWN write never replaces an acknowledged write that its session sent after giving up on
 * it. Only a read reveals its version, at any time, so the comparison comes last.
 */
final class AbandonedWriteCheck {
  private static final long NO_SUCCESSOR = Long.MAX_VALUE;

  private static final class AbandonedWrite {
    final WriteRecord record;
    long revealedStamp;

    /** The lowest stamp among the session's later acknowledged writes of the key. */
    long successorStamp = NO_SUCCESSOR;

    AbandonedWrite(WriteRecord record) {
      this.record = record;
    }
  }

  private final Map<Integer, AbandonedWrite> writesById = new HashMap<>();

  /** By session and key: the abandoned writes of which no successor has been acknowledged yet. */
  private final Map<Long, List<AbandonedWrite>> openWrites = new HashMap<>();

  private final Map<Integer, List<AbandonedWrite>> deletesByKey = new HashMap<>();
  private final Map<Integer, List<Long>> tombstoneVersionsByKey = new HashMap<>();

  void addSend(WriteRecord write) {
    if (write.outcome() == WriteRecord.Outcome.UNKNOWN) {
      AbandonedWrite abandoned = new AbandonedWrite(write);
      writesById.put(write.writeId(), abandoned);
      if (write.isDelete()) {
        deletesByKey.computeIfAbsent(write.keyIndex(), _ -> new ArrayList<>()).add(abandoned);
      }
    } else if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      for (AbandonedWrite earlier : openWrites.getOrDefault(write.packSessionAndKey(), List.of())) {
        earlier.successorStamp =
            Math.min(earlier.successorStamp, Versions.getStamp(write.version()));
      }
    }
  }

  void addReceipt(WriteRecord write) {
    if (write.outcome() == WriteRecord.Outcome.UNKNOWN && write.sessionId() >= 0) {
      openWrites
          .computeIfAbsent(write.packSessionAndKey(), _ -> new ArrayList<>())
          .add(writesById.get(write.writeId()));
    } else if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED) {
      openWrites.computeIfPresent(
          write.packSessionAndKey(),
          (_, writes) -> {
            writes.removeIf(earlier -> earlier.record.receivedNanos() < write.sentNanos());
            return writes.isEmpty() ? null : writes;
          });
    }
  }

  /** Records the version of an UNKNOWN write or delete, which {@code read} is the first to show. */
  void addRevealedVersion(ReadRecord read) {
    AbandonedWrite write = writesById.get(read.writeId());
    if (write != null) {
      write.revealedStamp = Versions.getStamp(read.version());
    } else {
      tombstoneVersionsByKey
          .computeIfAbsent(read.keyIndex(), _ -> new ArrayList<>())
          .add(Versions.getStamp(read.version()));
    }
  }

  void reportViolations(VerdictBuilder verdict) {
    deletesByKey.forEach(this::attributeTombstones);
    for (AbandonedWrite write : writesById.values()) {
      verdict.countChecks(write.successorStamp == NO_SUCCESSOR ? 0 : 1);
      if (write.revealedStamp > write.successorStamp) {
        verdict.addViolation(
            "an abandoned write got stamp %d, above stamp %d of its session's later write"
                .formatted(write.revealedStamp, write.successorStamp),
            write.record);
      }
    }
  }

  /** A tombstone does not name its delete. If any attribution is valid, the sorted one is. */
  private void attributeTombstones(int keyIndex, List<AbandonedWrite> deletes) {
    List<Long> versions = tombstoneVersionsByKey.getOrDefault(keyIndex, new ArrayList<>());
    versions.sort(Comparator.reverseOrder());
    deletes.sort(Comparator.comparingLong(delete -> -delete.successorStamp));
    for (int index = 0; index < versions.size(); index++) {
      deletes.get(index).revealedStamp = versions.get(index);
    }
  }
}
