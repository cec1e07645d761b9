package dev.currant.protocol.resp;

import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into complete RESP2 replies. The scan resumes where it stopped, so a reply
 * that arrives in many pieces costs linear time. Not thread-safe.
 */
public final class ReplyBuffer {
  /** Provides bytes as a non-blocking channel does: 0 if it has none now, and -1 at its end. */
  public interface ByteSource {
    int readBytes(ByteBuffer target) throws IOException;
  }

  private static final int MAX_REPLY_BYTES = 256 << 20;
  private static final int INITIAL_CAPACITY_BYTES = 2048;

  /** The most bytes that one system call reads, and the most that an empty buffer retains. */
  private static final int MAX_READ_BYTES = 64 << 10;

  private final RespReader reader = new RespReader();
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES);
  private int replyStart;
  private int scanIndex;
  private int end;
  private long missingElementCount = 1;

  /** Reads once from {@code source} and returns the byte count. Invalidates earlier readers. */
  public int readFrom(ByteSource source) throws IOException {
    compactBuffer();
    buffer.limit(Math.min(buffer.capacity(), end + MAX_READ_BYTES)).position(end);
    int byteCount = source.readBytes(buffer);
    if (byteCount < 0) {
      throw new EOFException("the node closed the connection");
    }
    end += byteCount;
    return byteCount;
  }

  /** Returns a reader positioned at the next complete reply, or null if there is none yet. */
  public @Nullable RespReader pollReply() throws ProtocolException {
    byte[] bytes = buffer.array();
    int index = scanIndex;
    long missingCount = missingElementCount;
    while (missingCount > 0 && index < end) {
      byte type = bytes[index];
      int packedHeader = Words.parseShortHeader(bytes, index);
      int lineEnd =
          packedHeader != Words.NO_HEADER
              ? index + Words.getHeaderBytes(packedHeader) - 1
              : Words.findLineFeed(bytes, index, end);
      if (lineEnd >= end) {
        break;
      }
      int nextIndex = lineEnd + 1;
      if (type == '$' || type == '*') {
        int length =
            packedHeader != Words.NO_HEADER
                ? Words.getHeaderNumber(packedHeader)
                : parseLength(bytes, index, lineEnd);
        nextIndex += type == '$' && length >= 0 ? length + 2 : 0;
        missingCount += type == '*' ? Math.max(0, length) : 0;
      } else if (type != '+' && type != '-' && type != ':') {
        throw new ProtocolException("unexpected RESP type byte " + type);
      }
      if (nextIndex > end) {
        break;
      }
      index = nextIndex;
      missingCount--;
    }
    scanIndex = index;
    missingElementCount = missingCount;
    if (missingCount > 0) {
      return null;
    }
    reader.startReply(bytes, replyStart, scanIndex);
    replyStart = scanIndex;
    missingElementCount = 1;
    return reader;
  }

  private static int parseLength(byte[] bytes, int lineStart, int lineEnd)
      throws ProtocolException {
    if (bytes[lineStart + 1] == '-') {
      return -1;
    }
    long length = RespReader.parseDigits(bytes, lineStart + 1, lineEnd - 1);
    if (length > MAX_REPLY_BYTES) {
      throw createSizeError();
    }
    return (int) length;
  }

  private void compactBuffer() throws ProtocolException {
    int pendingBytes = end - replyStart;
    int capacity = buffer.capacity();
    if (pendingBytes == MAX_REPLY_BYTES) {
      throw createSizeError();
    }
    if (end == capacity && (capacity < MAX_READ_BYTES || pendingBytes == capacity)) {
      capacity *= 2;
    } else if (pendingBytes < MAX_READ_BYTES / 2) {
      capacity = Math.min(capacity, MAX_READ_BYTES);
    }
    ByteBuffer target = capacity == buffer.capacity() ? buffer : ByteBuffer.allocate(capacity);
    if (replyStart > 0 || capacity != buffer.capacity()) {
      System.arraycopy(buffer.array(), replyStart, target.array(), 0, pendingBytes);
    }
    buffer = target;
    scanIndex -= replyStart;
    end = pendingBytes;
    replyStart = 0;
  }

  private static ProtocolException createSizeError() {
    return new ProtocolException("reply exceeds " + MAX_REPLY_BYTES + " bytes");
  }
}
