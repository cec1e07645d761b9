package dev.currant.core.sequencer;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.GroupCommit;
import dev.currant.core.replication.Replicator;
import dev.currant.core.sequencer.ReceiptTable.Answer;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.time.Times;
import dev.currant.core.wire.GrantRecord;
import dev.currant.core.wire.ReceiptRecord;
import dev.currant.core.wire.ReservationRecord;
import dev.currant.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reserves a key for a batch at W voters, and then replicates the batch's result. A key has one
 * round at a time, and the next takes all batches that are ready by then. Owned by the replica
 * thread.
 */
public final class ReservationRounds {
  private static final long CHECK_INTERVAL_NANOS = 10 * Times.MILLISECOND;

  final ReceiptTable receipts = new ReceiptTable();

  /** Covers a fall of the measured round trip since {@link ExpirySweeper} requested a rewrite. */
  private static final long FINALIZATION_MARGIN_NANOS = 50 * Times.MILLISECOND;

  /** With the longest round trip, limits the wait for a confirmation. */
  private static final long CONFIRMATION_MARGIN_NANOS = 50 * Times.MILLISECOND;

  /** With two round trips, the time in which the attempts that were under way get their stamps. */
  private static final long RETURN_MARGIN_NANOS = 50 * Times.MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final Replicator replicator;
  private final SequencerSelector selector;
  private final UnflushedResults unflushedResults;
  private final KeyQueues queues;
  private final UnchangedRowReader unchangedRows;
  private final TreeMap<Long, Batch> batchesByVersion = new TreeMap<>();
  private final Set<Batch> unconfirmedBatches = new LinkedHashSet<>();
  private long nextCheckNanos = Times.DISTANT_PAST;
  private long yieldNanos = Times.DISTANT_FUTURE;
  private long resultCount;

  ReservationRounds(
      LocalReplica local,
      PeerSet peers,
      GroupCommit commit,
      Replicator replicator,
      SequencerSelector selector,
      KeyQueues queues,
      UnchangedRowReader unchangedRows) {
    this.local = local;
    this.peers = peers;
    this.replicator = replicator;
    this.selector = selector;
    this.unflushedResults = new UnflushedResults(commit);
    this.queues = queues;
    this.unchangedRows = unchangedRows;
  }

  public void receiveGrant(Peer voter, GrantRecord grant, long nowNanos) {
    Batch batch = batchesByVersion.get(grant.version());
    if (batch != null) {
      batch.grantMask |= grant.granted() ? 1 << voter.index : 0;
      batch.refusalMask |= grant.granted() ? 0 : 1 << voter.index;
      endRoundIfDecided(batch, nowNanos);
    }
  }

  /** Returns how many results this replica has computed. */
  public long getResultCount() {
    return resultCount;
  }

  /**
   * Returns the lowest version whose result may still enter the streams, or {@link Long#MAX_VALUE}.
   * A ready batch waits only behind a lower one of its key.
   */
  long getLowestUnsentVersion() {
    long version = unflushedResults.getLowestVersion();
    return batchesByVersion.isEmpty() ? version : Math.min(version, batchesByVersion.firstKey());
  }

  /**
   * Refuses the stamped attempts that are in no result, so that their voters send them to the next
   * sequencer. A voter that has no other one is served again after two round trips.
   */
  private void returnAttemptsIfReplaced(long nowNanos) {
    if (!selector.hasYieldedForFault(nowNanos)) {
      yieldNanos = Times.DISTANT_FUTURE;
      return;
    }
    yieldNanos = Math.min(yieldNanos, nowNanos);
    if (nowNanos - yieldNanos
        < 2 * peers.getLongestRoundTripNanos(nowNanos) + RETURN_MARGIN_NANOS) {
      for (Batch batch :
          Stream.concat(queues.streamWaitingBatches(), batchesByVersion.values().stream())
              .toList()) {
        batch.attempts.forEach(
            attempt -> attempt.sendRefusal("the sequencer has a slow disk or a cut link"));
        batch.attempts.clear();
      }
    }
  }

  /** Ends the rounds that a timeout or a change of the peers has decided. */
  void pollRounds(long nowNanos) {
    if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      returnAttemptsIfReplaced(nowNanos);
      receipts.removeOldReceipts(local.clock.getLastClock());
      List.copyOf(batchesByVersion.values()).forEach(batch -> endRoundIfDecided(batch, nowNanos));
    }
  }

  void checkUnconfirmedBatches(long nowNanos) {
    if (!unconfirmedBatches.isEmpty()) {
      List.copyOf(unconfirmedBatches).forEach(batch -> endRoundIfDecided(batch, nowNanos));
    }
  }

  /** Reserves the ready batches of {@code queue}, unless it has a round in progress. */
  void startRound(KeyQueue queue, long nowNanos) {
    while (!queue.isReserving && !queue.readyBatches.isEmpty()) {
      Batch batch = queue.mergeReadyBatches();
      batch.attempts.removeIf(
          attempt ->
              attempt.refuseIfWithdrawn() || refuseIfExpired(attempt, batch.version, nowNanos));
      if (batch.attempts.isEmpty()) {
        queues.closeBatch(batch);
      } else if (!requiresResult(batch, nowNanos)) {
        queues.closeBatch(batch);
        unchangedRows.answerAttempts(
            queue.key,
            queue.slot,
            queue.getHighestEntry().getSizeBytes(),
            queue.takeBase(batch.version).getVersion(),
            batch.attempts,
            nowNanos);
      } else if (tryReserveKey(batch, nowNanos)) {
        queue.isReserving = true;
        batch.waitEndNanos = Attempt.findLastDeadline(batch.attempts);
        batchesByVersion.put(batch.version, batch);
      } else {
        queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, "another sequencer has reserved the key");
      }
    }
  }

  private boolean tryReserveKey(Batch batch, long nowNanos) {
    batch.mayRenew =
        !local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
            || hasRenewableBase(batch);
    return replicator.voterRules.tryGrantReservation(
        batch.queue.key, batch.version, batch.mayRenew, () -> sendReservation(batch), nowNanos);
  }

  private boolean hasRenewableBase(Batch batch) {
    RowAttributes attributes =
        local.expiryBound.finalizeIfCovered(batch.queue.takeBase(batch.version)).getAttributes();
    return attributes.hasDeadline() && !attributes.isDeadlineFinal();
  }

  private static boolean refuseIfExpired(Attempt attempt, long version, long nowNanos) {
    boolean isExpired =
        version >= attempt.record.beforeClock() || nowNanos >= attempt.deadlineNanos;
    if (isExpired) {
      attempt.sendRefusal("the sequencer did not stamp the update in time");
    }
    return isExpired;
  }

  /**
   * A needless result would raise the key's version, and so fail the next {@code IFVERSION}. But
   * only a result supersedes an earlier write that this replica has not received.
   */
  private boolean requiresResult(Batch batch, long nowNanos) {
    boolean hasLowerEntries = selector.hasAllEntriesThrough(batch.version, nowNanos);
    BatchEvaluator evaluator =
        queues.createEvaluator(batch.queue, batch.queue.takeBase(batch.version), batch.version);
    for (Attempt attempt : batch.attempts) {
      if (hasLowerEntries
          ? evaluator.evaluateIfUnchanged(attempt) == null
          : !evaluator.isOutdated(attempt)) {
        return true;
      }
    }
    return false;
  }

  /** Runs after the local flush, so that the key's previous result is ahead in every stream. */
  private void sendReservation(Batch batch) {
    if (batchesByVersion.containsKey(batch.version)) {
      ReservationRecord record =
          new ReservationRecord(
              batch.queue.key, batch.version, /* isCopy= */ false, batch.mayRenew);
      peers.forEach(peer -> peer.appendRecord(record));
      batch.grantMask |= 1 << local.config.replicaIndex();
      endRoundIfDecided(batch, local.getNowNanos());
    }
  }

  private void endRoundIfDecided(Batch batch, long nowNanos) {
    boolean isGranted = peers.isWriteQuorum(batch.streams.filterVoters(batch.grantMask));
    if (!isGranted && nowNanos < batch.waitEndNanos && mayBeGranted(batch, nowNanos)) {
      return;
    }
    if (isGranted && !tryConfirmAttempts(batch, nowNanos)) {
      unconfirmedBatches.add(batch);
      return;
    }
    unconfirmedBatches.remove(batch);
    batchesByVersion.remove(batch.version);
    batch.queue.isReserving = false;
    String refusal =
        isGranted ? queues.findSlotRefusal(batch) : "no quorum granted the key's reservation";
    if (refusal != null) {
      queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, refusal);
    } else if (!batch.mayRenew && hasRenewableBase(batch)) {
      queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, "the key got a deadline during the update");
    } else if (local.purgeBound.tryIntroduceEntry(batch.version)) {
      replicateResult(batch, nowNanos);
      queues.closeBatch(batch);
    } else {
      queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, "a purge has passed the update's version");
    }
    startRound(batch.queue, nowNanos);
  }

  /**
   * Refuses the attempts that are withdrawn or cannot be confirmed in time, and returns whether the
   * others are confirmed. A batch without attempts still gets a result, which ends its reservation.
   */
  private boolean tryConfirmAttempts(Batch batch, long nowNanos) {
    batch.attempts.removeIf(Attempt::refuseIfWithdrawn);
    List<Attempt> unconfirmed =
        batch.queue.confirmationRule.listUnconfirmedAttempts(
            batch, batch.queue.takeBase(batch.version).getVersion());
    if (unconfirmed.isEmpty()) {
      return true;
    }
    if (batch.confirmationEndNanos == Times.DISTANT_FUTURE) {
      long waitNanos = peers.getLongestRoundTripNanos(nowNanos) + CONFIRMATION_MARGIN_NANOS;
      for (Attempt attempt : batch.attempts) {
        waitNanos = Math.min(waitNanos, (attempt.deadlineNanos - nowNanos) / 2);
      }
      batch.confirmationEndNanos = nowNanos + waitNanos;
    }
    if (nowNanos < batch.confirmationEndNanos
        && unconfirmed.stream()
            .anyMatch(
                attempt ->
                    SequencerSelector.isLive(
                        Objects.requireNonNull(attempt.sender).peer, nowNanos))) {
      return false;
    }
    batch.attempts.removeAll(Set.copyOf(unconfirmed));
    unconfirmed.forEach(
        attempt -> attempt.sendRefusal("the sequencer got no confirmation of the update in time"));
    return true;
  }

  private boolean mayBeGranted(Batch batch, long nowNanos) {
    int voterMask = batch.grantMask | (1 << local.config.replicaIndex());
    for (Peer peer : peers) {
      // A new stream repeats no request for a grant.
      boolean mayAnswer =
          peer.isReachableVoter(nowNanos) && batch.streams.hasSameOutgoingStream(peer);
      voterMask |= mayAnswer ? 1 << peer.index : 0;
    }
    return Integer.bitCount(batch.streams.filterVoters(voterMask & ~batch.refusalMask))
        >= local.config.writeQuorum();
  }

  private void replicateResult(Batch batch, long nowNanos) {
    Entry base = batch.queue.takeBase(batch.version);
    BatchEvaluator evaluator =
        queues.createEvaluator(
            batch.queue, base, BatchEvaluator.computeFirstStamp(batch.attempts, batch.version));
    List<Answer> answers =
        evaluator.applyAttempts(batch.attempts, batch.version, receipts, queues.window);
    if (!local.expiryBound.isAdvancing() && batch.attempts.stream().anyMatch(Attempt::isRewrite)) {
      evaluator.finalizeDeadlineThrough(
          batch.version
              + ExpirySweeper.computeLeadNanos(peers, nowNanos)
              + FINALIZATION_MARGIN_NANOS);
    }
    ReceiptRecord receipt =
        ReceiptTable.createReceipt(
            batch.version,
            evaluator.getBaseVersion(),
            answers,
            queues.window.measureReceiptBufferBytes());
    receipts.addReceipt(receipt);
    peers.forEach(peer -> peer.appendRecord(receipt));
    batch.queue.confirmationRule.recordResult(batch, base.getVersion());
    resultCount++;
    unflushedResults.addResult(batch.version, local.clock.getLastClock());
    replicator.replicateRow(
        evaluator.createResult(
            batch.version, local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)),
        batch.waitEndNanos - nowNanos,
        new ResultReplies(local, peers, batch.version, answers),
        nowNanos);
  }
}
