package dev.currant.storage.peer;

import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotMove;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of one move from one donor's log, over one connection. One thread at a time
 * fetches; any thread may close it.
 */
final class ChangeFollower implements AutoCloseable {
  private final OpenConnections connections;
  private final SlotMove move;
  private final int donorIndex;
  private @Nullable FrameConnection connection;
  private LogPosition position = LogPosition.NONE;
  private volatile boolean closed;

  ChangeFollower(PeerNetwork sourceNetwork, SlotMove move, int donorIndex) {
    this.connections = new OpenConnections(sourceNetwork);
    this.move = move;
    this.donorIndex = donorIndex;
  }

  boolean canContinue(SlotMove nextMove, int nextDonorIndex) {
    return !closed && nextMove.epoch() == move.epoch() && nextDonorIndex == donorIndex;
  }

  /** See {@link MoveTransport#fetchChanges}. A failure closes this follower. */
  void fetchChanges(int lossSequence, long sinceClock, MoveTransport.Listener listener)
      throws IOException {
    try {
      if (connection == null) {
        connection = connections.connectToPeer(donorIndex);
      }
      sendRequest(connection, lossSequence, sinceClock);
      receiveChanges(connection, listener);
    } catch (IOException | RuntimeException error) {
      close();
      throw error;
    }
  }

  @Override
  public void close() {
    closed = true;
    connections.close();
  }

  private void sendRequest(FrameConnection donor, int lossSequence, long sinceClock)
      throws IOException {
    byte[] slots = move.slots().toByteArray();
    ByteBuffer request =
        FrameConnection.allocateFrame(
            2 * Integer.BYTES + Long.BYTES + LogPosition.ENCODED_BYTES + slots.length);
    position.writePosition(request.putInt(move.epoch()).putInt(lossSequence).putLong(sinceClock));
    donor.sendFrame(FrameType.CHANGES_REQUEST, request.put(slots));
  }

  private void receiveChanges(FrameConnection donor, MoveTransport.Listener listener)
      throws IOException {
    FrameConnection.Frame reply = donor.receiveFrame();
    if (reply.type() == FrameType.SNAPSHOT_REQUIRED) {
      listener.recordMissingLog();
      return;
    }
    int finalAttempt = Math.toIntExact(reply.requireType(FrameType.CHANGES_START).getLong());
    EntryReceiver.StreamEnd end =
        EntryReceiver.receiveEntries(
            donor,
            connections,
            (delivery, onAccepted) -> listener.deliverRows(delivery.entries(), onAccepted));
    position = LogPosition.readPosition(donor.receiveFrame().requireType(FrameType.LOG_POSITION));
    listener.recordChanges(end.visibleThrough(), finalAttempt);
  }
}
