package dev.currant.storage.log;

import dev.currant.core.spi.PurgeState;
import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The log's {@link PurgeState}, the {@code visibleThrough} that it relies on, and a CRC-32C. The
 * file lies in the log's directory, so that a disk which loses its log is compared with the last
 * purge again.
 */
public final class PurgeStateFile {
  private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES;

  private PurgeStateFile() {}

  public static Path resolvePath(Path logDirectory) {
    return logDirectory.resolve("purge-state");
  }

  public static void writeState(Path path, PurgeState state, long visibleThrough)
      throws IOException {
    DurableFiles.writeFileAtomically(
        path, encodeState(state, Math.min(visibleThrough, state.readerClock())));
  }

  /**
   * Returns {@link PurgeState#NONE} if the file does not exist, or if a crash lost the batch that
   * brought the disk past the purge.
   */
  static PurgeState readState(Path path, long visibleThrough) throws IOException {
    if (!Files.exists(path)) {
      return PurgeState.NONE;
    }
    byte[] content = Files.readAllBytes(path);
    ByteBuffer buffer = ByteBuffer.wrap(content);
    int stateBytes = content.length - TRAILER_BYTES;
    if (stateBytes < PurgeState.SHORT_ENCODED_BYTES
        || buffer.getInt(stateBytes + Long.BYTES) != computeChecksum(content)) {
      throw new CorruptDataException(path + " has a wrong checksum");
    }
    return visibleThrough >= buffer.getLong(stateBytes)
        ? PurgeState.decodeFrom(buffer.limit(stateBytes))
        : PurgeState.NONE;
  }

  private static byte[] encodeState(PurgeState state, long requiredClock) {
    byte[] content = new byte[state.getEncodedBytes() + TRAILER_BYTES];
    ByteBuffer buffer = state.encodeTo(ByteBuffer.wrap(content)).putLong(requiredClock);
    buffer.putInt(computeChecksum(content));
    return content;
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
