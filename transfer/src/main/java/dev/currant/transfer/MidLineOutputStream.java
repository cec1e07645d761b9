package dev.currant.transfer;

import java.io.IOException;
import java.io.OutputStream;

/**
 * A buffer whose writes end inside a line, except at {@link #flush}. The output of a process that
 * fails or is killed then ends in an incomplete row, which its reader can detect. Not thread-safe.
 */
final class MidLineOutputStream extends OutputStream {
  /** Linux's {@code PIPE_BUF}: a pipe takes a write of this size entirely or not at all. */
  static final int MAX_WRITE_BYTES = 4096;

  private final OutputStream sink;
  private final byte[] buffer = new byte[MAX_WRITE_BYTES];
  private int bufferedBytes;

  MidLineOutputStream(OutputStream sink) {
    this.sink = sink;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      if (bufferedBytes == buffer.length) {
        writePrefix(findMidLineOffset());
      }
      int byteCount = Math.min(length - copiedBytes, buffer.length - bufferedBytes);
      System.arraycopy(bytes, offset + copiedBytes, buffer, bufferedBytes, byteCount);
      bufferedBytes += byteCount;
      copiedBytes += byteCount;
    }
  }

  @Override
  public void flush() throws IOException {
    writePrefix(bufferedBytes);
    sink.flush();
  }

  private int findMidLineOffset() {
    for (int offset = buffer.length - 1; offset > 0; offset--) {
      if (!isLineEnding(buffer[offset - 1]) && !isLineEnding(buffer[offset])) {
        return offset;
      }
    }
    // Two other bytes precede the line ending of every row, so these lie within a quoted cell.
    return buffer.length;
  }

  private static boolean isLineEnding(byte character) {
    return character == '\r' || character == '\n';
  }

  private void writePrefix(int byteCount) throws IOException {
    sink.write(buffer, 0, byteCount);
    bufferedBytes -= byteCount;
    System.arraycopy(buffer, byteCount, buffer, 0, bufferedBytes);
  }
}
