package dev.currant.core.gate;

import dev.currant.core.api.DeferredAnswers;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.due.DueClock;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.move.LocalSlots;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.CommitClocks;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.purge.PurgeBound;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.core.wire.HoldRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the watermarks say about one read, taken before its row is read. Reusable; owned by one
 * reader thread.
 */
final class GateCheck {
  /** The gap of a read that only the replica thread can decide. */
  static final long BLOCKED = Long.MAX_VALUE;

  static final int NO_BUCKET = -1;

  GateSnapshot snapshot;
  long nowNanos;
  long startNanos;
  byte[] keyBuffer = {};
  int keyOffset;
  int keyLength;
  int slot;
  double confidence;
  boolean isFallback;
  boolean renewsErrorBudget;
  @Nullable DeferredAnswers deferredAnswers;

  /** The unproven time before the read's start, or {@link #BLOCKED}. */
  long gapNanos;

  /** The key's bucket if the read needs an adaptive hold and has none of its own. */
  int unheldBucket;

  /**
   * Whether the read relies on its key's own adaptive hold. Such keys are hot, so they are neither
   * estimated nor counted in the calibration of the others.
   */
  boolean keyHeld;

  /** Whether only its risk kept the read from an estimate, which more calibration can change. */
  boolean refusedForRisk;

  /** Whether the error budget had no room for an estimate. It may have again after the wait. */
  boolean refusedForBudget;

  /** The committed purge bound before the row was read. */
  private long committedPurgeBound;

  private SlotView slotView;

  private final PurgeBound purgeBound;
  private final LocalSlots slots;
  private final DueClock dueClock;
  private final Gate gate;
  private final EntryTable table;
  private final CommitClocks commitClocks;
  private final boolean isReadReplica;
  private final boolean holdsAdaptive;

  GateCheck(Gate gate, EntryTable table, LocalReplica local) {
    this.purgeBound = local.purgeBound;
    this.slots = local.slots;
    this.slotView = slots.getView();
    this.dueClock = local.recentVersions.clock;
    this.gate = gate;
    this.table = table;
    this.commitClocks = local.commitClocks;
    this.isReadReplica = local.config.isReadReplica();
    this.holdsAdaptive = gate.heldKeys.isEnabled();
    this.snapshot = gate.getSnapshot();
  }

  /** {@code batchSnapshot} must have been read after {@code batchNanos}. */
  void measureGap(
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      int slot,
      RequestOptions options,
      long batchNanos,
      GateSnapshot batchSnapshot) {
    this.snapshot = batchSnapshot;
    this.nowNanos = batchNanos;
    this.slot = slot;
    this.confidence = options.confidence;
    this.isFallback = options.isFallback;
    this.renewsErrorBudget = options.renewsErrorBudget;
    this.deferredAnswers = options.deferredAnswers;
    this.unheldBucket = NO_BUCKET;
    this.keyHeld = false;
    this.refusedForRisk = false;
    this.refusedForBudget = false;
    beginRowRead();
    this.startNanos = batchNanos + options.lostNanos;
    boolean usesBaseHorizon =
        options.includesSettledRows() && snapshot.baseHorizonNanos() < snapshot.horizonNanos();
    gapNanos =
        startNanos - (usesBaseHorizon ? snapshot.baseHorizonNanos() : snapshot.horizonNanos());
    if (gapNanos > 0 && options.provenByEcho && !usesBaseHorizon) {
      gapNanos = 0;
    } else if (gapNanos > 0) {
      // Only the audit of an estimate needs the key, and storing a reference costs a GC barrier.
      this.keyBuffer = keyBuffer;
      this.keyOffset = keyOffset;
      this.keyLength = keyLength;
    }
    if (gapNanos > 0 && holdsAdaptive && confidence > 0 && !options.quorum) {
      int bucket = HoldRecord.findBucket(keyBuffer, keyOffset, keyLength);
      keyHeld = gate.heldKeys.renewIfHeld(bucket);
      snapshot = gate.getSnapshot();
      gapNanos = startNanos - snapshot.getHorizonNanos(keyHeld);
      unheldBucket = keyHeld ? NO_BUCKET : bucket;
    }
    if (options.quorum || !isSessionCovered(options, snapshot)) {
      gapNanos = BLOCKED;
    } else if (options.includesSettledRows()
        ? awaitsSettledEntry()
        : awaitsPendingEntry(table, snapshot, startNanos, slot)) {
      gapNanos = confidence == 0 ? Times.DISTANT_FUTURE : BLOCKED;
    }
  }

  /** Returns whether an entry pending in the slot may have taken effect before the start. */
  private boolean awaitsSettledEntry() {
    return (dueClock.mayHavePassed(table.getEarliestDueNanos(), startNanos)
            || slotView.isClosed(slot))
        && (awaitsPendingEntry(table, snapshot, startNanos, slot)
            || table.mayHaveSettledEntry(slot, startNanos));
  }

  /** Returns whether an entry pending in the slot may have been acknowledged before the start. */
  static boolean awaitsPendingEntry(
      EntryTable table, GateSnapshot snapshot, long startNanos, int slot) {
    return (startNanos > snapshot.pendingGateNanos() || table.hasAdvancedGates())
        && table.isSlotGated(slot);
  }

  /** Returns whether every entry of this slot that the session can have seen is visible. */
  boolean isSessionCovered(RequestOptions options, GateSnapshot current) {
    return options.sessionClock <= current.visibleThrough()
        || (options.sessionClock <= current.streamClock() && !table.isSlotPending(slot));
  }

  /** Returns whether some row could pass, so that reading it is worthwhile. */
  boolean mayAnswer() {
    return gapNanos <= 0
        || (gapNanos != BLOCKED
            && (confidence == 0
                || (confidence < 1 && !keyHeld && gapNanos <= snapshot.model().getMaxGapNanos())));
  }

  /** Call this before the row is read. A later bound may lie above a row that the read missed. */
  void beginRowRead() {
    committedPurgeBound = purgeBound.getCommittedBound();
    if (!isSlotViewCurrent()) {
      slotView = slots.getView();
    }
  }

  /** Returns false if a move has taken a step since {@link #beginRowRead}. */
  boolean isSlotViewCurrent() {
    return slotView.equals(slots.getView());
  }

  /** Returns whether the slot's ownership lets this replica return {@code row}. */
  boolean isSlotServed(Row row) {
    return isSlotViewCurrent()
        && slotView.canRead(slot)
        && !(row.valueLength == Row.NO_VALUE
            && slotView.awaitsOpening(slot, row.version, committedPurgeBound));
  }

  /**
   * Selects the version for a read without a token. An estimate's audit expects the newest version,
   * and the destination of a closed slot knows no due time. A key without a value reports the purge
   * bound, so no version up to that may be left out.
   */
  void selectVersion(VersionSelector selector, RequestOptions options, long minVersion) {
    selector.selectVersion(
        startNanos,
        Math.max(Math.max(options.sessionClock, options.seenClock), purgeBound.getKnownBound()),
        gapNanos > 0 || slotView.isClosed(slot) ? VersionSelector.NEWEST_VERSION : minVersion);
  }

  /**
   * Returns the value of {@code ReadResult.commitClock} for an unexpired row. Every voter of a
   * region accepts the current clock of another, so a voter's proven reads skip the search.
   */
  long findCommitClock(Row row) {
    return isReadReplica || isUnproven()
        ? commitClocks.findCommitClock(row)
        : CommitClocks.CURRENT_CLOCK;
  }

  /** Returns whether this read replica's token for {@code row} could fail the session in a cut. */
  boolean needsVoterForRow(Row row, RequestOptions options) {
    return isReadReplica
        && isUnproven()
        && gate.reachability.isCutSuspected()
        && gate.reachability.isRegionVoterReachable()
        && !(options.senderPrefersVoter && gate.reachability.isCutOff())
        && (commitClocks.findCommitClock(row) > snapshot.streamClock() || row.isDeadlineFinal());
  }

  /** Returns whether the session may be ahead of this read replica until a cut ends. */
  boolean needsVoterForSession(RequestOptions options) {
    return isReadReplica
        && isUnproven()
        && !options.quorum
        && (gate.reachability.isRegionVoterReachable() || gate.reachability.isCutOff())
        && !isSessionCovered(options, snapshot);
  }

  private boolean isUnproven() {
    return confidence == 0 && startNanos > snapshot.horizonNanos();
  }

  /** Returns why a read that the gate has refused must wait. */
  WaitReason findWaitReason(RequestOptions options) {
    if (options.quorum) {
      return WaitReason.QUORUM;
    } else if (!isSessionCovered(options, snapshot)) {
      return WaitReason.SESSION;
    }
    return gapNanos == BLOCKED
            && startNanos <= snapshot.getHorizonNanos(keyHeld, options.includesSettledRows())
        ? WaitReason.PENDING_WRITE
        : WaitReason.WATERMARK;
  }

  /** Returns whether the row must be read again once the highest purge bound is committed. */
  boolean awaitsPurgeBound(Row row) {
    return row.valueLength == Row.NO_VALUE
        && Math.max(row.version, committedPurgeBound) < purgeBound.getKnownBound();
  }

  /** Makes the version independent of whether this replica has removed the tombstone yet. */
  void reportPurgeBound(Row row) {
    if (row.valueLength == Row.NO_VALUE) {
      row.version = Math.max(row.version, slotView.getPurgeBound(slot, committedPurgeBound));
    }
  }

  long getShardClock() {
    return nowNanos + snapshot.shardOffsetNanos();
  }

  /** Returns the gap that a read starting now has if its key has no adaptive hold. */
  long getUnheldGapNanos() {
    return nowNanos - snapshot.horizonNanos();
  }

  /** Returns for how long within {@code gap} an acknowledged write is likely to be missing. */
  long computeExposure(long gap) {
    long readNanos = Math.max(nowNanos, snapshot.horizonNanos() + gap);
    return Math.clamp(readNanos - snapshot.expectedHorizonNanos(), gap / 2, gap);
  }
}
