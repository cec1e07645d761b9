package dev.currant.transfer.format;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.Reader;

/**
 * Returns one character per byte. An escaped byte loses its backslash and gets {@link
 * #ESCAPED_BIT}, so that the CSV parser takes it for text.
 */
final class BackslashReader extends Reader {
  private static final int ESCAPED_BIT = 0x100;

  private final PushbackInputStream input;
  private final char separator;

  BackslashReader(InputStream input, char separator) {
    this.input = new PushbackInputStream(input);
    this.separator = separator;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    int end = offset;
    int index = 0;
    while (index < bytes.length) {
      int character = bytes[index++] & 0xff;
      if (character == '\\') {
        int next = index < bytes.length ? bytes[index] : input.read();
        if (next == '"' || next == '\\' || next == separator) {
          character = next | ESCAPED_BIT;
          index++;
        } else if (index == bytes.length && next >= 0) {
          input.unread(next);
        }
      }
      buffer[end++] = (char) character;
    }
    return end == offset && length > 0 ? -1 : end - offset;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
