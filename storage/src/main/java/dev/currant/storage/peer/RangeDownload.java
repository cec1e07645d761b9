package dev.currant.storage.peer;

import dev.currant.core.spi.PurgeState;
import dev.currant.storage.peer.FrameConnection.Frame;
import dev.currant.storage.peer.SnapshotPlan.SlotRange;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowDatabase;
import dev.currant.storage.rows.SnapshotFileWriter;
import dev.currant.storage.rows.StoredRow;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one slot range of a snapshot to sorted files of whole slots. One thread owns it. */
final class RangeDownload implements AutoCloseable {
  /**
   * A part of a snapshot that is ready for import.
   *
   * @param file null if the slots have no rows
   * @param acceptedSlots the file has no rows of other slots
   */
  record Chunk(
      @Nullable Path file,
      SlotRange slots,
      BitSet acceptedSlots,
      long visibleThrough,
      long donorClock,
      long purgeBound) {}

  /** What the downloads of one snapshot share. */
  record Destination(
      RowDatabase database,
      Path directory,
      long reserveBytes,
      SnapshotPlan plan,
      CatchUpProgress progress,
      Supplier<PurgeState> purgeState,
      SnapshotOrigin origin,
      BacklogDetector backlogDetector,
      Consumer<Chunk> chunkConsumer) {}

  private static final long MIN_FILE_BYTES = 64L << 20;

  /** Keeps a large snapshot below the number of level-0 files at which RocksDB slows writes. */
  private static final int MAX_FILE_COUNT = 128;

  private final Destination destination;
  private final SlotRange range;
  private final StoredRow row = new StoredRow();
  private @Nullable SnapshotFileWriter writer;
  private long fileBytes;
  private BitSet acceptedSlots = new BitSet();
  private int chunkFirstSlot;
  private int currentSlot;
  private long visibleThrough;
  private long donorClock;
  private long purgeBound;

  RangeDownload(Destination destination, SlotRange range) {
    this.destination = destination;
    this.range = range;
    chunkFirstSlot = range.firstSlot();
    currentSlot = range.firstSlot();
  }

  static void requireAcceptedRows(PurgeState state, long visibleThrough, long purgeBound)
      throws IOException {
    if (!state.acceptsRowsOf(visibleThrough, purgeBound)) {
      throw new IOException("a purge lies between the donor's rows and the local ones");
    }
  }

  void downloadRange(FrameConnection connection, long transferId) throws IOException {
    connection.sendNumbers(
        FrameType.SNAPSHOT_REQUEST,
        transferId,
        range.firstSlot(),
        range.endSlot(),
        destination.origin().getMoveEpoch(),
        destination.origin().getLossSequence());
    ByteBuffer start = connection.receiveFrame().requireType(FrameType.SNAPSHOT_START);
    visibleThrough = start.getLong();
    acceptedSlots = destination.origin().acceptManifest(start);
    requireAcceptedRows(destination.purgeState().get(), visibleThrough, purgeBound);
    Frame frame = receiveRows(connection);
    for (; frame.type() != FrameType.END; frame = receiveRows(connection)) {
      writeRows(frame.requireType(FrameType.ROWS));
    }
    EntryReceiver.StreamEnd end = EntryReceiver.StreamEnd.readEnd(frame.payload());
    donorClock = Math.max(donorClock, end.donorClock());
    purgeBound = end.purgeBound();
    finishChunk(range.endSlot());
    reportProgress(currentSlot, range.endSlot(), 0, 0);
  }

  private Frame receiveRows(FrameConnection connection) throws IOException {
    long startNanos = System.nanoTime();
    Frame frame = connection.receiveFrame();
    if (frame.type() == FrameType.ROWS) {
      long nowNanos = System.nanoTime();
      destination
          .backlogDetector()
          .recordFrame(frame.payload().getLong(0), nowNanos - startNanos, nowNanos);
    }
    return frame;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  private void requireDiskSpace(int sizeBytes) throws IOException {
    long usableBytes = destination.database().getDiskSpace().getUsableBytes();
    if (usableBytes - sizeBytes < destination.reserveBytes()) {
      destination.progress().recordFullDisk();
      throw new DiskFullException();
    }
  }

  private void writeRows(ByteBuffer payload) throws IOException {
    requireDiskSpace(payload.remaining());
    donorClock = Math.max(donorClock, payload.getLong());
    purgeBound = payload.getLong();
    long fullFileBytes = Math.max(MIN_FILE_BYTES, destination.plan().sizeBytes() / MAX_FILE_COUNT);
    int startSlot = currentSlot;
    int rowCount = 0;
    for (; payload.hasRemaining(); rowCount++) {
      row.readRow(payload);
      int slot = RowCodec.getSlot(row.getPosition());
      if (slot < currentSlot || slot >= range.endSlot()) {
        throw new ProtocolException("a row of slot " + slot + " is out of order in " + range);
      }
      if (slot > currentSlot && fileBytes >= fullFileBytes) {
        finishChunk(slot);
      }
      currentSlot = slot;
      if (!acceptedSlots.get(slot)) {
        continue;
      }
      if (writer == null) {
        Path path = destination.directory().resolve(chunkFirstSlot + ".sst");
        writer = destination.database().createFileWriter(path);
      }
      writer.addRow(row);
      fileBytes += row.getSizeBytes();
    }
    reportProgress(startSlot, currentSlot, rowCount, payload.limit());
  }

  private void finishChunk(int endSlot) throws IOException {
    Path file = writer == null ? null : writer.finishFile();
    close();
    SlotRange slots = new SlotRange(chunkFirstSlot, endSlot);
    destination
        .chunkConsumer()
        .accept(new Chunk(file, slots, acceptedSlots, visibleThrough, donorClock, purgeBound));
    chunkFirstSlot = endSlot;
    fileBytes = 0;
  }

  private void reportProgress(int startSlot, int endSlot, int rowCount, int sizeBytes) {
    int slotCount = destination.plan().countUsedSlots(startSlot, endSlot);
    destination.progress().addProgress(slotCount, rowCount, sizeBytes);
  }
}
