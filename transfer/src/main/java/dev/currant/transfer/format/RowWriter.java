package dev.currant.transfer.format;

import java.io.IOException;

/** Writes rows to a stream that the caller closes. Not thread-safe. */
public interface RowWriter {
  void writeRow(Row row) throws IOException;

  default void writeRow(byte[] key, byte[] value) throws IOException {
    writeRow(new Row(key, value));
  }

  /** Returns whether the file takes the sequence numbers of deleted keys. */
  default boolean keepsDeletedKeys() {
    return false;
  }

  /** Writes the end of the file and flushes it. */
  void finishFile() throws IOException;
}
