package dev.currant.simulation.storage;

import dev.currant.core.move.ControlValue;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.RecoveredState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The durable contents of one data directory: what a power loss leaves. */
public final class Disk {
  private record EntryId(int keyIndex, long version, boolean isReservation) {
    EntryId(Entry entry) {
      this(KeySpace.decodeKeyIndex(entry.getKey()), entry.getVersion(), entry.isReservation());
    }
  }

  private record LoggedEntry(Entry entry, long batchClock) {}

  private final RowTable committedRows;
  private final ArrayDeque<LogBatch> retainedBatches = new ArrayDeque<>();

  /** Exactly the entries that recovery returns as pending, in the order of their batches. */
  private final LinkedHashMap<EntryId, LoggedEntry> pendingEntries = new LinkedHashMap<>();

  private LogBatch lastBatch = new LogBatch(0, 0, 0, false, List.of(), List.of());
  private long replayFloor;
  private long truncatedThrough;
  private long installedThrough;
  private SlotManifest manifest = SlotManifest.EMPTY;

  /** The logged control rows, which recovery installs on top of the manifest. */
  private final List<Entry> controlRows = new ArrayList<>();

  private PurgeState purgeState = PurgeState.NONE;
  private @Nullable MoveState latestMoveState;
  private @Nullable PurgeState stateAfterDiscard;
  private boolean provenComplete;
  private long isolationClock;
  private boolean hasShardData;
  private int featureLevel = FeatureLevel.RELEASE_0_2;

  public Disk(int keyCount) {
    this.committedRows = new RowTable(keyCount);
  }

  /** Creates a backup of {@code original}. A backup carries no proof of completeness. */
  public Disk(Disk original) {
    this.committedRows = new RowTable(original.committedRows);
    this.retainedBatches.addAll(original.retainedBatches);
    this.pendingEntries.putAll(original.pendingEntries);
    this.lastBatch = original.lastBatch;
    this.replayFloor = original.replayFloor;
    this.truncatedThrough = original.truncatedThrough;
    this.installedThrough = original.installedThrough;
    this.manifest = original.manifest;
    this.controlRows.addAll(original.controlRows);
    this.purgeState = original.purgeState;
    this.latestMoveState = original.latestMoveState;
    this.hasShardData = original.hasShardData;
    this.featureLevel = original.featureLevel;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  public void raiseFeatureLevel(int level) {
    featureLevel = Math.max(featureLevel, level);
  }

  /** Makes this empty disk that of a member of a shard that has just been created. */
  public void joinNewShard(PurgeState initialState) {
    purgeState = initialState;
    hasShardData = true;
  }

  void persistBatch(LogBatch batch, Predicate<Entry> isSkippedByRecovery) {
    if (batch.clock() <= lastBatch.clock() || batch.visibleThrough() < getVisibleThrough()) {
      throw new IllegalStateException(
          "a batch with clock %d and visibleThrough %d follows one with %d and %d"
              .formatted(
                  batch.clock(), batch.visibleThrough(), lastBatch.clock(), getVisibleThrough()));
    }
    for (Entry entry : listEntries(batch.pendingEntries())) {
      observeMoveState(entry);
      pendingEntries.putLast(new EntryId(entry), new LoggedEntry(entry, batch.clock()));
    }
    for (Entry entry : listEntries(batch.committedEntries())) {
      if (entry.isControl()) {
        controlRows.add(entry);
        observeMoveState(entry);
      } else if (!isSkippedByRecovery.test(entry)) {
        committedRows.mergeRow(entry);
      }
      pendingEntries.remove(new EntryId(entry));
    }
    while (!pendingEntries.isEmpty()
        && pendingEntries.firstEntry().getValue().batchClock() < batch.oldestPendingClock()) {
      pendingEntries.pollFirstEntry();
    }
    if (!batch.committedEntries().isEmpty()) {
      // A reader of changes must be able to stop before a batch that is not installed yet.
      if (lastBatch.committedEntries().isEmpty()) {
        retainedBatches.add(lastBatch);
      }
      retainedBatches.add(batch);
    }
    installedThrough = lastBatch.visibleThrough();
    lastBatch = batch;
    purgeState = purgeState.mergeState(batch.purgeState());
    provenComplete = batch.diskComplete();
    hasShardData |= batch.diskComplete() || batch.visibleThrough() > 0;
  }

  /** Stores a row outside the log, as a snapshot import or a flush of the row store does. */
  void persistRow(Entry entry) {
    committedRows.mergeRow(entry);
  }

  /** Deletes as much of the log as the contract of the replay floor allows. */
  public void truncateLog() {
    raiseReplayFloor(Math.min(getVisibleThrough(), lastBatch.oldestPendingClock() - 1));
    truncatedThrough = replayFloor;
    while (!retainedBatches.isEmpty() && retainedBatches.getFirst().clock() <= replayFloor) {
      retainedBatches.removeFirst();
    }
  }

  public void raiseReplayFloor(long clock) {
    replayFloor = Math.max(replayFloor, clock);
  }

  /** Removes the proof that the disk is current, as a reboot does. */
  public void discardCompletenessProof() {
    provenComplete = false;
    isolationClock = 0;
  }

  void setIsolationClock(long clock) {
    isolationClock = clock;
  }

  public RecoveredState recoverState() {
    List<Entry> entries = pendingEntries.values().stream().map(LoggedEntry::entry).toList();
    return new RecoveredState(
        lastBatch.clock(),
        getVisibleThrough(),
        provenComplete,
        entries,
        purgeState,
        hasShardData,
        provenComplete ? isolationClock : 0);
  }

  /** Returns the committed entries of the batches whose clock exceeds {@code sinceClock}. */
  public List<Entry> replayLog(long sinceClock) {
    List<Entry> entries = new ArrayList<>();
    for (LogBatch batch : retainedBatches) {
      if (batch.clock() > sinceClock) {
        entries.addAll(listEntries(batch.committedEntries()));
      }
    }
    return entries;
  }

  /** Returns the batches from {@code firstClock} on, except most of those that commit nothing. */
  public List<LogBatch> listBatchesFrom(long firstClock) {
    return Stream.concat(
            retainedBatches.stream(),
            Stream.of(lastBatch).filter(batch -> batch.committedEntries().isEmpty()))
        .filter(batch -> batch.clock() >= firstClock)
        .toList();
  }

  /** Returns the clock up to which the retention has deleted the log. */
  public long getTruncatedThrough() {
    return truncatedThrough;
  }

  /** Returns a durable {@code visibleThrough} all of whose rows are installed. */
  public long getInstalledThrough() {
    return installedThrough;
  }

  /**
   * Returns whether recovery would find this version, a higher one that is committed, or a higher
   * result, which includes it.
   */
  public boolean holdsVersion(int keyIndex, long version) {
    return committedRows.getVersion(keyIndex) >= version
        || pendingEntries.containsKey(new EntryId(keyIndex, version, /* isReservation= */ false))
        || pendingEntries.entrySet().stream()
            .anyMatch(
                pending ->
                    pending.getKey().keyIndex() == keyIndex
                        && pending.getKey().version() > version
                        && pending.getValue().entry().isResult());
  }

  private static List<Entry> listEntries(List<? extends Payload> payloads) {
    return payloads.stream().flatMap(payload -> payload.getEntries().stream()).toList();
  }

  void removeTombstones(long bound, BooleanSupplier selector) {
    committedRows.removeTombstones(bound, selector);
  }

  void markForDiscard(PurgeState state) {
    stateAfterDiscard = state;
  }

  /** Returns the empty disk that the next start finds instead of this one, or null. */
  public @Nullable Disk createReplacement() {
    if (stateAfterDiscard == null) {
      return null;
    }
    Disk replacement = new Disk(committedRows.getKeyCount());
    replacement.featureLevel = featureLevel;
    replacement.purgeState = stateAfterDiscard;
    return replacement;
  }

  public PurgeState getPurgeState() {
    return purgeState;
  }

  /** Returns the highest purge bound of the earlier owners of {@code slot}, or 0. */
  public long getInheritedPurgeBound(int slot) {
    return latestMoveState == null ? 0 : latestMoveState.getInheritedPurgeBound(slot);
  }

  private void observeMoveState(Entry entry) {
    if (entry.isControl()
        && !entry.isExpiryLimit()
        && ControlValue.decodeRow(entry) instanceof MoveState state
        && (latestMoveState == null || state.isAfter(latestMoveState))) {
      latestMoveState = state;
    }
  }

  public boolean hasRow(int keyIndex) {
    return committedRows.getRow(keyIndex) != null;
  }

  void writeManifest(SlotManifest newManifest) {
    manifest = newManifest;
    manifest.getControlRows().forEach(this::observeMoveState);
  }

  void deleteRows(BitSet slots) {
    committedRows.deleteRows(slots);
  }

  public SlotManifest getManifest() {
    return manifest;
  }

  List<Entry> getControlRows() {
    return controlRows;
  }

  RowTable copyCommittedRows() {
    return new RowTable(committedRows);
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
