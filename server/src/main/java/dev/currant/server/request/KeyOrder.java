package dev.currant.server.request;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys on which one connection has unfinished untagged operations. Operations on different keys
 * are independent and overlap. Owned by the connection's I/O thread.
 */
public final class KeyOrder {
  private final Dispatcher dispatcher;
  private final Map<ByteBuffer, KeyLane> lanes = new HashMap<>();
  private boolean hasForeignSlot;

  public KeyOrder(Dispatcher dispatcher) {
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

  void addOperation(Operation operation) {
    observeSlot(operation.slot);
    lanes
        .computeIfAbsent(
            ByteBuffer.wrap(operation.key), key -> new KeyLane(dispatcher, () -> lanes.remove(key)))
        .addOperation(operation);
  }
}
