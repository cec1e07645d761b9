package dev.currant.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the valid records of one segment file in order. One thread owns it. */
final class SegmentReader implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BLOCK_BYTES = 4096;

  private final FileChannel channel;
  private final long fileBytes;
  private final @Nullable Consumer<IOException> readFailureListener;
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private long bufferOffset;
  private long offset = Segment.HEADER_BYTES;

  SegmentReader(Path path) throws IOException {
    this(path, null);
  }

  /** With a {@code readFailureListener}, an unreadable block is reported and reads as zeros. */
  SegmentReader(Path path, @Nullable Consumer<IOException> readFailureListener) throws IOException {
    this.readFailureListener = readFailureListener;
    channel = FileChannel.open(path);
    fileBytes = channel.size();
  }

  /** Returns null if the header is damaged. */
  @Nullable Segment readHeader(Path path) throws IOException {
    return Segment.decodeHeader(path, readBytes(0, Segment.HEADER_BYTES));
  }

  /** Returns the next record, or null, without advancing, if no valid record starts here. */
  @Nullable LogRecord readRecord(long salt) throws IOException {
    ByteBuffer header = readBytes(offset, LogRecord.HEADER_BYTES);
    if (header.remaining() < LogRecord.HEADER_BYTES || header.getLong(0) != salt) {
      return null;
    }
    int sizeBytes = header.getInt(LogRecord.SIZE_OFFSET);
    if (sizeBytes < LogRecord.HEADER_BYTES || sizeBytes > fileBytes - offset) {
      return null;
    }
    LogRecord record = new LogRecord(readBytes(offset, sizeBytes));
    if (record.bytes().remaining() < sizeBytes || !record.hasValidChecksum()) {
      return null;
    }
    offset += LogRecord.alignSize(sizeBytes);
    return record;
  }

  long getOffset() {
    return offset;
  }

  /** Moves to {@code recordOffset} if the record with {@code clock} starts there. */
  void trySeekRecord(long salt, long recordOffset, long clock) throws IOException {
    long previousOffset = offset;
    offset = Math.max(0, recordOffset);
    LogRecord record = readRecord(salt);
    offset = record != null && record.getHeader().clock() == clock ? recordOffset : previousOffset;
  }

  /** Skips invalid bytes, and returns the first valid record after them, if any. */
  @Nullable LogRecord searchRecord(long salt) throws IOException {
    while (offset + LogRecord.HEADER_BYTES <= fileBytes) {
      LogRecord record = readRecord(salt);
      if (record != null) {
        return record;
      }
      ByteBuffer bytes = readBytes(offset, BUFFER_BYTES / 4);
      int index = LogRecord.ALIGNMENT_BYTES;
      while (index + Long.BYTES <= bytes.limit() && bytes.getLong(index) != salt) {
        index += LogRecord.ALIGNMENT_BYTES;
      }
      offset += index;
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int fillBuffer(long position) throws IOException {
    try {
      return channel.read(buffer, position);
    } catch (IOException error) {
      if (readFailureListener == null) {
        throw error;
      }
      ByteBuffer block =
          ByteBuffer.allocate(
              Math.min(buffer.remaining(), BLOCK_BYTES - (int) (position % BLOCK_BYTES)));
      int readCount = block.capacity();
      try {
        readCount = channel.read(block, position);
      } catch (ClosedChannelException interruption) {
        throw interruption;
      } catch (IOException blockError) {
        readFailureListener.accept(blockError);
      }
      buffer.put(block.array(), 0, Math.max(0, readCount));
      return readCount;
    }
  }

  /** Returns fewer than {@code length} bytes only at the end of the file. */
  private ByteBuffer readBytes(long start, int length) throws IOException {
    if (start < bufferOffset || start + length > bufferOffset + buffer.limit()) {
      buffer = length > buffer.capacity() ? ByteBuffer.allocate(length) : buffer.clear();
      bufferOffset = start;
      int readCount = 0;
      while (buffer.position() < length && readCount >= 0) {
        readCount = fillBuffer(start + buffer.position());
      }
      buffer.flip();
    }
    int index = (int) (start - bufferOffset);
    return buffer.slice(index, Math.min(length, buffer.limit() - index));
  }
}
