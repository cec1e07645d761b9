package dev.currant.core.move;

import java.util.BitSet;

/**
 * What a replica needs to take part in moves.
 *
 * @param initialSlots the shard's slots if it has never taken part in a move
 */
public record MoveEnvironment(
    int shardIndex, BitSet initialSlots, SlotCopies copies, MoveTransport transport) {}
