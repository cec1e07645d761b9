package dev.currant.server.request;

import dev.currant.server.io.AbandonmentDetector;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys on which one connection has unfinished untagged operations. Operations on different keys
 * are independent and overlap. Owned by the connection's I/O thread.
 */
public final class KeyOrder {
  /** A map never shrinks, so one that held more lanes is replaced once it is empty. */
  private static final int MAX_RETAINED_CAPACITY = 128;

  final AbandonmentDetector abandonmentDetector;
  private final Dispatcher dispatcher;
  private int peakLaneCount;
  private Map<ByteBuffer, KeyLane> lanes = new HashMap<>();
  private boolean hasForeignSlot;

  /** The connection's unfinished requests that have a {@code WRITEID}. */
  final Map<Long, KeyRequest> requestsByWriteId = new HashMap<>();

  public KeyOrder(Dispatcher dispatcher, AbandonmentDetector abandonmentDetector) {
    this.abandonmentDetector = abandonmentDetector;
    this.dispatcher = dispatcher;
  }

  /** Returns true if a read of the key must follow an unfinished operation. */
  public boolean containsKey(byte[] buffer, int offset, int length) {
    return !lanes.isEmpty() && lanes.containsKey(ByteBuffer.wrap(buffer, offset, length));
  }

  /** Returns whether the connection has ever named a key of another shard. */
  public boolean hasForeignSlot() {
    return hasForeignSlot;
  }

  public void observeSlot(int slot) {
    hasForeignSlot = hasForeignSlot || !dispatcher.ownsSlot(slot);
  }

  /** Keeps that write from getting a version, unless it has one. */
  public void cancelWrite(long writeId) {
    KeyRequest request = requestsByWriteId.get(writeId);
    if (request != null) {
      request.cancelled = true;
    }
  }

  void addOperation(Operation operation) {
    observeSlot(operation.slot);
    lanes
        .computeIfAbsent(
            ByteBuffer.wrap(operation.key), key -> new KeyLane(dispatcher, () -> removeLane(key)))
        .addOperation(operation);
  }

  private void removeLane(ByteBuffer key) {
    peakLaneCount = Math.max(peakLaneCount, lanes.size());
    lanes.remove(key);
    if (lanes.isEmpty() && peakLaneCount > MAX_RETAINED_CAPACITY) {
      lanes = new HashMap<>();
      peakLaneCount = 0;
    }
  }
}
