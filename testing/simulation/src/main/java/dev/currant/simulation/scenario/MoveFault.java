package dev.currant.simulation.scenario;

import dev.currant.core.move.MovePhase;

/**
 * A fault of one shard whose times count from the moment at which a move first reaches {@code
 * phase}. An old disk is from the start of the previous move, or of this one if it is the first.
 */
public record MoveFault(int epoch, MovePhase phase, int shardIndex, Fault fault) {}
