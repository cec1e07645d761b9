package dev.currant.core.sequencer;

import dev.currant.core.spi.Entry;
import dev.currant.core.update.HashIndex;
import dev.currant.protocol.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sequencer's state of a key with updates in progress. Owned by the replica thread. */
final class KeyQueue {
  final byte[] key;
  final int slot;

  /** The attempts that are in no batch yet. */
  List<Attempt> arrivals = new ArrayList<>(1);

  /** The batches that wait for the voters' lower writes, in order of version. */
  final ArrayDeque<Batch> stampedBatches = new ArrayDeque<>(1);

  /** The batches that may be reserved, in order of version. */
  final ArrayDeque<Batch> readyBatches = new ArrayDeque<>(1);

  final ConfirmationRule confirmationRule = new ConfirmationRule();

  boolean isReserving;
  int openBatchCount;
  int baseBytes;

  /** The sum of {@link Batch#updateCount} over the open batches. */
  int waitingUpdateCount;

  /** The candidates for a base: the key's row, and every entry since, committed or not. */
  private final TreeMap<Long, Entry> entriesByVersion = new TreeMap<>();

  private @Nullable HashIndex lastHashIndex;

  KeyQueue(byte[] key) {
    this.key = key;
    this.slot = Slots.computeSlot(key);
  }

  void observeEntry(Entry entry) {
    entriesByVersion.put(entry.getVersion(), entry);
  }

  @Nullable Entry findEntry(long version) {
    return entriesByVersion.get(version);
  }

  /** Many batches of a busy key are evaluated on one entry, and each of them up to three times. */
  HashIndex indexHash(byte[] hash) {
    if (lastHashIndex == null || !lastHashIndex.isIndexOf(hash)) {
      lastHashIndex = new HashIndex(hash);
    }
    return lastHashIndex;
  }

  /** Ends the wait of the batches up to {@code version}, and returns whether any still waited. */
  boolean endWaitsThrough(long version) {
    int readyCount = readyBatches.size();
    while (!stampedBatches.isEmpty() && stampedBatches.element().version <= version) {
      readyBatches.add(stampedBatches.remove());
    }
    return readyBatches.size() > readyCount;
  }

  Entry getHighestEntry() {
    return Objects.requireNonNull(entriesByVersion.lastEntry()).getValue();
  }

  /**
   * Returns the highest entry below {@code version}, and forgets the lower ones. No later call may
   * have a lower version.
   */
  Entry takeBase(long version) {
    Entry base = Objects.requireNonNull(entriesByVersion.lowerEntry(version)).getValue();
    while (entriesByVersion.firstKey() < base.getVersion()) {
      entriesByVersion.pollFirstEntry();
    }
    return base;
  }

  /**
   * Removes as many ready batches as the last of them has stamps for, and merges them into that
   * one.
   */
  Batch mergeReadyBatches() {
    Batch last = readyBatches.element();
    int updateCount = 0;
    for (Batch batch : readyBatches) {
      updateCount += batch.updateCount;
      last = updateCount < batch.stampCount ? batch : last;
    }
    List<Attempt> attempts = new ArrayList<>();
    for (Batch batch = readyBatches.remove(); !batch.equals(last); batch = readyBatches.remove()) {
      attempts.addAll(batch.attempts);
      last.updateCount += batch.updateCount;
      openBatchCount--;
    }
    last.attempts.addAll(0, attempts);
    return last;
  }
}
