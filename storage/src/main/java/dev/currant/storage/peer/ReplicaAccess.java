package dev.currant.storage.peer;

import dev.currant.core.move.SlotAccess;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowBatch;
import java.util.List;

/** What the donor and anti-entropy need from the running replica. Called on any thread. */
public interface ReplicaAccess {
  /** Returns the replica's hybrid clock, which covers every installed row. */
  long getClock();

  /** See {@code Replica.getPurgeBound}. */
  long getPurgeBound();

  boolean isServing();

  SlotAccess getSlotAccess();

  /** Passes the argument to {@code Replica.receiveMoveMessage}. */
  void receiveMoveMessage(byte[] message);

  /** While this is true, bulk transfers to peers run at a fraction of their speed. */
  boolean isReadLatencyHigh();

  /** Returns whether the packets to members, or the replies to clients, wait for the network. */
  default boolean hasCongestedLink() {
    return false;
  }

  /** Passes the arguments to {@code Replica.repairRows} on the replica thread. */
  void repairRows(List<Entry> rows, long donorClock, long donorVisibleThrough, Runnable onAccepted);

  /** Passes the arguments to {@code Replica.stageBatch}. */
  void stageBatch(long stagingId, RowBatch rows);
}
