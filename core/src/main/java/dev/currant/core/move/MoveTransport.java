package dev.currant.core.move;

import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import java.util.BitSet;
import java.util.List;

/**
 * Reaches the voters of the other shard of a move. Called on the replica thread, with at most one
 * fetch in progress; never blocks.
 */
public interface MoveTransport {
  /** Passes {@code message} to {@code Replica.receiveMoveMessage} of a voter, or loses it. */
  void sendMessage(int shardIndex, int voterIndex, byte[] message);

  /**
   * Imports the rows of {@code slots} from a source voter, through {@link SlotCopies#importRows}.
   * {@link SlotAccess#canDonate} must hold there before and after it reads them.
   */
  CatchUpSource.Fetch fetchSnapshot(
      SlotMove move, int lossSequence, BitSet slots, int donorIndex, Listener listener);

  /**
   * Delivers the committed entries of the move's slots in a source voter's durable batches after
   * {@code sinceClock}. It may leave out batches that an earlier call delivered.
   */
  CatchUpSource.Fetch fetchChanges(
      SlotMove move, int lossSequence, long sinceClock, int donorIndex, Listener listener);

  /**
   * Imports the rows of {@code slots} from a voter of this shard, and adopts its complete copies,
   * as a snapshot in a catch-up does.
   */
  CatchUpSource.Fetch fetchPeerCopy(BitSet slots, int donorIndex, Listener listener);

  /** Receives the result of one fetch. Methods may be called on any thread, in order. */
  interface Listener {
    /** Reports that {@code slots} have every entry that was committed by {@code visibleThrough}. */
    void recordImport(BitSet slots, long visibleThrough);

    /** The replica installs {@code rows}, and then runs {@code onAccepted} on its thread. */
    void deliverRows(List<Entry> rows, Runnable onAccepted);

    /**
     * Reports that all changes were accepted.
     *
     * @param visibleThrough that of the last batch
     * @param finalAttempt the donor's {@link SlotAccess#getFinalAttempt}, read before its log
     */
    void recordChanges(long visibleThrough, int finalAttempt);

    /** Reports that the donor's replay floor is above {@code sinceClock}. */
    void recordMissingLog();

    /**
     * Ends a fetch from a source voter that can donate, but has another {@link
     * SlotAccess#getLossSequence} than the request.
     */
    void reportLossSequence(int donorSequence);

    /** Precedes the completion of a fetch from a voter of this shard, accepted or not. */
    void recordPeerManifest(SlotManifest manifest);

    void completeFetch();

    void failFetch(String reason);
  }
}
