package dev.currant.core.sequencer;

import dev.currant.protocol.Versions;
import java.util.List;
import java.util.Objects;

/**
 * Keeps an attempt from changing what its client wrote after giving the attempt up. An attempt from
 * another voter may follow a change only once that voter has confirmed a clock above the change,
 * which proves that the change is no such write. Increments commute, so they need no confirmation
 * to follow each other. One instance for each {@link KeyQueue}. See
 * journal/bug-950-late-update-replaces-later-write.md.
 */
final class ConfirmationRule {
  // Only this sequencer's increments have changed the key from the first version to the second.
  private long incrementBaseVersion;
  private long incrementResultVersion;

  /** Returns the attempts of {@code batch} that may not be applied to {@code baseVersion} yet. */
  List<Attempt> listUnconfirmedAttempts(Batch batch, long baseVersion) {
    long precedingVersion;
    if (hasOnlyIncrements(batch)) {
      precedingVersion = skipIncrements(baseVersion);
    } else {
      // One sender's attempts are in the order in which its clients sent them.
      AttemptSender firstSender = batch.attempts.getFirst().sender;
      precedingVersion =
          batch.attempts.stream().allMatch(attempt -> Objects.equals(attempt.sender, firstSender))
              ? baseVersion
              : batch.version;
    }
    long requiredClock = Versions.getStamp(precedingVersion);
    return batch.attempts.stream()
        .filter(
            attempt ->
                attempt.sender != null
                    && !attempt.isRewrite()
                    && attempt.sender.getReservedClock() < requiredClock)
        .toList();
  }

  void recordResult(Batch batch, long baseVersion) {
    if (hasOnlyIncrements(batch)) {
      incrementBaseVersion = skipIncrements(baseVersion);
      incrementResultVersion = batch.version;
    }
  }

  private long skipIncrements(long version) {
    return version == incrementResultVersion ? incrementBaseVersion : version;
  }

  private static boolean hasOnlyIncrements(Batch batch) {
    return batch.attempts.stream().allMatch(Attempt::hasOnlyIncrements);
  }
}
