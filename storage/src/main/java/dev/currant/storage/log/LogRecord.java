package dev.currant.storage.log;

import dev.currant.core.spi.LogBatch;
import dev.currant.storage.io.EntryCodec;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One batch as the log stores it: salt, checksum, size, three clocks, flags, the size of the
 * pending entries, the pending entries, the committed entries, and padding to 8 bytes.
 *
 * @param bytes exactly the record without its padding; valid until its reader advances
 */
record LogRecord(ByteBuffer bytes) {
  static final int ALIGNMENT_BYTES = 8;
  static final int HEADER_BYTES = 48;
  static final int SIZE_OFFSET = 12;

  private static final int CHECKSUM_OFFSET = 8;
  private static final int CLOCK_OFFSET = 16;
  private static final int VISIBLE_THROUGH_OFFSET = 24;
  private static final int OLDEST_PENDING_OFFSET = 32;
  private static final int FLAGS_OFFSET = 40;
  private static final int PENDING_BYTES_OFFSET = 44;
  private static final int DISK_COMPLETE_FLAG = 1;

  static int computeSize(LogBatch batch) {
    return HEADER_BYTES
        + EntryCodec.computeSize(batch.pendingEntries())
        + EntryCodec.computeSize(batch.committedEntries());
  }

  static int alignSize(int sizeBytes) {
    return (sizeBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  /** Fills {@code target} from its start, and flips it. */
  static void encodeBatch(LogBatch batch, long salt, ByteBuffer target) {
    target.clear().position(HEADER_BYTES);
    EntryCodec.writeEntries(batch.pendingEntries(), target);
    target.putInt(PENDING_BYTES_OFFSET, target.position() - HEADER_BYTES);
    EntryCodec.writeEntries(batch.committedEntries(), target);
    int sizeBytes = target.position();
    target
        .putLong(0, salt)
        .putInt(SIZE_OFFSET, sizeBytes)
        .putLong(CLOCK_OFFSET, batch.clock())
        .putLong(VISIBLE_THROUGH_OFFSET, batch.visibleThrough())
        .putLong(OLDEST_PENDING_OFFSET, batch.oldestPendingClock())
        .putInt(FLAGS_OFFSET, batch.diskComplete() ? DISK_COMPLETE_FLAG : 0)
        .putInt(CHECKSUM_OFFSET, new LogRecord(target.slice(0, sizeBytes)).computeChecksum());
    target.put(new byte[alignSize(sizeBytes) - sizeBytes]).flip();
  }

  boolean hasValidChecksum() {
    return bytes.getInt(CHECKSUM_OFFSET) == computeChecksum();
  }

  LogBatchHeader getHeader() {
    return new LogBatchHeader(
        bytes.getLong(CLOCK_OFFSET),
        bytes.getLong(VISIBLE_THROUGH_OFFSET),
        bytes.getLong(OLDEST_PENDING_OFFSET),
        (bytes.getInt(FLAGS_OFFSET) & DISK_COMPLETE_FLAG) != 0);
  }

  ByteBuffer getPendingEntries() {
    return bytes.slice(HEADER_BYTES, bytes.getInt(PENDING_BYTES_OFFSET));
  }

  ByteBuffer getCommittedEntries() {
    int start = HEADER_BYTES + bytes.getInt(PENDING_BYTES_OFFSET);
    return bytes.slice(start, bytes.limit() - start);
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(SIZE_OFFSET, bytes.limit() - SIZE_OFFSET));
    return (int) checksum.getValue();
  }
}
