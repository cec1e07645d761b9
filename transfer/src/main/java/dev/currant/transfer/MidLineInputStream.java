package dev.currant.transfer;

import java.io.IOException;
import java.io.InputStream;

/** Records whether the text that was read so far ends inside a line. */
public final class MidLineInputStream extends InputStream {
  private final InputStream source;
  private volatile boolean isInsideLine;

  public MidLineInputStream(InputStream source) {
    this.source = source;
  }

  public boolean isInsideLine() {
    return isInsideLine;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = source.read(buffer, offset, length);
    for (int index = offset + byteCount - 1; index >= offset; index--) {
      // In UTF-16LE, a zero byte follows the line feed.
      if (buffer[index] != 0) {
        isInsideLine = buffer[index] != '\n' && buffer[index] != '\r';
        break;
      }
    }
    return byteCount;
  }

  @Override
  public int available() throws IOException {
    return source.available();
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
