package dev.currant.server.io;

/**
 * Counts the values that one connection's updates have returned, until their replies are encoded.
 * Such a value cannot be read again, so the limits stop further updates well before one must be
 * dropped. Owned by the connection's I/O thread, except {@link #hasRoomForUpdate}.
 */
public final class UpdateValues {
  /** For all connections. Half of it is left for the updates that have already started. */
  static final long MAX_TOTAL_BYTES = 96 << 20;

  private static final long MAX_CONNECTION_BYTES = MAX_TOTAL_BYTES / 8;

  /** A connection may hold this much even if others have used up the total. */
  private static final long GUARANTEED_BYTES = 16 << 10;

  private final MemoryBudget budget;
  private volatile long heldBytes;

  UpdateValues(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns whether an update that returns a value may start. Thread-safe. */
  public boolean hasRoomForUpdate() {
    return heldBytes < MAX_CONNECTION_BYTES && !budget.isUnderPressure();
  }

  /** Counts {@code byteCount} until {@code lastReply} is encoded, or returns false. */
  public boolean tryHoldValues(PendingReply lastReply, long byteCount) {
    if (!budget.hasRoom(byteCount) && heldBytes + byteCount > GUARANTEED_BYTES) {
      return false;
    }
    lastReply.updateValueBytes += byteCount;
    addBytes(byteCount);
    return true;
  }

  void releaseValues(PendingReply reply) {
    if (reply.updateValueBytes > 0) {
      addBytes(-reply.updateValueBytes);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  private void addBytes(long byteCount) {
    heldBytes += byteCount;
    budget.chargeBytes(byteCount);
  }
}
