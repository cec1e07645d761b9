package dev.currant.simulation.storage;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RecoveredState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The durable contents of one data directory: what a power loss leaves. */
public final class Disk {
  private record EntryId(int keyIndex, long version) {
    EntryId(Entry entry) {
      this(KeySpace.decodeKeyIndex(entry.getKey()), entry.getVersion());
    }
  }

  private record LoggedEntry(Entry entry, long batchClock) {}

  private final RowTable savedRows;
  private final ArrayDeque<LogBatch> batchesWithSavedEntries = new ArrayDeque<>();

  /** Exactly the entries that recovery returns as pending, in the order of their batches. */
  private final LinkedHashMap<EntryId, LoggedEntry> pendingEntries = new LinkedHashMap<>();

  private LogBatch lastBatch = new LogBatch(0, 0, 0, false, List.of(), List.of());
  private long replayFloor;
  private boolean provenComplete;

  public Disk(int keyCount) {
    this.savedRows = new RowTable(keyCount);
  }

  /** Creates a backup of {@code original}. A backup carries no proof of completeness. */
  public Disk(Disk original) {
    this.savedRows = new RowTable(original.savedRows);
    this.batchesWithSavedEntries.addAll(original.batchesWithSavedEntries);
    this.pendingEntries.putAll(original.pendingEntries);
    this.lastBatch = original.lastBatch;
    this.replayFloor = original.replayFloor;
  }

  void persistBatch(LogBatch batch) {
    if (batch.clock() <= lastBatch.clock() || batch.visibleThrough() < getVisibleThrough()) {
      throw new IllegalStateException(
          "a batch with clock %d and visibleThrough %d follows one with %d and %d"
              .formatted(
                  batch.clock(), batch.visibleThrough(), lastBatch.clock(), getVisibleThrough()));
    }
    for (Entry entry : listEntries(batch.pendingEntries())) {
      pendingEntries.putLast(new EntryId(entry), new LoggedEntry(entry, batch.clock()));
    }
    for (Entry entry : listEntries(batch.savedEntries())) {
      savedRows.mergeRow(entry);
      pendingEntries.remove(new EntryId(entry));
    }
    while (!pendingEntries.isEmpty()
        && pendingEntries.firstEntry().getValue().batchClock() < batch.oldestPendingClock()) {
      pendingEntries.pollFirstEntry();
    }
    if (!batch.savedEntries().isEmpty()) {
      batchesWithSavedEntries.add(batch);
    }
    lastBatch = batch;
    provenComplete = batch.diskComplete();
  }

  /** Stores a row outside the log, as a snapshot import or a flush of the row store does. */
  void persistRow(Entry entry) {
    savedRows.mergeRow(entry);
  }

  /** Deletes as much of the log as the contract of the replay floor allows. */
  public void truncateLog() {
    raiseReplayFloor(Math.min(getVisibleThrough(), lastBatch.oldestPendingClock() - 1));
    while (!batchesWithSavedEntries.isEmpty()
        && batchesWithSavedEntries.getFirst().clock() <= replayFloor) {
      batchesWithSavedEntries.removeFirst();
    }
  }

  public void raiseReplayFloor(long clock) {
    replayFloor = Math.max(replayFloor, clock);
  }

  /** Removes the proof that the disk is current, as a reboot does. */
  public void discardCompletenessProof() {
    provenComplete = false;
  }

  public RecoveredState recoverState() {
    List<Entry> entries = pendingEntries.values().stream().map(LoggedEntry::entry).toList();
    return new RecoveredState(lastBatch.clock(), getVisibleThrough(), provenComplete, entries);
  }

  /** Returns the saved entries of the batches whose clock exceeds {@code sinceClock}. */
  public List<Entry> replayLog(long sinceClock) {
    List<Entry> entries = new ArrayList<>();
    for (LogBatch batch : batchesWithSavedEntries) {
      if (batch.clock() > sinceClock) {
        entries.addAll(listEntries(batch.savedEntries()));
      }
    }
    return entries;
  }

  /** Returns whether recovery would find this version, or a higher one that is saved. */
  public boolean holdsVersion(int keyIndex, long version) {
    return savedRows.getVersion(keyIndex) >= version
        || pendingEntries.containsKey(new EntryId(keyIndex, version));
  }

  private static List<Entry> listEntries(List<? extends Payload> payloads) {
    return payloads.stream().flatMap(payload -> payload.getEntries().stream()).toList();
  }

  RowTable copySavedRows() {
    return new RowTable(savedRows);
  }

  public long getVisibleThrough() {
    return lastBatch.visibleThrough();
  }

  public long getReplayFloor() {
    return replayFloor;
  }

  public boolean isProvenComplete() {
    return provenComplete;
  }
}
