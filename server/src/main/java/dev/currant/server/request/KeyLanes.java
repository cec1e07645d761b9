package dev.currant.server.request;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The lanes of the keys on which a group of commands has unfinished operations. Operations on
 * different keys are independent and overlap. Owned by one I/O thread.
 */
final class KeyLanes {
  /** A map never shrinks, so one that held more lanes is replaced once it is empty. */
  private static final int MAX_RETAINED_CAPACITY = 128;

  private final KeyLane.Runner runner;
  private Map<ByteBuffer, KeyLane> lanes = new HashMap<>();
  private int peakLaneCount;

  KeyLanes(KeyLane.Runner runner) {
    this.runner = runner;
  }

  boolean containsKey(byte[] buffer, int offset, int length) {
    return !lanes.isEmpty() && lanes.containsKey(ByteBuffer.wrap(buffer, offset, length));
  }

  void addOperation(Operation operation) {
    lanes
        .computeIfAbsent(
            ByteBuffer.wrap(operation.key), key -> new KeyLane(runner, () -> removeLane(key)))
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
