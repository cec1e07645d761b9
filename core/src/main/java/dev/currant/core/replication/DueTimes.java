package dev.currant.core.replication;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.due.DueClock;
import dev.currant.core.due.DueTime;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.DueBounds;
import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the due times of this replica's writes, and converts due times between the records and
 * {@link DueTime}. Owned by the replica thread.
 */
final class DueTimes {
  /**
   * For a batch, and while a voter is silent, no copy can tell whether a late vote has delayed a
   * write, so reads wait for that vote. This much more lead covers a slow flush or a lost packet.
   */
  private static final long DEGRADED_LEAD_NANOS = 10 * Times.MILLISECOND;

  private static final long MAX_PERIOD_NANOS = 20 * Times.MILLISECOND;

  /** A voter whose watermark is this late has paused, rather than lost a packet. */
  private static final long MIN_PAUSE_NANOS = 15 * Times.MILLISECOND;

  /** It may well pause again, and reads would then wait for the vote that a due time expects. */
  private static final long PAUSE_MEMORY_NANOS = 2 * Times.SECOND;

  /** A vote's delay is remembered for one to two of these. */
  private static final long VOTE_DELAY_PERIOD_NANOS = 5 * Times.SECOND;

  /** Exceeds the usual time from a vote to its due time. */
  private static final long LATE_RECORD_MEMORY_NANOS = Times.SECOND / 2;

  private record LateRecord(
      DueTime dueTime, Peer peer, EntryRecord record, boolean counted, long arrivalNanos) {}

  /** By voter: the records for {@link #narrowLateBounds}. */
  private final List<ArrayDeque<LateRecord>> lateRecords;

  /** By voter: how much longer than a round trip its votes for this replica's writes took. */
  private final WindowedMaximum[] voteDelays;

  private final long[] lastPauseNanosByVoter;
  private final LocalReplica local;
  private final PeerSet peers;
  private final DueClock clock;

  DueTimes(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.lastPauseNanosByVoter = new long[local.config.replicaCount()];
    Arrays.fill(lastPauseNanosByVoter, DISTANT_PAST);
    this.voteDelays = new WindowedMaximum[local.config.replicaCount()];
    Arrays.setAll(voteDelays, _ -> new WindowedMaximum(VOTE_DELAY_PERIOD_NANOS));
    this.lateRecords =
        Stream.generate(ArrayDeque<LateRecord>::new).limit(local.config.replicaCount()).toList();
    this.clock = local.recentVersions.clock;
  }

  /**
   * Returns null if {@code payload} gets no due time. No promise covers a batch, since a quorum
   * read can commit one of its rows with votes of its own.
   */
  @Nullable DueTime createDueTime(Payload payload) {
    return local.config.usesDueTimes() && !payload.isControl()
        ? new DueTime(
            clock,
            payload instanceof EntryBatch
                ? DueTime.UNCOVERED_STAMP
                : Versions.getStamp(payload.getVersion()),
            local.config.replicaCount(),
            local.config.writeQuorum())
        : null;
  }

  /** As the other overload, with the bounds of the entry's first record. */
  @Nullable DueTime createDueTime(Payload payload, Peer peer, EntryRecord record, long nowNanos) {
    DueTime dueTime = createDueTime(payload);
    if (dueTime != null) {
      receiveBounds(dueTime, peer, record, nowNanos);
    }
    return dueTime;
  }

  private static void receiveBounds(DueTime dueTime, Peer peer, EntryRecord record, long nowNanos) {
    DueBounds bounds = record.dueBounds();
    if (bounds != null && bounds.hasDueTime()) {
      dueTime.narrowBounds(
          convertToEarliest(peer, bounds.earliestNanos(), nowNanos), DISTANT_FUTURE);
      receiveLatestBound(dueTime, peer, bounds, nowNanos);
    }
  }

  private static void receiveLatestBound(
      DueTime dueTime, Peer peer, DueBounds bounds, long nowNanos) {
    if (bounds.hasDueTime()) {
      long latestNanos = convertToLatest(peer, bounds.latestNanos(), nowNanos);
      dueTime.narrowBounds(DISTANT_PAST, latestNanos);
      if (bounds.settles()) {
        dueTime.markSettled(latestNanos);
      }
    }
  }

  /** A vote that is not {@code counted} here may count at another copy. */
  void receiveRecord(
      DueTime dueTime, Peer peer, EntryRecord record, boolean counted, long nowNanos) {
    receiveBounds(dueTime, peer, record, nowNanos);
    if (record.isTimedVote()) {
      DueBounds bounds = record.dueBounds();
      long maturityNanos = record.maturityNanos() - (bounds == null ? 0 : bounds.excessNanos());
      // Without bounds, the maturity may leave out the promise to the coordinator.
      boolean coversAllCopies =
          bounds != null
              || Versions.getCoordinatorIndex(record.version()) == local.config.replicaIndex();
      dueTime.recordVote(
          peer.index,
          bounds == null
              ? DISTANT_PAST
              : convertToEarliest(peer, maturityNanos - DueBounds.RESOLUTION_NANOS, nowNanos),
          counted && coversAllCopies
              ? convertToLatest(peer, maturityNanos, nowNanos)
              : DISTANT_FUTURE);
    }
    dueTime.countVotes(peers.getCountableVoterMask());
    if (record.dueBounds() != null
        && peer.receipts.isNewestPacketLate(nowNanos)
        && local.recentVersions.hasTokenlessReads(nowNanos)) {
      lateRecords
          .get(peer.index)
          .add(new LateRecord(dueTime, peer, record.dropPayload(), counted, nowNanos));
    }
  }

  /**
   * A late packet may follow a stop of its sender's clock, so its upper bounds are as much too late.
   * The next timely packet excludes that stop, and this converts them again.
   */
  void narrowLateBounds(long nowNanos) {
    for (Peer peer : peers) {
      ArrayDeque<LateRecord> records = lateRecords.get(peer.index);
      boolean isTimely = !records.isEmpty() && !peer.receipts.isNewestPacketLate(nowNanos);
      while (!records.isEmpty()
          && (isTimely || records.element().arrivalNanos < nowNanos - LATE_RECORD_MEMORY_NANOS)) {
        LateRecord late = records.remove();
        if (isTimely && late.peer.equals(peer)) {
          narrowLatestBounds(late, nowNanos);
        }
      }
    }
  }

  private void narrowLatestBounds(LateRecord late, long nowNanos) {
    DueBounds bounds = Objects.requireNonNull(late.record.dueBounds());
    receiveLatestBound(late.dueTime, late.peer, bounds, nowNanos);
    if (late.counted && late.record.isTimedVote()) {
      long maturityNanos = late.record.maturityNanos() - bounds.excessNanos();
      late.dueTime.lowerLatestMaturity(
          late.peer.index, convertToLatest(late.peer, maturityNanos, nowNanos));
    }
    late.dueTime.countVotes(peers.getCountableVoterMask());
  }

  /**
   * Records this replica's vote by its base maturity. A coordinator also chooses the due time,
   * unless the peers' votes alone have acknowledged the write.
   */
  void recordOwnVote(InFlightEntry inFlight, DueTime dueTime, long maturityNanos, long nowNanos) {
    if (!inFlight.gating && dueTime.getSettleNanos() == DISTANT_FUTURE) {
      inFlight.dueChoiceNanos = nowNanos;
      // Peers that got the entry without a due time may have committed and returned it since.
      long dueNanos =
          inFlight.sentBeforeVote
              ? inFlight.arrivalNanos
              : chooseDueNanos(inFlight.getPayload(), maturityNanos, nowNanos);
      dueTime.narrowBounds(inFlight.sentBeforeVote ? DISTANT_PAST : dueNanos, dueNanos);
    }
    dueTime.recordVote(local.config.replicaIndex(), maturityNanos, maturityNanos);
    dueTime.countVotes(peers.getCountableVoterMask());
    // A copy that gets the row without these times waits for the longest reported hold instead.
    long dueNanos = dueTime.isKnown() ? dueTime.getLatestDueNanos() : DISTANT_PAST;
    local.recentInstalls.recordOwnHold(Math.max(maturityNanos, dueNanos) - nowNanos, nowNanos);
  }

  /**
   * Call this for the first vote of {@code voter}. No lead covers a delay above the longest hold.
   */
  void recordVoteDelay(InFlightEntry inFlight, Peer voter, long nowNanos) {
    long delayNanos = nowNanos - inFlight.dueChoiceNanos - voter.getRoundTripNanos();
    if (inFlight.dueChoiceNanos != DISTANT_PAST && delayNanos <= local.config.maxHoldNanos()) {
      voteDelays[voter.index].addSample(delayNanos, nowNanos);
    }
  }

  DueBounds describeBounds(DueTime dueTime, long excessNanos) {
    boolean settles = dueTime.isKnown() && dueTime.getSettleNanos() != DISTANT_FUTURE;
    return new DueBounds(
        clock.convertToLocal(dueTime.getEarliestDueNanos()),
        settles ? dueTime.getSettleNanos() : dueTime.getLatestDueNanos(),
        settles,
        excessNanos);
  }

  /** Writers wait longer than their votes need only while some member has reads without a token. */
  private long chooseDueNanos(Payload payload, long maturityNanos, long nowNanos) {
    boolean hasReaders = local.recentVersions.hasTokenlessReads(nowNanos);
    boolean isBusy = false;
    for (Peer peer : peers.getAllPeers()) {
      hasReaders |= peer.hasTokenlessReads() && peer.isReachable(nowNanos);
      isBusy |= peer.getExcessMarginNanos() > 0 && peer.isReachable(nowNanos);
    }
    boolean hasSilentVoter = false;
    for (Peer peer : peers) {
      long safeUntilNanos = peer.promises.getBaseSafeUntilNanos(nowNanos);
      if (hasReaders && safeUntilNanos < nowNanos - MIN_PAUSE_NANOS) {
        lastPauseNanosByVoter[peer.index] = nowNanos;
      }
      hasSilentVoter |= safeUntilNanos < nowNanos || hasPausedRecently(peer, nowNanos);
    }
    boolean isDegraded = hasSilentVoter || payload instanceof EntryBatch;
    long marginNanos =
        local.batchIntervalNanos + (hasReaders && isDegraded ? DEGRADED_LEAD_NANOS : 0);
    // A disk that has stalled is likely to stall again. See
    // journal/bug-1401-late-vote-delays-plain-reads.md.
    ToLongFunction<Peer> margins =
        hasReaders && hasSilentVoter
            ? peer -> Math.max(marginNanos, voteDelays[peer.index].getMaximum(nowNanos))
            : _ -> marginNanos;
    long dueNanos = Math.max(maturityNanos, nowNanos + predictLeadNanos(margins, nowNanos));
    return hasReaders && !isBusy ? alignDueTime(dueNanos) : dueNanos;
  }

  /**
   * Rounds up to a multiple of two to four flush intervals in the shard's time. Reads wait only
   * around a due time, so fewer wait if all coordinators share few due times. The period is a power
   * of two, so that coordinators with different intervals still share them.
   */
  private long alignDueTime(long dueNanos) {
    long periodNanos = Long.highestOneBit(Math.min(4 * local.batchIntervalNanos, MAX_PERIOD_NANOS));
    return dueNanos + Math.floorMod(-dueNanos - local.clock.getShardOffsetNanos(), periodNanos);
  }

  /** Predicts how long W-1 peers' votes for an entry that is sent now take to arrive and mature. */
  private long predictLeadNanos(ToLongFunction<Peer> margins, long nowNanos) {
    long leadNanos =
        findQuorumLeadNanos(
            peer -> peer.isSuspectedVoter(nowNanos) || hasPausedRecently(peer, nowNanos), margins);
    if (leadNanos == DISTANT_FUTURE) {
      leadNanos = findQuorumLeadNanos(peer -> peer.isSuspectedVoter(nowNanos), margins);
    }
    return leadNanos == DISTANT_FUTURE ? 0 : Math.min(leadNanos, local.config.maxHoldNanos());
  }

  private long findQuorumLeadNanos(Predicate<Peer> isExcluded, ToLongFunction<Peer> margins) {
    return -peers.getRankedValue(
        peer ->
            isExcluded.test(peer)
                ? -DISTANT_FUTURE
                : -peer.getRoundTripNanos() / 2
                    - peer.getPromisedHoldNanos()
                    - margins.applyAsLong(peer),
        local.config.getWriteQuorumPeerCount());
  }

  private boolean hasPausedRecently(Peer peer, long nowNanos) {
    return lastPauseNanosByVoter[peer.index] > nowNanos - PAUSE_MEMORY_NANOS;
  }

  /** A record's times convert only as long as the watermark before it does. */
  private static long convertToEarliest(Peer peer, long peerNanos, long nowNanos) {
    return peerNanos == DISTANT_PAST || peer.promises.getSafeUntilNanos(nowNanos) == DISTANT_PAST
        ? DISTANT_PAST
        : peer.promises.convertPromiseEnd(peerNanos, nowNanos);
  }

  private static long convertToLatest(Peer peer, long peerNanos, long nowNanos) {
    long latestNanos = peer.convertToLatest(peerNanos, nowNanos);
    return latestNanos + Times.computeMaxDrift(Math.max(0, latestNanos - nowNanos));
  }
}
