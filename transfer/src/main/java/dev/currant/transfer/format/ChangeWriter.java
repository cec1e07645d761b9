package dev.currant.transfer.format;

import dev.currant.protocol.KeyAttributes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes changed rows to a stream that the caller closes. Not thread-safe. */
public interface ChangeWriter {
  /** A null {@code value} stands for a delete. */
  void writeChange(byte[] key, byte @Nullable [] value, long version, KeyAttributes attributes)
      throws IOException;

  /** Writes the end of the file and flushes it. */
  void finishFile() throws IOException;
}
