package dev.currant.history;

import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * A nil with a purge bound as its version says that the key's last write up to the bound, if any,
 * was a delete. Such a version hides a lost row from every other check. A read can reveal a write's
 * version at any time, so the comparison comes last.
 */
final class PurgedKeyCheck {
  /** One key's nil, and its highest versions up to that bound. */
  private static final class Claim {
    final ReadRecord read;
    long valueVersion;
    long deleteVersion;

    Claim(ReadRecord read) {
      this.read = read;
    }
  }

  private final Map<Integer, TreeMap<Long, Claim>> claimsByKey = new TreeMap<>();
  private final Map<Integer, List<WriteRecord>> unknownDeletesByKey = new HashMap<>();

  /** The send times of the acknowledged values that followed an UNKNOWN delete of their key. */
  private final Map<KeyVersion, Long> sentNanosByValue = new HashMap<>();

  /** Call this in the order of sending. */
  void addSentWrite(WriteRecord write) {
    if (write.isDelete() && write.outcome() == WriteRecord.Outcome.UNKNOWN) {
      unknownDeletesByKey.computeIfAbsent(write.keyIndex(), _ -> new ArrayList<>()).add(write);
    } else if (write.outcome() == WriteRecord.Outcome.ACKNOWLEDGED
        && !Versions.isBackfill(write.version())
        && unknownDeletesByKey.containsKey(write.keyIndex())) {
      sentNanosByValue.put(new KeyVersion(write.keyIndex(), write.version()), write.sentNanos());
    }
  }

  void addRead(ReadRecord read) {
    claimsByKey
        .computeIfAbsent(read.keyIndex(), _ -> new TreeMap<>())
        .computeIfAbsent(read.version(), _ -> new Claim(read));
  }

  /** Call this after the last {@link #addRead}. */
  void addWrite(KeyVersion write, boolean isDelete) {
    TreeMap<Long, Claim> claims = claimsByKey.get(write.keyIndex());
    if (claims == null) {
      return;
    }
    for (Claim claim : claims.tailMap(write.version()).values()) {
      if (isDelete) {
        claim.deleteVersion = Math.max(claim.deleteVersion, write.version());
      } else {
        claim.valueVersion = Math.max(claim.valueVersion, write.version());
      }
    }
  }

  /** {@code excusedKeys} have an UNKNOWN delete whose version no read has revealed. */
  void reportViolations(VerdictBuilder verdict, IntPredicate excusedKeys) {
    for (TreeMap<Long, Claim> claims : claimsByKey.values()) {
      for (Claim claim : claims.values()) {
        if (claim.valueVersion > claim.deleteVersion
            && !(excusedKeys.test(claim.read.keyIndex()) && hasPossibleDelete(claim))) {
          verdict.addViolation(
              "a purge bound hides version " + claim.valueVersion + ", which no delete followed",
              claim.read);
        }
      }
    }
  }

  /** Returns whether an UNKNOWN delete can lie between the claim's value and its read. */
  private boolean hasPossibleDelete(Claim claim) {
    int keyIndex = claim.read.keyIndex();
    long valueSentNanos =
        sentNanosByValue.getOrDefault(new KeyVersion(keyIndex, claim.valueVersion), Long.MIN_VALUE);
    return unknownDeletesByKey.getOrDefault(keyIndex, List.of()).stream()
        .anyMatch(
            delete ->
                delete.sentNanos() <= claim.read.receivedNanos()
                    && delete.receivedNanos() + delete.receiptErrorNanos() >= valueSentNanos);
  }
}
