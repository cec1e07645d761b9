package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.core.wire.GrantRecord;
import dev.currant.core.wire.ReservationRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A voter's part of atomic updates. The sequencer reserves a key for a version at W voters, and
 * computes the <em>result</em> at that version from the highest lower entry that it knows, the
 * <em>base</em>. These rules keep any entry between the two from taking effect:
 *
 * <ol>
 *   <li><b>Grant</b> a reservation once it is flushed, after all earlier votes in the same stream.
 *   <li><b>Withhold</b> the vote for an entry below a held reservation.
 *   <li><b>End</b> a reservation when a result at or above it commits, or by {@link
 *       OverdueReservations}.
 *   <li><b>Discard</b> an entry below a committed result, and a result below a row that has ended a
 *       reservation. The peers follow once they have a higher row.
 *   <li><b>Recover</b> reservations from the log and from the donors' streams.
 * </ol>
 *
 * <p>Owned by the replica thread. See journal/atomic-updates.md.
 */
public final class VoterRules {
  private static final long REVIEW_INTERVAL_NANOS = 10 * Times.MILLISECOND;

  /** A slower {@link RowCheck} is repeated. The table remembers an ended reservation for longer. */
  private static final long ROW_CHECK_TIMEOUT_NANOS = Times.SECOND;

  final EntryDiscarder discarder;

  private final LocalReplica local;
  private final EntryTable table;
  private final GroupCommit commit;
  private final ReservationTable reservations;
  private final OverdueReservations overdueReservations;
  private final RowLookup rowLookup;

  /** The pending entries whose vote is withheld, or that a peer has discarded. */
  private final Set<InFlightEntry> undecidedEntries = new LinkedHashSet<>();

  private long nextReviewNanos = Times.DISTANT_PAST;
  private boolean reviewRequested;
  private boolean announcesRenewals;

  VoterRules(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      ObsoleteEntries obsoleteEntries) {
    this.local = local;
    this.table = table;
    this.commit = commit;
    this.reservations = commit.reservations;
    this.discarder = new EntryDiscarder(local, peers, table, obsoleteEntries);
    this.overdueReservations = new OverdueReservations(local, peers, reservations);
    this.rowLookup = new RowLookup(local, /* maxValueBytes= */ 0);
  }

  /**
   * Reserves {@code key}, and runs {@code onGranted} once that is durable. Returns false if it is
   * refused.
   */
  public boolean tryGrantReservation(
      byte[] key, long version, boolean mayRenew, Runnable onGranted, long nowNanos) {
    if (!local.isVoting() || !reservations.tryAddReservation(key, version, mayRenew, nowNanos)) {
      return false;
    }
    if (mayRenew && announcesRenewals) {
      commit.promiser.announceRenewal(key, version, nowNanos);
    }
    commit.awaitNextBatch(_ -> onGranted.run());
    return true;
  }

  public void receiveReservation(Peer peer, ReservationRecord record, long nowNanos) {
    long version = record.version();
    if (record.isCopy()) {
      if (!local.isVoting()) {
        reservations.restoreReservation(record.key(), version, nowNanos);
      }
    } else if (!tryGrantReservation(
        record.key(), version, record.mayRenew(), () -> sendGrant(peer, version), nowNanos)) {
      peer.appendRecord(new GrantRecord(version, false));
    }
  }

  private void sendGrant(Peer sequencer, long version) {
    sequencer.appendExpiryBound();
    sequencer.appendRecord(new GrantRecord(version, true));
  }

  /** Handles a {@code DiscardRecord}, on a read replica too. */
  public void receiveDiscard(long version) {
    InFlightEntry inFlight = table.findEntry(version);
    if (inFlight == null || inFlight.visible) {
      return;
    }
    if (inFlight.payload instanceof EntryBatch) {
      discarder.discardEntry(inFlight);
    } else {
      inFlight.discardedByPeer = true;
      requestReview(inFlight);
    }
  }

  /** Returns whether this voter holds a reservation whose result may extend a deadline. */
  public boolean holdsRenewal() {
    return reservations.streamRenewals().findAny().isPresent();
  }

  /** See {@code Replica.watchReservations}. */
  public BooleanSupplier watchReservations(List<byte[]> keys) {
    return reservations.watchReservations(keys);
  }

  public long getReservationCount() {
    return reservations.streamReservations().count();
  }

  public long getDiscardedCount() {
    return discarder.getDiscardedCount();
  }

  /** Call it once a committed result is visible. */
  void observeResult(Entry result) {
    reservations.endReservations(
        result.getKey(), result.getVersion(), /* isResult= */ true, local.getNowNanos());
    reviewRequested = true;
  }

  /**
   * Decides on a pending entry as its log batch is formed. A refused one is queued again or
   * discarded later.
   */
  boolean tryPermitVote(InFlightEntry inFlight) {
    Payload payload = inFlight.getPayload();
    boolean isPermitted =
        (inFlight.passedRowCheck || !reservations.predatesTable(payload))
            && !reservations.isSuperseded(payload)
            && reservations.findHigherReservation(payload, inFlight.reservationSequence) == null;
    inFlight.passedRowCheck = false;
    if (!isPermitted) {
      requestReview(inFlight);
    }
    return isPermitted;
  }

  /** Reviews the undecided entries. {@code rewriter} gets the keys of abandoned reservations. */
  public void pollRules(Consumer<byte[]> rewriter, long nowNanos) {
    if (!announcesRenewals
        && local.isVoting()
        && local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
      // The first promise follows one hold later.
      announcesRenewals = true;
      reservations
          .streamRenewals()
          .forEach(held -> commit.promiser.announceRenewal(held.key, held.version, nowNanos));
    }
    if (nowNanos >= nextReviewNanos) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      reviewRequested = true;
      // A forgotten result has taken effect, so that no read can select a later, lower entry.
      reservations.removeIdleKeys(
          nowNanos - ROW_CHECK_TIMEOUT_NANOS - 2 * local.config.maxHoldNanos());
      if (local.isVoting()) {
        overdueReservations.checkIdleReservations(rewriter, nowNanos);
      }
    }
    if (reviewRequested && !undecidedEntries.isEmpty()) {
      List.copyOf(undecidedEntries).forEach(inFlight -> reviewEntry(inFlight, rewriter, nowNanos));
    }
    reviewRequested = false;
  }

  private void requestReview(InFlightEntry inFlight) {
    undecidedEntries.add(inFlight);
    reviewRequested = true;
  }

  private void reviewEntry(InFlightEntry inFlight, Consumer<byte[]> rewriter, long nowNanos) {
    if (inFlight.visible) {
      undecidedEntries.remove(inFlight);
      return;
    }
    Payload payload = inFlight.getPayload();
    if (reservations.isSuperseded(payload)) {
      discarder.discardEntry(inFlight);
      return;
    }
    Reservation reservation = reservations.findHigherReservation(payload, Long.MAX_VALUE);
    if (reservation != null && local.isVoting()) {
      overdueReservations.checkReservation(reservation, rewriter, nowNanos);
    } else if (nowNanos >= inFlight.rowCheckEndNanos && !local.slots.copies.defersRows(payload)) {
      new RowCheck(inFlight, nowNanos).lookUpRows();
    }
  }

  /**
   * Compares an undecided entry with the stored rows, and then discards it or queues it for a vote.
   */
  private final class RowCheck {
    private final InFlightEntry inFlight;
    private final long endNanos;
    private int remainingCount;

    RowCheck(InFlightEntry inFlight, long nowNanos) {
      this.inFlight = inFlight;
      this.endNanos = nowNanos + ROW_CHECK_TIMEOUT_NANOS;
      this.remainingCount = inFlight.getPayload().getEntryCount();
    }

    void lookUpRows() {
      inFlight.rowCheckEndNanos = endNanos;
      for (Entry entry : inFlight.getPayload().getEntries()) {
        rowLookup.lookUpRow(entry.getKey(), row -> compareRow(entry, row));
      }
    }

    private void compareRow(Entry entry, Row row) {
      if (inFlight.visible || local.getNowNanos() >= endNanos) {
        return;
      }
      if (row.version > entry.getVersion()
          && (row.isResult() || entry.isResult() || inFlight.discardedByPeer)) {
        discarder.discardEntry(inFlight);
      } else if (--remainingCount == 0) {
        inFlight.rowCheckEndNanos = Times.DISTANT_PAST;
        if (!inFlight.discardedByPeer) {
          undecidedEntries.remove(inFlight);
        }
        if (inFlight.awaitsVoterRules) {
          inFlight.passedRowCheck = true;
          commit.enqueueEntry(inFlight);
        }
      }
    }
  }
}
