package dev.currant.core.move;

import dev.currant.core.purge.PurgeBound;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's knowledge of its shard's slots. A control row takes effect when it arrives, while
 * it is still pending, so a read that has passed the gate obeys every acknowledged one. Owned by
 * the replica thread, except {@link #getView} and the methods of {@link SlotAccess}.
 */
public final class LocalSlots implements SlotAccess {
  public final int shardIndex;
  public final SlotCopies copies;
  private final MoveState initialState;
  private final Runnable leaseBreaker;

  /** Whether a reshard added this shard to a cluster that was already answering reads. */
  public final boolean isAddedShard;

  public final MoveTransport transport;
  private final PurgeBound purgeBound;
  private volatile SlotView view;
  private final Map<Integer, Integer> finalAttemptsByEpoch = new ConcurrentHashMap<>();
  private CompletedMoves completedMoves = CompletedMoves.NONE;
  private BitSet fencedSlots = new BitSet();
  private volatile int openedEpoch;
  private long highestBallot;
  private long knownVersion;

  /** {@code leaseBreaker} ends the renewal of every lease. */
  public LocalSlots(MoveEnvironment environment, Runnable leaseBreaker, PurgeBound purgeBound) {
    this.purgeBound = purgeBound;
    this.shardIndex = environment.shardIndex();
    this.copies = environment.copies();
    this.initialState = MoveState.createInitial(environment.initialSlots());
    this.isAddedShard = environment.initialSlots().isEmpty();
    this.leaseBreaker = leaseBreaker;
    this.transport = environment.transport();
    this.view =
        new SlotView(
            initialState,
            initialState,
            copies.getManifest(),
            copies.getDeferredSlots(),
            completedMoves,
            fencedSlots);
    getControlRows().forEach(this::observePayload);
  }

  public SlotView getView() {
    return view;
  }

  /** Stops serving the slots whose control rows are behind {@code moves}. */
  public void setCompletedMoves(CompletedMoves moves) {
    completedMoves = moves;
    publishView(view.known);
  }

  /** Sets the slots that another shard may own, whatever the control rows say. */
  public void setFencedSlots(BitSet slots) {
    fencedSlots = slots;
    publishView(view.known);
    leaseBreaker.run();
  }

  /** Returns the committed control rows. */
  public List<Entry> getControlRows() {
    return copies.getManifest().getControlRows();
  }

  /** Applies {@code payload} if it is a control row, whether or not it is committed. */
  public void observePayload(Payload payload) {
    if (!(payload instanceof Entry row && row.isControl())) {
      return;
    }
    switch (ControlValue.decodeRow(row)) {
      case ControlValue.Promise promise ->
          highestBallot = Math.max(highestBallot, promise.ballot());
      case MoveState state -> {
        highestBallot = Math.max(highestBallot, state.ballot());
        if (state.isAfter(view.known)) {
          knownVersion = row.getVersion();
          publishView(state);
        }
      }
    }
  }

  /** Installs a committed control row, and returns whether it raised its register. */
  public boolean installControlRow(Entry row) {
    observePayload(row);
    boolean raised = copies.installControlRow(row);
    refreshView();
    return raised;
  }

  /** Returns whether a pending {@code payload} must not get this replica's vote now. */
  public boolean withholdsVote(Payload payload) {
    SlotView current = view;
    if (payload instanceof Entry row && row.isControl()) {
      return ControlValue.decodeRow(row) instanceof MoveState state
          && state.phase() == MovePhase.READABLE
          && state.isAfter(current.committed)
          && (current.incompleteSlots.intersects(state.move().slots())
              || (current.known.phase() == MovePhase.READABLE
                  && state.lossSequence() < current.known.lossSequence()));
    }
    return payload.hasRowIn(current.closedSlots);
  }

  /** As {@link #getEpoch}, without pending steps. Rows of a later epoch are obsolete here. */
  public int getCommittedEpoch(int slot) {
    return view.committed.ownership().getValue(slot).epoch();
  }

  public boolean refusesWrite(Payload payload) {
    return payload.hasRowIn(view.unwritableSlots);
  }

  public boolean hasClosedSlots() {
    return !view.closedSlots.isEmpty();
  }

  /** Returns whether {@link SlotManifest#isObsolete} holds for a row of {@code payload}. */
  public boolean hasObsoleteRow(Payload payload) {
    SlotManifest manifest = view.manifest;
    if (payload instanceof Entry row) {
      return manifest.isObsolete(row);
    }
    for (int index = 0; manifest.state != null && index < payload.getEntryCount(); index++) {
      if (manifest.isObsolete(payload.getEntrySlot(index), payload.getVersion())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a move after {@code epoch} brought a slot of {@code payload} to this shard. */
  public boolean hasRowAcquiredAfter(Payload payload, int epoch) {
    MoveState state = view.committed;
    if (state.getSettledEpoch() <= epoch || payload.isControl()) {
      return false;
    }
    for (int index = 0; index < payload.getEntryCount(); index++) {
      SlotOwnership ownership = state.ownership().getValue(payload.getEntrySlot(index));
      if (ownership.owned() && ownership.epoch() > epoch) {
        return true;
      }
    }
    return false;
  }

  public List<Entry> removeObsoleteRows(Payload payload) {
    return payload.getEntries().stream().filter(row -> !hasObsoleteRow(row)).toList();
  }

  @Override
  public boolean hasAllCopies() {
    return view.incompleteSlots.isEmpty();
  }

  /** Returns the owned slots whose earlier owners had purged beyond {@code bound}. */
  public BitSet selectSlotsPurgedBeyond(long bound) {
    return view.committed
        .ownership()
        .selectSlots(owner -> owner.owned() && owner.purges().bound() > bound);
  }

  /** Returns the owned slots that an earlier owner held after its erasure or forced recovery. */
  public BitSet selectSlotsWithInheritedLoss() {
    return view.committed
        .ownership()
        .selectSlots(owner -> owner.owned() && !owner.purges().losses().isEmpty());
  }

  /** See {@link SlotManifest#hasHandoffAfter}. */
  public boolean hasHandoffAfter(long clock) {
    return view.manifest.hasHandoffAfter(clock);
  }

  /** See {@link SlotManifest#hasOpeningAfter}. */
  public boolean hasOpeningAfter(long clock) {
    return view.manifest.hasOpeningAfter(clock);
  }

  /** Adopts the copies and deletions that other threads have completed. */
  public void refreshView() {
    if (!copies.getManifest().equals(view.manifest)
        || !copies.getDeferredSlots().equals(view.deferredSlots)) {
      publishView(view.known);
    }
  }

  public long getHighestBallot() {
    return highestBallot;
  }

  /** Returns the version of the first control row that had the highest state. */
  public long getKnownVersion() {
    return knownVersion;
  }

  /** Does nothing after the release, which drops the rows that still waited for the log. */
  public void recordFinalRows(MoveState state) {
    if (getCommittedEpoch(state.move().slots().nextSetBit(0)) < state.getEpoch()) {
      finalAttemptsByEpoch.put(state.getEpoch(), state.attempt());
    }
  }

  public void recordOpening(int epoch) {
    openedEpoch = epoch;
  }

  private void publishView(MoveState known) {
    SlotManifest manifest = copies.getManifest();
    BitSet releasedSlots =
        view.readOwnership
            .combineWith(
                known.ownership(), (last, next) -> last.owned() && next.epoch() > last.epoch())
            .selectSlots(released -> released);
    boolean raisesPurgeBound =
        known.isAfter(view.known)
            && view.known.phase() == MovePhase.READABLE
            && purgeBound.getKnownBound() > 0;
    view =
        new SlotView(
            known,
            manifest.state == null ? initialState : manifest.state,
            manifest,
            copies.getDeferredSlots(),
            completedMoves,
            fencedSlots);
    if (!releasedSlots.isEmpty() || raisesPurgeBound) {
      leaseBreaker.run();
    }
  }

  @Override
  public boolean canRead(int slot) {
    return view.canRead(slot);
  }

  @Override
  public boolean canWrite(int slot) {
    return !view.unwritableSlots.get(slot);
  }

  @Override
  public boolean isInHandoff(int slot) {
    SlotView current = view;
    return current.unwritableSlots.get(slot) && current.readOwnership.getValue(slot).owned();
  }

  @Override
  public int getEpoch(int slot) {
    return view.known.ownership().getValue(slot).epoch();
  }

  @Override
  public int findReadableEnd(int firstSlot) {
    SlotView current = view;
    SlotRangeMap<SlotOwnership> ownership = current.known.ownership();
    int epoch = ownership.getValue(firstSlot).epoch();
    int epochEnd = ownership.selectSlots(each -> each.epoch() == epoch).nextClearBit(firstSlot);
    int endSlot = firstSlot;
    while (endSlot < epochEnd && current.canRead(endSlot)) {
      endSlot++;
    }
    return endSlot;
  }

  @Override
  public long getHandoffClock(int slot) {
    return view.readOwnership.getValue(slot).handoffClock();
  }

  @Override
  public long getInheritedReaderClock(int slot) {
    return view.known.ownership().getValue(slot).purges().readerClock();
  }

  @Override
  public List<ShardLoss> getInheritedLosses(int slot) {
    return view.known.ownership().getValue(slot).purges().losses();
  }

  @Override
  public int getHandoffLossSequence(int slot) {
    return view.readOwnership.getValue(slot).lossSequence();
  }

  @Override
  public int getMoveEpoch() {
    return view.known.getEpoch();
  }

  @Override
  public MovePhase getMovePhase() {
    return view.known.phase();
  }

  @Override
  public long getFenceClock() {
    return view.known.fenceClock();
  }

  @Override
  public @Nullable SlotMove findCompletedMove() {
    MoveState committed = view.committed;
    boolean isOpen = committed.phase() == MovePhase.OPEN || committed.getEpoch() == openedEpoch;
    return isOpen && committed.getEpoch() > 0 ? committed.move() : null;
  }

  @Override
  public boolean blocksPurge() {
    SlotView current = view;
    MovePhase phase = current.known.phase();
    return (phase != MovePhase.RELEASED && phase != MovePhase.OPEN)
        || current.known.isAfter(current.committed)
        || current.manifest.hasSlotsInTransit();
  }

  @Override
  public boolean canDonate(int epoch) {
    SlotView current = view;
    return current.committed.getEpoch() == epoch
        && current.committed.phase().isBetween(MovePhase.COPYING, MovePhase.COMMITTED)
        && !current
            .manifest
            .selectIncompleteSlots(current.committed.ownership())
            .intersects(current.committed.move().slots());
  }

  @Override
  public int getLossSequence() {
    return purgeBound.getLossSequence();
  }

  @Override
  public int getFinalAttempt(int epoch) {
    return finalAttemptsByEpoch.getOrDefault(epoch, NOT_FINAL);
  }

  @Override
  public boolean hasLoggedFinalRows(int slot) {
    SlotOwnership ownership = view.known.ownership().getValue(slot);
    return !ownership.owned()
        && ownership.epoch() > 0
        && getFinalAttempt(ownership.epoch()) == ownership.attempt();
  }

  @Override
  public long getInheritedPurgeBound(int slot) {
    return view.getPurgeBound(slot, 0);
  }
}
