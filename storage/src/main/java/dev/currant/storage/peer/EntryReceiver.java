package dev.currant.storage.peer;

import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.storage.io.EntryCodec;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.peer.FrameConnection.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Passes a stream of entry frames to the replica, no faster than it accepts them. */
final class EntryReceiver {
  /** Takes the entries of one frame. */
  interface EntryConsumer {
    void acceptEntries(Delivery delivery, Runnable onAccepted);
  }

  /** {@code completedClock} is the last batch that has now been delivered in full. */
  record Delivery(List<Entry> entries, long donorClock, long completedClock, int sizeBytes) {}

  /** The payload of the stream's last frame. */
  record StreamEnd(long donorClock, long visibleThrough, long purgeBound) {
    static StreamEnd readEnd(ByteBuffer payload) {
      return new StreamEnd(payload.getLong(), payload.getLong(), payload.getLong());
    }
  }

  private static final int MAX_UNACCEPTED_FRAME_COUNT = 8;
  private static final int CANCELLATION_CHECK_MILLIS = 50;

  private EntryReceiver() {}

  /** Returns once every delivery was accepted. Fails if {@code owner} is closed meanwhile. */
  static StreamEnd receiveEntries(
      FrameConnection connection, OpenConnections owner, EntryConsumer consumer)
      throws IOException {
    Semaphore permits = new Semaphore(MAX_UNACCEPTED_FRAME_COUNT);
    Frame frame = connection.receiveFrame();
    for (; frame.type() != FrameType.END; frame = connection.receiveFrame()) {
      ByteBuffer payload = frame.requireType(FrameType.ENTRIES);
      long donorClock = payload.getLong();
      long completedClock = payload.getLong();
      List<Entry> entries = EntryCodec.readEntries(payload);
      acquirePermits(permits, 1, owner);
      consumer.acceptEntries(
          new Delivery(entries, donorClock, completedClock, payload.limit()), permits::release);
    }
    acquirePermits(permits, MAX_UNACCEPTED_FRAME_COUNT, owner);
    return StreamEnd.readEnd(frame.payload());
  }

  /**
   * Returns once the replica has accepted {@code rows}. Fails if {@code owner} is closed meanwhile.
   */
  static void deliverRows(List<Entry> rows, OpenConnections owner, CatchUpSource.Listener listener)
      throws IOException {
    if (!rows.isEmpty()) {
      Semaphore accepted = new Semaphore(0);
      rows.forEach(row -> listener.observeDonorClock(row.getVersion()));
      listener.deliverRows(rows, accepted::release);
      acquirePermits(accepted, 1, owner);
    }
  }

  private static void acquirePermits(Semaphore permits, int count, OpenConnections owner)
      throws IOException {
    try {
      do {
        owner.requireOpen();
      } while (!permits.tryAcquire(count, CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException error) {
      throw StorageThreads.restoreInterrupt();
    }
  }
}
