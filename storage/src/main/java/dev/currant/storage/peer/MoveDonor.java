package dev.currant.storage.peer;

import dev.currant.core.spi.Entry;
import dev.currant.storage.io.EntryCodec;
import dev.currant.storage.log.LogReplay;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.rows.ImportProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.BitSet;

/** Sends the logged changes of moving slots to a member of their destination. Thread-safe. */
final class MoveDonor {
  private final WriteAheadLog log;
  private final ImportProgress importProgress;
  private final ReplicaAccess replica;
  private final long logId = new SecureRandom().nextLong();

  MoveDonor(WriteAheadLog log, ImportProgress importProgress, ReplicaAccess replica) {
    this.log = log;
    this.importProgress = importProgress;
    this.replica = replica;
  }

  void receiveMessage(ByteBuffer payload) {
    byte[] message = new byte[payload.remaining()];
    payload.get(message);
    replica.receiveMoveMessage(message);
  }

  void requireDonor(int epoch, int lossSequence) throws IOException {
    if (!replica.isServing() || !replica.getSlotAccess().canDonate(epoch)) {
      throw new IOException("this replica cannot send the rows of move " + epoch + " now");
    }
    int ownSequence = replica.getSlotAccess().getLossSequence();
    if (ownSequence != lossSequence) {
      throw new LossSequenceException(ownSequence);
    }
  }

  void sendChanges(ByteBuffer request, FrameConnection connection) throws IOException {
    int epoch = request.getInt();
    int lossSequence = request.getInt();
    long sinceClock = request.getLong();
    LogPosition resumed = LogPosition.readPosition(request);
    BitSet slots = BitSet.valueOf(request);
    int finalAttempt = replica.getSlotAccess().getFinalAttempt(epoch);
    LogReplay replay = log.openReplay();
    requireDonor(epoch, lossSequence);
    if (sinceClock < Math.max(replay.getFloorClock(), importProgress.getMinimumClock())) {
      connection.sendNumbers(FrameType.SNAPSHOT_REQUIRED);
      return;
    }
    log.getPins().movePin(connection, sinceClock);
    connection.sendNumbers(FrameType.CHANGES_START, finalAttempt);
    // The snapshot can lack the tombstone above a logged entry up to this bound.
    long purgeBound = replica.getPurgeBound();
    // A move's changes must keep up with the writes, and its handoff waits for them.
    RowSender sender = new RowSender(connection, replica, FrameType.ENTRIES, /* pacer= */ null);
    LogPosition[] reached = {
      resumed.logId() == logId && resumed.clock() > sinceClock
          ? resumed
          : new LogPosition(logId, sinceClock, 0)
    };
    replay.visitBatchesAfter(
        reached[0].clock(),
        reached[0].offset(),
        (clock, offset, entries) -> {
          while (entries.hasRemaining()) {
            ByteBuffer encoded = entries.slice(entries.position(), EntryCodec.peekSize(entries));
            Entry entry = EntryCodec.readEntry(entries);
            if (entry.hasRowIn(slots) && entry.getVersion() > purgeBound) {
              sender.reserveRow(encoded.remaining()).put(encoded);
            }
          }
          reached[0] = new LogPosition(logId, clock, offset);
        });
    sender.finishRows(replay.getVisibleThrough());
    connection.sendNumbers(FrameType.LOG_POSITION, logId, reached[0].clock(), reached[0].offset());
  }
}
