package dev.currant.core.handoff;

import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.MoveMessage;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotMove;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.CatchUp;
import dev.currant.core.replication.ControlEntries;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this member's part in its shard's current move. Owned by the replica thread. */
public final class SlotMover {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotMover.class);
  private static final long POLL_INTERVAL_NANOS = 5 * Times.MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ControlEntries entries;
  private final CatchUp catchUp;
  private final LongSupplier causalHorizon;
  private final LostCopies lostCopies;
  private final SourceFence sourceFence;
  private final CopyFetcher fetcher;
  private @Nullable SlotMove activeMove;
  private @Nullable MoveRole role;
  private @Nullable MissedMoves missedMoves;
  private SlotView lastView;

  public SlotMover(
      LocalReplica local,
      PeerSet peers,
      ControlEntries entries,
      CatchUp catchUp,
      RowStore.HistoryUpdater historyUpdater,
      LongSupplier causalHorizon) {
    this.causalHorizon = causalHorizon;
    this.local = local;
    this.peers = peers;
    this.entries = entries;
    this.catchUp = catchUp;
    this.lostCopies = new LostCopies(local);
    this.sourceFence = new SourceFence(local);
    this.fetcher = new CopyFetcher(local, peers, historyUpdater, lostCopies);
    this.lastView = local.slots.getView();
    local.purgeBound.setLossListener(this::handleLoss);
  }

  private void handleLoss() {
    sourceFence.updateFence();
    entries.abandonUnwritableRows();
  }

  /** See {@code Replica.setActiveMove}. */
  public void setActiveMove(@Nullable SlotMove move, CompletedMoves completedMoves) {
    activeMove = move;
    local.slots.setCompletedMoves(completedMoves);
    sourceFence.setActiveMove(move);
    missedMoves =
        new MissedMoves(
            completedMoves,
            move == null ? Integer.MAX_VALUE : move.epoch() - 1,
            new ControlWriter(local, peers, entries));
  }

  /** See {@code Replica.receiveMoveMessage}. Thread-safe. */
  public void receiveMessage(byte[] encoded) {
    MoveMessage message = MoveMessage.decodeFrom(ByteBuffer.wrap(encoded));
    local.executeUnlessStopped(
        () -> {
          if (role != null) {
            role.receiveMessage(message, local.getNowNanos());
          }
        });
  }

  /** Takes the steps that are due, and returns when to call it again. */
  public long advanceMove(long nowNanos) {
    local.slots.refreshView();
    sourceFence.updateFence();
    if (missedMoves != null && missedMoves.advanceRepair(local.slots.getView().known, nowNanos)) {
      missedMoves = null;
    }
    lostCopies.abandonRowsIfLost(
        role instanceof DestinationRole current && current.hasSourceReleased(), nowNanos);
    updateRole();
    if (role != null) {
      role.advanceMove(nowNanos);
    }
    SourceCopy copy = null;
    if (role instanceof DestinationRole destination) {
      destination.copy.recordCausalHorizon(causalHorizon.getAsLong());
      copy = destination.copy.isNeeded() ? destination.copy : null;
    }
    // A catch-up that imports a snapshot brings the copies too.
    fetcher.startFetchIfNeeded(copy, catchUp.getDonorIndex() < 0, nowNanos);
    SlotView view = local.slots.getView();
    if (!view.equals(lastView)) {
      if (view.known.isAfter(lastView.known)) {
        LOGGER.info(
            "Move {}, attempt {}: {}",
            view.known.getEpoch(),
            view.known.attempt(),
            view.known.phase());
      }
      lastView = view;
      entries.castWithheldVotes();
    }
    return role == null && missedMoves == null
        ? Times.DISTANT_FUTURE
        : nowNanos + POLL_INTERVAL_NANOS;
  }

  /** See {@code Replica.forceRecovery}. */
  public void permitCopyLoss() {
    lostCopies.permitLoss();
  }

  public void cancelFetch() {
    fetcher.cancelFetch();
  }

  /** Adds the fields of {@code INFO}. */
  public void describeStatus(Map<String, String> status) {
    MoveState known = local.slots.getView().known;
    MoveState state =
        role != null && role.getMove().epoch() > known.getEpoch()
            ? known.beginAttempt(role.getMove(), 1)
            : known;
    int slotCount = state.move().slots().cardinality();
    status.put("move_epoch", Integer.toString(state.getEpoch()));
    status.put("move_phase", state.phase().name().toLowerCase(Locale.ROOT));
    status.put("move_attempt", Integer.toString(state.attempt()));
    status.put("move_total_slots", Integer.toString(slotCount));
    status.put(
        "move_incomplete_slots",
        Integer.toString(local.slots.getView().incompleteSlots.cardinality()));
    status.put(
        "move_copied_slots",
        Integer.toString(
            role instanceof DestinationRole destination ? destination.copy.countCopiedSlots() : 0));
  }

  private void updateRole() {
    SlotMove move = findCurrentMove();
    if (move == null) {
      role = null;
    } else if (role == null || role.getMove().epoch() != move.epoch()) {
      if (move.destinationShard() == local.slots.shardIndex) {
        role = new DestinationRole(move, local, peers, entries);
      } else {
        role =
            local.config.isReadReplica()
                ? null
                : new SourceRole(move, local, peers, entries, sourceFence);
      }
    }
  }

  /** A move that the control rows show as unfinished continues whatever the topology says. */
  private @Nullable SlotMove findCurrentMove() {
    MoveState known = local.slots.getView().known;
    if (activeMove != null && missedMoves == null && activeMove.epoch() >= known.getEpoch()) {
      return activeMove;
    }
    return known.phase() == MovePhase.RELEASED
            || (known.phase() == MovePhase.OPEN && !known.isAfter(local.slots.getView().committed))
        ? null
        : known.move();
  }
}
