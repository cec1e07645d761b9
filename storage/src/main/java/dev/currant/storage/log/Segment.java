package dev.currant.storage.log;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log, as its header describes it.
 *
 * @param salt a random number that starts every record, so that neither the earlier content of a
 *     recycled file nor a user's value can pass for a record
 * @param previousClock the clock of the last batch before this segment, or 0
 */
record Segment(Path path, long sequence, long salt, long previousClock) {
  static final String FILE_SUFFIX = ".log";
  static final int HEADER_BYTES = 32;

  static Path resolvePath(Path directory, long sequence) {
    return directory.resolve(String.format("%016x", sequence) + FILE_SUFFIX);
  }

  /** Returns null if the header is damaged. */
  static @Nullable Segment decodeHeader(Path path, ByteBuffer header) {
    if (header.remaining() < HEADER_BYTES) {
      return null;
    }
    Segment segment = new Segment(path, header.getLong(0), header.getLong(8), header.getLong(16));
    return segment.encodeHeader().equals(header.slice(0, HEADER_BYTES)) ? segment : null;
  }

  ByteBuffer encodeHeader() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(sequence).putLong(salt).putLong(previousClock);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, header.position());
    return header.putLong(checksum.getValue()).flip();
  }
}
