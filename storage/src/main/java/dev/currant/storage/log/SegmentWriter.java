package dev.currant.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.core.spi.LogBatch;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Appends records to one segment file. One thread owns it. */
final class SegmentWriter implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  private final Segment segment;
  private final FileChannel channel;
  private final long capacityBytes;
  private final ByteBuffer reusedBuffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long offset = Segment.HEADER_BYTES;

  /** Turns {@code sparePath}, or else a new file, into a segment whose header is durable. */
  SegmentWriter(Path directory, long sequence, long previousClock, @Nullable Path sparePath)
      throws IOException {
    Path path = Segment.resolvePath(directory, sequence);
    Path sourcePath =
        sparePath != null ? sparePath : directory.resolve("next" + DurableFiles.TEMPORARY_SUFFIX);
    segment = new Segment(path, sequence, RANDOM.nextLong() | 1, previousClock);
    channel = FileChannel.open(sourcePath, CREATE, WRITE);
    try {
      capacityBytes = Math.max(MIN_SEGMENT_BYTES, channel.size());
      DurableFiles.writeFully(channel, segment.encodeHeader(), 0);
      channel.force(false);
      DurableFiles.renameFile(sourcePath, path);
    } catch (IOException error) {
      channel.close();
      throw error;
    }
  }

  Segment getSegment() {
    return segment;
  }

  long getWrittenBytes() {
    return offset;
  }

  /** A segment that is full still accepts records, by growing. */
  boolean isFull() {
    return offset >= capacityBytes;
  }

  void writeBatch(LogBatch batch) throws IOException {
    int sizeBytes = LogRecord.alignSize(LogRecord.computeSize(batch));
    ByteBuffer buffer = sizeBytes <= BUFFER_BYTES ? reusedBuffer : ByteBuffer.allocate(sizeBytes);
    LogRecord.encodeBatch(batch, segment.salt(), buffer);
    DurableFiles.writeFully(channel, buffer, offset);
    offset += sizeBytes;
  }

  void flushRecords(FileFlusher flusher) throws IOException {
    flusher.flushFile(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
