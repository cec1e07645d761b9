package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import java.util.function.Consumer;

/**
 * Ends the reservations whose result has not arrived. Time alone never ends one, since that result
 * may be committed elsewhere: it takes a higher committed row, or else a rewrite of the key. Owned
 * by the replica thread.
 */
final class OverdueReservations {
  /** With two round trips, the timeout of a reservation that withholds a vote. */
  private static final long BLOCKING_MARGIN_NANOS = 110 * MILLISECOND;

  /** Any other reservation only retains the log, and its result may just be slow. */
  private static final long IDLE_TIMEOUT_NANOS = 3_000 * MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ReservationTable reservations;
  private final RowLookup rowLookup;

  OverdueReservations(LocalReplica local, PeerSet peers, ReservationTable reservations) {
    this.local = local;
    this.peers = peers;
    this.reservations = reservations;
    this.rowLookup = new RowLookup(local, /* maxValueBytes= */ 0);
  }

  void checkIdleReservations(Consumer<byte[]> rewriter, long nowNanos) {
    reservations
        .streamReservations()
        .takeWhile(reservation -> nowNanos - reservation.arrivalNanos > IDLE_TIMEOUT_NANOS)
        .toList()
        .forEach(reservation -> checkReservation(reservation, rewriter, nowNanos));
  }

  /** Ends {@code reservation}, or passes its key to {@code rewriter}, if it is overdue. */
  void checkReservation(Reservation reservation, Consumer<byte[]> rewriter, long nowNanos) {
    long timeoutNanos = BLOCKING_MARGIN_NANOS + 2 * peers.getLongestRoundTripNanos(nowNanos);
    if (nowNanos < Math.max(reservation.arrivalNanos + timeoutNanos, reservation.nextCheckNanos)) {
      return;
    }
    reservation.nextCheckNanos = nowNanos + 2 * timeoutNanos;
    Entry entry = Entry.createReservation(reservation.key, reservation.version);
    if (local.purgeBound.coversVersion(reservation.version) || local.slots.hasObsoleteRow(entry)) {
      // Every lower entry is ignored anyway.
      reservations.endReservations(
          reservation.key, reservation.version, /* isResult= */ false, nowNanos);
    } else if (!local.slots.copies.defersRows(entry.getSlot())) {
      rowLookup.lookUpRow(reservation.key, row -> compareRow(reservation, row, rewriter));
    }
  }

  /**
   * A plain row must be settled first. Otherwise a lower entry could take effect before it, and
   * before a result that did not see that entry.
   */
  private void compareRow(Reservation reservation, Row row, Consumer<byte[]> rewriter) {
    if (reservation.ended) {
      return;
    }
    if (row.version < reservation.version) {
      rewriter.accept(reservation.key);
      return;
    }
    long nowNanos = local.getNowNanos();
    reservation.coveredNanos = Math.min(reservation.coveredNanos, nowNanos);
    reservation.nextCheckNanos = local.recentInstalls.computeSettleNanos(reservation.coveredNanos);
    if (row.isResult() || reservation.nextCheckNanos <= nowNanos) {
      reservations.endReservations(reservation.key, row.version, row.isResult(), nowNanos);
    }
  }
}
