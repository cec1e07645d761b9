package dev.currant.core.handoff;

import dev.currant.core.move.MoveMessage;
import dev.currant.core.move.SlotMove;

/** One member's part in one move. Owned by the replica thread. */
sealed interface MoveRole permits SourceRole, DestinationRole {
  SlotMove getMove();

  /** Ignores a message about another move. */
  void receiveMessage(MoveMessage message, long nowNanos);

  void advanceMove(long nowNanos);
}
