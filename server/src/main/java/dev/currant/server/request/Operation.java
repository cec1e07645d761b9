package dev.currant.server.request;

import org.jspecify.annotations.Nullable;

/** One read, write or delete of one key, as part of a request. Owned by the I/O thread. */
final class Operation {
  private static final int OVERHEAD_BYTES = 384;

  final KeyRequest request;
  final byte[] key;
  final int slot;
  final boolean write;

  /** Null for a read or a delete. */
  final byte @Nullable [] value;

  /** Where a read's item belongs among the request's already encoded bytes. */
  int replyOffset;

  /** A read that must succeed for this write to start. */
  @Nullable Operation precondition;

  /** Null if no order applies. */
  @Nullable KeyLane lane;

  long deadlineNanos;

  /** Orders the operations of one I/O thread by their start. */
  long sequence;

  /** How often the write was refused with {@code BUSY} and kept for another attempt. */
  int busyCount;

  /** The replica that is coordinating this write, or null. */
  @Nullable LocalReplicaView coordinator;

  /** Whether this write runs together with another of its key, so that a retry could reorder. */
  boolean overlapping;

  /** A later write of the key that runs instead of this one. */
  @Nullable Operation replacement;

  /** Whether the local gate made this read wait for another replica. */
  boolean refused;

  /** Set by a read that omitted its value: completes the operation again, with the value. */
  @Nullable Runnable valueFetcher;

  /** Whether an attempt was sent to another node. */
  boolean forwarded;

  /** The memory that the request was charged in advance for the omitted value. */
  int preallocatedBytes;

  @Nullable Outcome outcome;

  Operation(KeyRequest request, byte[] key, int slot, boolean write, byte @Nullable [] value) {
    this.request = request;
    this.key = key;
    this.slot = slot;
    this.write = write;
    this.value = value;
  }

  Outcome getOutcome() {
    if (outcome == null) {
      throw new IllegalStateException("the operation has no outcome yet");
    }
    return outcome;
  }

  /** Returns whether the sender relies on the order of this write and others of its key. */
  boolean isOrdered() {
    return request.settings.local || overlapping;
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }

  void completeOperation(Outcome result) {
    if (request.deferOutcome(this, result)) {
      return;
    }
    outcome = request.admitOutcome(result, preallocatedBytes);
    if (lane == null) {
      request.finishOperation();
    } else {
      lane.advanceLane();
    }
  }
}
