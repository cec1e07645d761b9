/**
 * The ownership of slots, as the other parts of a replica and its storage use it. Each step of a
 * move is a quorum write of a control row, so the gate, holds, leases and recovery cover it as they
 * cover any write. See journal/slot-moves.md.
 */
package dev.currant.core.move;
