package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.TimerQueue;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Admits writes as fast as the disk and the peers take them, and refuses the excess with {@code
 * BUSY}. Ordinary writes keep their order, as do bulk writes. Owned by the replica thread.
 */
final class WriteAdmission {
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /**
   * While a live peer's stream is this far behind, its watermarks are too, and writes are slowed.
   */
  private static final long MAX_UNSENT_BYTES = 512 << 10;

  /** Long enough for the burst of a client's pipelines, which rarely handle errors. */
  private static final long MAX_ORDINARY_WAIT_NANOS = 200 * MILLISECOND;

  private final TimerQueue timers;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private final Consumer<WriteRequest> consumer;
  private final WriteThrottle throttle = new WriteThrottle();
  private final BulkPacer bulkPacer;
  private final BatchQueue batches;
  private final ArrayDeque<WriteRequest> ordinaryWrites = new ArrayDeque<>();
  private final ArrayDeque<WriteRequest> bulkWrites = new ArrayDeque<>();

  WriteAdmission(
      TimerQueue timers,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      BulkPacer bulkPacer,
      BatchQueue batches,
      Consumer<WriteRequest> consumer) {
    this.timers = timers;
    this.peers = peers;
    this.table = table;
    this.commit = commit;
    this.consumer = consumer;
    this.bulkPacer = bulkPacer;
    this.batches = batches;
  }

  /** Returns true if {@code write} need not wait. Otherwise the consumer gets it, or it fails. */
  boolean admitOrQueueWrite(WriteRequest write, long nowNanos) {
    if (!write.bulk && ordinaryWrites.isEmpty() && !isBacklogged() && !isPeerBehind(nowNanos)) {
      return true;
    }
    if (write.bulk) {
      // Writes with later deadlines may keep it from the head of its queue for many seconds.
      write.queued = true;
      timers.scheduleTimeout(
          write.getHalfDeadlineNanos(), nowNanos, () -> !write.queued, write::refuseIfQueued);
    }
    if (write.content instanceof WriteRequest.Batch) {
      batches.addBatch(write, nowNanos);
    } else {
      (write.bulk ? bulkWrites : ordinaryWrites).add(write);
    }
    return false;
  }

  /** Returns whether writes still wait. */
  boolean admitWrites(long nowNanos) {
    bulkPacer.sampleDelays(nowNanos);
    admitOrdinaryWrites(nowNanos);
    // A bulk write must not overtake an earlier ordinary write of its key.
    boolean progressed = true;
    while (progressed) {
      progressed = admitBulkWrites(ordinaryWrites.isEmpty(), nowNanos);
    }
    batches.sendBatches(bulkPacer.getStagedBytesPerSecond(), nowNanos);
    return !ordinaryWrites.isEmpty() || !bulkWrites.isEmpty() || batches.peekFirst() != null;
  }

  void refuseAllWrites(String reason) {
    ordinaryWrites.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    ordinaryWrites.clear();
    bulkWrites.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    bulkWrites.clear();
    while (batches.peekFirst() != null) {
      batches.removeFirst().reportFailure(ErrorCode.UNAVAILABLE, reason);
    }
  }

  private void admitOrdinaryWrites(long nowNanos) {
    while (!ordinaryWrites.isEmpty()) {
      WriteRequest write = ordinaryWrites.element();
      if (isBacklogged()) {
        refuseFirstWrite(ordinaryWrites, "too many writes wait for the disk or for votes");
      } else if (!isPeerBehind(nowNanos)
          || throttle.tryAdmitWrite(write.getPayloadBytes(), nowNanos)) {
        consumer.accept(ordinaryWrites.remove());
      } else if (WriteThrottle.isLarge(write.getPayloadBytes())
          || nowNanos - write.submitNanos > MAX_ORDINARY_WAIT_NANOS
          || isPastHalfDeadline(write, nowNanos)) {
        refuseFirstWrite(ordinaryWrites, "writes arrive faster than a peer receives them");
      } else {
        return;
      }
    }
  }

  /** Single writes and batches take turns. Returns whether a write left its queue. */
  private boolean admitBulkWrites(boolean allowed, long nowNanos) {
    boolean progressed = false;
    WriteRequest single = bulkWrites.peek();
    if (single != null) {
      progressed = admitBulkWrite(single, bulkWrites::remove, allowed, false, nowNanos);
    }
    WriteRequest batch = batches.peekFirst();
    if (batch != null) {
      boolean staged = batches.isStaged(batch, nowNanos);
      boolean ready = staged || nowNanos >= batch.stagingEndNanos;
      progressed |= admitBulkWrite(batch, batches::removeFirst, allowed && ready, staged, nowNanos);
    }
    return progressed;
  }

  private boolean admitBulkWrite(
      WriteRequest write, Runnable dequeue, boolean allowed, boolean staged, long nowNanos) {
    if (isPastHalfDeadline(write, nowNanos)) {
      dequeue.run();
      write.refuseIfQueued();
      return true;
    }
    if (!allowed
        || isBacklogged()
        || isPeerBehind(nowNanos)
        || !bulkPacer.tryAdmitWrite(write.sizeBytes, staged, nowNanos)) {
      return false;
    }
    dequeue.run();
    write.queued = false;
    consumer.accept(write);
    return true;
  }

  private boolean isBacklogged() {
    return commit.isBacklogged() || table.getPendingBytes() > MAX_PENDING_BYTES;
  }

  private boolean isPeerBehind(long nowNanos) {
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      if (sender != null
          && sender.getUnsentBytes() > MAX_UNSENT_BYTES
          && peer.isReachableVoter(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPastHalfDeadline(WriteRequest write, long nowNanos) {
    return nowNanos >= write.getHalfDeadlineNanos();
  }

  private static void refuseFirstWrite(ArrayDeque<WriteRequest> writes, String reason) {
    writes.remove().reportFailure(ErrorCode.BUSY, reason);
  }
}
