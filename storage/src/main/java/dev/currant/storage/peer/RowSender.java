package dev.currant.storage.peer;

import dev.currant.core.spi.Entry;
import dev.currant.storage.io.EntryCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Packs rows into frames, and paces them by the donor's links and reads. One thread owns it. */
final class RowSender {
  private static final int FRAME_BYTES = 128 << 10;
  private static final int MIN_FRAME_BYTES = 16 << 10;

  /** A transfer never stops altogether, or a busy donor could never restore redundancy. */
  private static final long PACING_PAUSE_NANOS = 4_000_000;

  private final FrameConnection connection;
  private final ReplicaAccess replica;
  private final FrameType type;
  private final @Nullable TransferPacer pacer;
  private ByteBuffer frame = FrameConnection.allocateFrame(FRAME_BYTES);
  private final int payloadStart = frame.position();
  private final int rowsStart;
  private long completedClock;
  private int fullFrameBytes;

  /** Without a {@code pacer}, the rows do not yield to other packets. */
  RowSender(
      FrameConnection connection,
      ReplicaAccess replica,
      FrameType type,
      @Nullable TransferPacer pacer) {
    this.pacer = pacer;
    this.fullFrameBytes = pacer == null ? FRAME_BYTES : MIN_FRAME_BYTES;
    this.connection = connection;
    this.replica = replica;
    this.type = type;
    rowsStart = payloadStart + (type == FrameType.HOT_KEYS ? 1 : 2) * Long.BYTES;
    frame.position(rowsStart);
  }

  /** Returns the buffer to which the caller writes one row of {@code sizeBytes}. */
  ByteBuffer reserveRow(int sizeBytes) throws IOException {
    if (frame.position() + sizeBytes > fullFrameBytes) {
      sendRows();
    }
    if (frame.remaining() < sizeBytes) {
      frame = ByteBuffer.allocate(rowsStart + sizeBytes).position(rowsStart);
    }
    return frame;
  }

  void addEntry(Entry entry) throws IOException {
    EntryCodec.writeEntry(entry, reserveRow(EntryCodec.computeSize(List.of(entry))));
  }

  /** Adds all the encoded committed entries of the log batch with {@code clock}. */
  void addBatch(long clock, ByteBuffer entries) throws IOException {
    while (entries.hasRemaining()) {
      int sizeBytes = EntryCodec.peekSize(entries);
      reserveRow(sizeBytes).put(entries.slice(entries.position(), sizeBytes));
      entries.position(entries.position() + sizeBytes);
    }
    completedClock = clock;
  }

  /** Sets the clock that each further frame of entries carries. */
  void setCompletedClock(long clock) {
    completedClock = clock;
  }

  void finishRows(long visibleThrough) throws IOException {
    sendRows();
    connection.sendNumbers(
        FrameType.END, replica.getClock(), visibleThrough, replica.getPurgeBound());
  }

  private void sendRows() throws IOException {
    if (frame.position() == rowsStart) {
      return;
    }
    if (pacer != null) {
      pacer.acquireBytes(frame.position(), replica::hasCongestedLink);
      fullFrameBytes = Math.clamp(pacer.getBurstBytes(), MIN_FRAME_BYTES, FRAME_BYTES);
    }
    frame.putLong(payloadStart, replica.getClock());
    if (type == FrameType.ENTRIES) {
      frame.putLong(payloadStart + Long.BYTES, completedClock);
    } else if (type == FrameType.ROWS) {
      frame.putLong(payloadStart + Long.BYTES, replica.getPurgeBound());
    }
    connection.sendFrame(type, frame);
    frame.position(rowsStart);
    if (replica.isReadLatencyHigh()) {
      LockSupport.parkNanos(PACING_PAUSE_NANOS);
    }
  }
}
