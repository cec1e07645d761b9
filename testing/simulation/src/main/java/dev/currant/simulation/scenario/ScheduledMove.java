package dev.currant.simulation.scenario;

import dev.currant.core.move.SlotMove;

/** A move that starts at {@code startNanos}, or once the previous one is complete. */
public record ScheduledMove(long startNanos, SlotMove move) {
  @Override
  public String toString() {
    return "move %d of %d slots from shard %d, from %d ns on"
        .formatted(move.epoch(), move.slots().cardinality(), move.sourceShard(), startNanos);
  }
}
