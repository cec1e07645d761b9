package dev.currant.core.sequencer;

import static dev.currant.core.api.Invariants.checkInvariant;
import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.GroupCommit;
import dev.currant.core.replication.Replicator;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.core.time.TokenBucket;
import dev.currant.core.wire.AttemptRecord;
import dev.currant.core.wire.ConfirmationRecord;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.core.wire.ReceiptRecord;
import dev.currant.core.wire.SequencerStatus;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Forms a batch from the attempts of each key, stamps it, and passes it to {@link
 * ReservationRounds} once the voters' lower writes have arrived. Any voter sequences the attempts
 * that it receives. Owned by the replica thread.
 */
public final class Sequencer {
  private static final long MIN_BATCH_INTERVAL_NANOS = MILLISECOND / 2;

  /** With the longest round trip, limits the wait for the voters' lower writes. */
  private static final long WRITE_WAIT_MARGIN_NANOS = 50 * MILLISECOND;

  /**
   * With three round trips, the time from a stamp until a link that broke after its result is
   * reported.
   */
  private static final long RECEIPT_RELAY_MARGIN_NANOS = 150 * MILLISECOND;

  /**
   * A batch also takes a stamp for each waiting update that it may absorb. This limit keeps the
   * stamps from outrunning the clock.
   */
  private static final int MAX_STAMPS_PER_UPDATE = 256;

  /** Limits the bases and the rows of quorum reads. Each load in progress can add one row. */
  private static final long MAX_ROW_BYTES = 32 << 20;

  private static final int MAX_LOAD_COUNT = 64;

  /**
   * Copying and indexing large rows at this rate takes up to a third of the replica thread, and a
   * burst of them delays its heartbeats by about 10 ms.
   */
  private static final double LARGE_ROW_BYTES_PER_SECOND = 200e6;

  private static final double LARGE_ROW_BURST_SECONDS = 0.03;
  private static final String LARGE_ROWS_MESSAGE = "too many updates of large rows are in progress";

  /** The writes of a voter within this round trip are awaited, however near the quorum is. */
  private static final long AWAITED_ROUND_TRIP_NANOS = 150 * MILLISECOND;

  private record WaitingBatch(KeyQueue queue, long version, long waitEndNanos) {}

  public final ReservationRounds rounds;

  private final LocalReplica local;
  private final PeerSet peers;
  private final WriteCoordinator writes;
  private final SequencerSelector selector;
  private final KeyQueues queues;
  private final UnchangedRowReader unchangedRows;
  private final RowLookup rowLookup;
  private final NearDeadlines nearDeadlines;
  private final RewritePauses rewritePauses;
  private final RowLookup smallRowLookup;
  private final TokenBucket largeRowBudget = new TokenBucket(LARGE_ROW_BURST_SECONDS);
  private final Map<Integer, AttemptSender> sendersByIndex = new HashMap<>();

  /** In order of version. */
  private final ArrayDeque<WaitingBatch> stampedBatches = new ArrayDeque<>();

  /** As {@link #stampedBatches}, with a longer wait that a later batch of the key can end. */
  private final ArrayDeque<WaitingBatch> unchangedBatches = new ArrayDeque<>();

  /** The stamped batches that do not wait for the voters' lower writes. */
  private final ArrayDeque<Batch> urgentBatches = new ArrayDeque<>();

  private final ArrayDeque<Runnable> waitingLoads = new ArrayDeque<>();
  private int loadCount;
  private long nextBatchNanos = Times.DISTANT_PAST;

  /** The callbacks of {@code reader} must run on the replica thread. */
  public Sequencer(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      Replicator replicator,
      WriteCoordinator writes,
      SequencerSelector selector,
      ReplicaReader reader) {
    this.local = local;
    this.peers = peers;
    this.writes = writes;
    this.selector = selector;
    this.nearDeadlines = new NearDeadlines(local, peers);
    this.rewritePauses = new RewritePauses(local, peers);
    this.queues = new KeyQueues(local, table, new ResultWindow(local, peers));
    this.unchangedRows = new UnchangedRowReader(local, reader, queues.window, queues::addAttempt);
    this.rounds =
        new ReservationRounds(local, peers, commit, replicator, selector, queues, unchangedRows);
    this.rowLookup = new RowLookup(local, Integer.MAX_VALUE);
    this.smallRowLookup = new RowLookup(local, ResultWindow.MIN_LARGE_BYTES);
    selector.setUnsentVersionSupplier(this::getLowestUnsentVersion);
  }

  public void receiveAttempt(Peer sender, AttemptRecord record, long nowNanos) {
    try {
      addAttempt(getSender(sender).createAttempt(record, nowNanos));
    } catch (IllegalArgumentException invalidUpdate) {
      sender.appendRecord(
          OutcomeRecord.createFailure(
              record.attemptId(),
              OutcomeRecord.Kind.REFUSED,
              /* version= */ 0,
              String.valueOf(invalidUpdate.getMessage())));
    }
  }

  public void receiveConfirmation(Peer sender, ConfirmationRecord record, long nowNanos) {
    if (record.isFirst()) {
      sendersByIndex.remove(sender.index);
    }
    getSender(sender).receiveConfirmation(record);
    rounds.checkUnconfirmedBatches(nowNanos);
  }

  private AttemptSender getSender(Peer peer) {
    return sendersByIndex.computeIfAbsent(peer.index, _ -> new AttemptSender(peer));
  }

  /**
   * A peer that has lost a voter gets that voter's last results from here, but would lack their
   * receipts.
   */
  public void receiveStatus(Peer peer, SequencerStatus status, long nowNanos) {
    int lostPeerMask = selector.receiveStatus(peer, status) & ~(1 << local.config.replicaIndex());
    if (lostPeerMask != 0) {
      long maxAgeNanos = RECEIPT_RELAY_MARGIN_NANOS + 3 * peers.getLongestRoundTripNanos(nowNanos);
      rounds
          .receipts
          .listReceipts(lostPeerMask, local.clock.getClockAt(nowNanos) - maxAgeNanos)
          .forEach(peer::appendRecord);
    }
  }

  public void receiveReceipt(Peer sender, ReceiptRecord receipt, long nowNanos) {
    rounds.receipts.addReceipt(receipt);
    for (Peer peer : peers) {
      if (sender.index == Versions.getCoordinatorIndex(receipt.version())
          && selector.lacksLink(peer, sender.index, nowNanos)) {
        peer.appendRecord(receipt);
      }
    }
  }

  void addAttempt(Attempt attempt) {
    queues.addAttempt(attempt);
  }

  /** Starts a batch for each key with new attempts, and returns when to call it again. */
  public long startBatches(long nowNanos) {
    if (queues.hasArrivals() && nowNanos >= nextBatchNanos) {
      nextBatchNanos = nowNanos + MIN_BATCH_INTERVAL_NANOS;
      long purgeBound = local.purgeBound.getKnownBound();
      for (Batch batch : queues.openBatches(new SynchronizedStreams(peers))) {
        waitingLoads.add(() -> loadRow(batch, purgeBound));
      }
    }
    while (!waitingLoads.isEmpty()
        && loadCount < MAX_LOAD_COUNT
        && queues.getBaseBytes() + unchangedRows.getReadBytes() < MAX_ROW_BYTES) {
      waitingLoads.remove().run();
    }
    return queues.hasArrivals() ? nextBatchNanos : Times.DISTANT_FUTURE;
  }

  /** Reserves the batches whose wait has ended. Heartbeats bring the polls that it needs. */
  public void reserveBatches(long nowNanos) {
    rounds.pollRounds(nowNanos);
    for (Batch batch; (batch = urgentBatches.poll()) != null; ) {
      batch.queue.readyBatches.add(batch);
      rounds.startRound(batch.queue, nowNanos);
    }
    if (stampedBatches.isEmpty() && unchangedBatches.isEmpty()) {
      return;
    }
    long receivedClock = selector.getReceivedClock(nowNanos);
    List<KeyQueue> readyQueues = new ArrayList<>();
    for (ArrayDeque<WaitingBatch> batches : List.of(stampedBatches, unchangedBatches)) {
      while (!batches.isEmpty()
          && (batches.element().version <= receivedClock
              || batches.element().waitEndNanos <= nowNanos)) {
        WaitingBatch batch = batches.remove();
        if (batch.queue.endWaitsThrough(batch.version)) {
          readyQueues.add(batch.queue);
        }
      }
    }
    readyQueues.forEach(queue -> rounds.startRound(queue, nowNanos));
  }

  /** A stamped batch may still become a result. */
  private long getLowestUnsentVersion() {
    long version = rounds.getLowestUnsentVersion();
    for (ArrayDeque<WaitingBatch> batches : List.of(stampedBatches, unchangedBatches)) {
      version = batches.isEmpty() ? version : Math.min(version, batches.element().version);
    }
    return version;
  }

  /**
   * A batch that changes nothing waits even for a far voter, if it has the time. Its result would
   * fail the very write that its clients poll for.
   */
  private void beginWriteWait(Batch batch, boolean isUnchanged, long nowNanos) {
    long fullWaitNanos = peers.getLongestRoundTripNanos(nowNanos) + WRITE_WAIT_MARGIN_NANOS;
    boolean awaitsAllVoters =
        isUnchanged && fullWaitNanos < (Attempt.findLastDeadline(batch.attempts) - nowNanos) / 2;
    long waitNanos = awaitsAllVoters ? fullWaitNanos : computeWriteWaitNanos(nowNanos);
    (awaitsAllVoters ? unchangedBatches : stampedBatches)
        .add(new WaitingBatch(batch.queue, batch.version, nowNanos + waitNanos));
    batch.queue.stampedBatches.add(batch);
  }

  /** A voter far beyond the quorum delays no update. Its concurrent writes of the key may fail. */
  private long computeWriteWaitNanos(long nowNanos) {
    long maxRoundTripNanos =
        Math.max(AWAITED_ROUND_TRIP_NANOS, 3 * peers.getQuorumRoundTripNanos());
    return Math.min(peers.getLongestRoundTripNanos(nowNanos), maxRoundTripNanos)
        + WRITE_WAIT_MARGIN_NANOS;
  }

  private void loadRow(Batch batch, long purgeBound) {
    if (local.getNowNanos() >= Attempt.findLastDeadline(batch.attempts)) {
      queues.refuseBatch(batch, ErrorCode.BUSY, "the sequencer holds too many rows");
      return;
    }
    String refusal = queues.findSlotRefusal(batch);
    if (refusal != null) {
      queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, refusal);
      return;
    }
    byte[] key = batch.queue.key;
    Row cached = smallRowLookup.findCachedRow(key);
    Entry known = cached == null ? null : findKnownEntry(batch.queue, cached);
    if (known != null) {
      receiveRow(batch, known, /* isCharged= */ false, purgeBound);
    } else if (cached == null || tryChargeRow(batch, cached.valueLength)) {
      boolean isCharged = cached != null;
      loadCount++;
      rowLookup.lookUpRow(
          key,
          row -> {
            loadCount--;
            if (isCharged || tryChargeRow(batch, row.valueLength)) {
              receiveRow(batch, row.toEntry(key), /* isCharged= */ true, purgeBound);
            }
          },
          () -> {
            loadCount--;
            queues.refuseBatch(batch, ErrorCode.BUSY, "the row could not be read from the disk");
          });
    }
  }

  /** Returns null if {@code row} is large, and {@code queue} has no copy of it. */
  private static @Nullable Entry findKnownEntry(KeyQueue queue, Row row) {
    return row.isValueOmitted() ? queue.findEntry(row.version) : row.toEntry(queue.key);
  }

  /** Charges the replica thread's work on a row, or defers {@code batch} and returns false. */
  private boolean tryChargeRow(Batch batch, int rowBytes) {
    if (hasTimeForRow(rowBytes) || batch.hasRewrite()) {
      return true;
    }
    queues.deferBatch(batch, LARGE_ROWS_MESSAGE);
    return false;
  }

  private boolean hasTimeForRow(int rowBytes) {
    largeRowBudget.refillTokens(LARGE_ROW_BYTES_PER_SECOND, local.getNowNanos());
    return rowBytes < ResultWindow.MIN_LARGE_BYTES || largeRowBudget.tryTakeTokens(rowBytes);
  }

  private void receiveRow(Batch batch, Entry row, boolean isCharged, long purgeBound) {
    // A purge may have removed the tombstone above an entry that the queue has observed.
    if (local.purgeBound.getKnownBound() == purgeBound) {
      requestStamps(batch, row, isCharged);
    } else {
      queues.refuseBatch(batch, ErrorCode.UNAVAILABLE, "a purge began while the row was read");
    }
  }

  /** {@code isCharged} says whether {@link #tryChargeRow} has admitted the batch. */
  private void requestStamps(Batch batch, Entry row, boolean isCharged) {
    long nowNanos = local.getNowNanos();
    KeyQueue queue = batch.queue;
    queue.observeEntry(row);
    Entry highest =
        queue.waitingUpdateCount == 0 ? queue.takeBase(Long.MAX_VALUE) : queue.getHighestEntry();
    BatchEvaluator evaluator =
        queues.createEvaluator(queue, highest, local.clock.getClockAt(nowNanos));
    boolean hasRewrite = batch.hasRewrite();
    // A rewrite ends reservations for which reads wait.
    boolean hasRoomForResult =
        hasRewrite
            || (queue.waitingUpdateCount > 0
                ? queues.window.hasRoomForNextResult(highest.getSizeBytes())
                : queues.window.hasRoom(highest.getSizeBytes(), /* receiver= */ null));
    List<Attempt> unchanged = new ArrayList<>();
    List<Attempt> changing = new ArrayList<>(batch.attempts.size());
    for (Attempt attempt : batch.attempts) {
      rewritePauses.observeAttempt(attempt, highest, nowNanos);
      boolean isUnchanged = evaluator.evaluateIfUnchanged(attempt) != null;
      if (!hasRoomForResult && !evaluator.isOutdated(attempt)) {
        attempt.sendTemporaryBusy(LARGE_ROWS_MESSAGE);
      } else if (attempt.tryChargeReplies(queues.window, evaluator.getStringBytes())) {
        (isUnchanged ? unchanged : changing).add(attempt);
      }
    }
    batch.attempts.clear();
    batch.attempts.addAll(changing);
    if (!unchanged.isEmpty() && !isCharged && !hasTimeForRow(highest.getSizeBytes())) {
      unchanged.forEach(attempt -> attempt.sendTemporaryBusy(LARGE_ROWS_MESSAGE));
      unchanged.clear();
    }
    unchanged.removeIf(attempt -> nearDeadlines.tryDeferCreation(attempt, highest, nowNanos));
    // An attempt that changes nothing must still follow the earlier writes that are unconfirmed.
    unchanged.removeIf(
        attempt ->
            !evaluator.isOutdated(attempt)
                && (rewritePauses.tryDeferAttempt(attempt, highest, nowNanos)
                    || batch.attempts.add(attempt)));
    if (!unchanged.isEmpty()) {
      unchangedRows.answerAttempts(
          queue.key, queue.slot, highest.getSizeBytes(), Long.MAX_VALUE, unchanged, nowNanos);
    }
    if (batch.attempts.isEmpty()) {
      queues.closeBatch(batch);
      return;
    }
    // A key's waiting batches are likely to share one result.
    int resultBytes = queue.waitingUpdateCount == 0 ? highest.getSizeBytes() : 0;
    for (Attempt attempt : batch.attempts) {
      resultBytes = Math.max(resultBytes, attempt.record.updates().length);
    }
    batch.updateCount = Math.max(1, Attempt.countUpdates(batch.attempts));
    queue.waitingUpdateCount += batch.updateCount;
    queues.setBaseBytes(queue, highest.getSizeBytes());
    batch.stampCount =
        1
            + (int)
                Math.min(
                    queue.waitingUpdateCount, (long) MAX_STAMPS_PER_UPDATE * batch.updateCount);
    writes.reserveStamps(
        queue.key,
        batch.stampCount,
        resultBytes,
        hasRewrite,
        Attempt.findLastDeadline(batch.attempts),
        new StampCallback(batch, row.getVersion(), changing.isEmpty(), hasRewrite));
  }

  private final class StampCallback implements RequestCallback<Long> {
    private final Batch batch;
    private final long rowVersion;
    private final boolean isUnchanged;
    private final boolean hasRewrite;

    StampCallback(Batch batch, long rowVersion, boolean isUnchanged, boolean hasRewrite) {
      this.isUnchanged = isUnchanged;
      this.hasRewrite = hasRewrite;
      this.batch = batch;
      this.rowVersion = rowVersion;
    }

    @Override
    public void onSuccess(Long version) {
      checkInvariant(
          version > rowVersion, "a batch is stamped above the row that it has read", version);
      batch.version = version;
      long nowNanos = local.getNowNanos();
      // The wait only spares a concurrent write of the key an UNKNOWN. The key's batches keep their
      // order.
      if (!isUnchanged
          && !hasRewrite
          && batch.queue.openBatchCount == 1
          && nearDeadlines.isRenewalUrgent(
              batch.queue.getHighestEntry(), computeWriteWaitNanos(nowNanos))) {
        urgentBatches.add(batch);
      } else {
        beginWriteWait(batch, isUnchanged, nowNanos);
      }
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      queues.refuseBatch(batch, code, message);
    }
  }
}
