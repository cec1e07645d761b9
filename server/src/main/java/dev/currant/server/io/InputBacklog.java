package dev.currant.server.io;

import dev.currant.server.resp.RequestParser;

/** The received bytes of a connection that are not yet executed. Holds no memory while empty. */
final class InputBacklog {
  private static final byte[] NO_BYTES = {};
  private static final int ALLOWANCE_BYTES = 2 << 10;

  private final MemoryBudget budget;
  private byte[] buffer = NO_BYTES;
  private int start;
  private int end;

  InputBacklog(MemoryBudget budget) {
    this.budget = budget;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  boolean isEmpty() {
    return start == end;
  }

  /** A smaller backlog is bounded by {@code max_connections} alone. */
  boolean exceedsAllowance() {
    return buffer.length > ALLOWANCE_BYTES;
  }

  /** Returns true if the backlog has grown past what ordinary commands need. */
  boolean isLarge() {
    return buffer.length > 4 * IoThread.READ_BYTES;
  }

  void appendBytes(byte[] source, int offset, int length) {
    int size = end - start;
    if (end + length > buffer.length) {
      int slack = Math.clamp(RequestParser.MAX_COMMAND_BYTES / 4, size / 4, size);
      replaceBuffer(size + length <= buffer.length ? buffer : new byte[size + length + slack]);
    }
    System.arraycopy(source, offset, buffer, end, length);
    end += length;
  }

  /** Drops the bytes before {@code position}. */
  void consumeBytes(int position) {
    start = position;
    if (isEmpty()) {
      replaceBuffer(NO_BYTES);
    } else if (exceedsAllowance() && end - start < buffer.length / 4) {
      replaceBuffer(new byte[end - start]);
    }
  }

  private void replaceBuffer(byte[] newBuffer) {
    System.arraycopy(buffer, start, newBuffer, 0, end - start);
    budget.chargeBytes(newBuffer.length - buffer.length);
    buffer = newBuffer;
    end -= start;
    start = 0;
  }
}
