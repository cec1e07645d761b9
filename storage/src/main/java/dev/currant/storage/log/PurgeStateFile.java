package dev.currant.storage.log;

import dev.currant.core.spi.PurgeState;
import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The log's {@link PurgeState} and a CRC-32C. The file lies in the log's directory, so that a disk
 * which loses its log is compared with the last purge again.
 */
public final class PurgeStateFile {
  private PurgeStateFile() {}

  public static Path resolvePath(Path logDirectory) {
    return logDirectory.resolve("purge-state");
  }

  public static void writeState(Path path, PurgeState state) throws IOException {
    DurableFiles.writeFileAtomically(path, encodeState(state));
  }

  /** Returns {@link PurgeState#NONE} if the file does not exist. */
  static PurgeState readState(Path path) throws IOException {
    if (!Files.exists(path)) {
      return PurgeState.NONE;
    }
    byte[] content = Files.readAllBytes(path);
    PurgeState state =
        PurgeState.decodeFrom(ByteBuffer.wrap(Arrays.copyOf(content, PurgeState.ENCODED_BYTES)));
    if (!Arrays.equals(content, encodeState(state))) {
      throw new CorruptDataException(path + " has a wrong checksum");
    }
    return state;
  }

  private static byte[] encodeState(PurgeState state) {
    byte[] content = new byte[PurgeState.ENCODED_BYTES + Integer.BYTES];
    ByteBuffer buffer = state.encodeTo(ByteBuffer.wrap(content));
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, PurgeState.ENCODED_BYTES);
    buffer.putInt((int) checksum.getValue());
    return content;
  }
}
