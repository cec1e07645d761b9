package dev.currant.core.sequencer;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyQueue} for each key with attempts in progress, and shows it every entry of that
 * key. Owned by the replica thread.
 */
final class KeyQueues {
  final ResultWindow window;

  private final LocalReplica local;
  private final EntryTable table;
  private final Map<ByteBuffer, KeyQueue> queuesByKey = new HashMap<>();
  private final List<KeyQueue> queuesWithArrivals = new ArrayList<>();
  private long baseBytes;

  KeyQueues(LocalReplica local, EntryTable table, ResultWindow window) {
    this.window = window;
    this.local = local;
    this.table = table;
    table.setPendingListener(this::observePayload);
  }

  void addAttempt(Attempt attempt) {
    byte[] key = attempt.record.key();
    KeyQueue queue = queuesByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new KeyQueue(key));
    if (queue.arrivals.isEmpty()) {
      queuesWithArrivals.add(queue);
    }
    queue.arrivals.add(attempt);
  }

  boolean hasArrivals() {
    return !queuesWithArrivals.isEmpty();
  }

  /** Moves each key's new attempts into a batch, whose row must be read afterwards. */
  List<Batch> openBatches(SynchronizedStreams streams) {
    List<Batch> batches = new ArrayList<>(queuesWithArrivals.size());
    for (KeyQueue queue : queuesWithArrivals) {
      Entry pending = table.findHighestPendingRow(queue.key, queue.slot);
      if (pending != null) {
        queue.observeEntry(pending);
      }
      batches.add(new Batch(queue, queue.arrivals, streams, local.slots.getEpoch(queue.slot)));
      queue.arrivals = new ArrayList<>();
      queue.openBatchCount++;
    }
    queuesWithArrivals.clear();
    return batches;
  }

  void setBaseBytes(KeyQueue queue, int sizeBytes) {
    window.replaceAmount(queue.baseBytes, sizeBytes);
    baseBytes += sizeBytes - queue.baseBytes;
    queue.baseBytes = sizeBytes;
  }

  /** Returns the size of the rows of the keys that wait for a result. */
  long getBaseBytes() {
    return baseBytes;
  }

  void closeBatch(Batch batch) {
    KeyQueue queue = batch.queue;
    queue.waitingUpdateCount -= batch.updateCount;
    if (queue.waitingUpdateCount == 0) {
      setBaseBytes(queue, 0);
    }
    if (--queue.openBatchCount == 0 && queue.arrivals.isEmpty()) {
      queuesByKey.remove(ByteBuffer.wrap(queue.key));
    }
  }

  /** Returns the stamped batches whose round has not begun. */
  Stream<Batch> streamWaitingBatches() {
    return queuesByKey.values().stream()
        .flatMap(
            queue -> Stream.concat(queue.stampedBatches.stream(), queue.readyBatches.stream()));
  }

  /** Closes a batch that has no result. */
  void refuseBatch(Batch batch, ErrorCode code, String message) {
    closeBatch(batch);
    batch.attempts.forEach(attempt -> attempt.sendRefusal(code, message));
  }

  /** As {@link #refuseBatch}, with {@link Attempt#sendTemporaryBusy}. */
  void deferBatch(Batch batch, String message) {
    closeBatch(batch);
    batch.attempts.forEach(attempt -> attempt.sendTemporaryBusy(message));
  }

  /** Says why a slot move forbids a result of {@code batch}, or returns null. */
  @Nullable String findSlotRefusal(Batch batch) {
    int slot = batch.queue.slot;
    if (!local.slots.canWrite(slot) || local.slots.getEpoch(slot) != batch.slotEpoch) {
      return ErrorDetails.SLOT_NOT_SERVED;
    }
    return local.slots.canRead(slot) && !local.slots.copies.defersRows(slot)
        ? null
        : "the sequencer is still copying the slot's rows";
  }

  BatchEvaluator createEvaluator(KeyQueue queue, Entry base, long stamp) {
    long purgeBound =
        base.getValue() != null
            ? 0
            : local.slots.getView().getPurgeBound(base.getSlot(), local.purgeBound.getKnownBound());
    return new BatchEvaluator(
        local.expiryBound.finalizeIfCovered(base), purgeBound, stamp, local, queue::indexHash);
  }

  private void observePayload(Payload payload) {
    for (int index = 0; !queuesByKey.isEmpty() && index < payload.getEntryCount(); index++) {
      KeyQueue queue = queuesByKey.get(payload.wrapEntryKey(index));
      if (queue != null) {
        queue.observeEntry(payload.getEntries().get(index));
      }
    }
  }
}
