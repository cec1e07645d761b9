package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.spi.RowBody;
import dev.currant.core.spi.RowHeader;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Rows as RocksDB holds them. A stored key is a 48-bit position followed by the key; the position
 * is the slot followed by the key's CRC-32C, and is the same on every replica. A stored value is
 * the big-endian version and, unless the row is a plain tombstone, one marker byte and the {@link
 * RowBody}, so the bytewise greatest stored value has the highest version.
 */
public final class RowCodec {
  public static final long END_POSITION = getSlotPosition(Slots.SLOT_COUNT);

  static final int POSITION_BYTES = 6;
  static final int BODY_OFFSET = Long.BYTES + 1;

  /** This much of a stored value includes its header. */
  static final int PREFIX_BYTES = BODY_OFFSET + RowHeader.MAX_BYTES;

  private static final byte PLAIN_MARKER = 1;
  private static final byte HEADER_MARKER = 2;

  private RowCodec() {}

  /** Returns the lowest position of {@code slot}. */
  public static long getSlotPosition(int slot) {
    return (long) slot << 32;
  }

  public static int getSlot(long position) {
    return (int) (position >>> 32);
  }

  static byte[] encodePosition(long position) {
    return startKey(position, 0).array();
  }

  static long decodePosition(byte[] storedKey) {
    ByteBuffer buffer = ByteBuffer.wrap(storedKey);
    return (long) buffer.getChar() << 32 | Integer.toUnsignedLong(buffer.getInt());
  }

  public static long computePosition(int slot, byte[] keyBuffer, int keyOffset, int keyLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(keyBuffer, keyOffset, keyLength);
    return getSlotPosition(slot) | checksum.getValue();
  }

  static byte[] encodeKey(long position, byte[] keyBuffer, int keyOffset, int keyLength) {
    return startKey(position, keyLength).put(keyBuffer, keyOffset, keyLength).array();
  }

  static byte[] encodeValue(long version, int descriptor, byte[] bodyBuffer, int bodyOffset) {
    return startValue(version, descriptor)
        .put(bodyBuffer, bodyOffset, RowBody.getSize(descriptor))
        .array();
  }

  @SuppressWarnings("ByteBufferBackingArray") // startValue allocates the buffer, with offset 0.
  static byte[] encodeValue(Entry entry) {
    ByteBuffer buffer = startValue(entry.getVersion(), RowBody.computeDescriptor(entry));
    RowBody.writeBody(entry, buffer);
    return buffer.array();
  }

  private static ByteBuffer startValue(long version, int descriptor) {
    return descriptor == RowBody.PLAIN_TOMBSTONE
        ? ByteBuffer.allocate(Long.BYTES).putLong(version)
        : ByteBuffer.allocate(BODY_OFFSET + RowBody.getSize(descriptor))
            .putLong(version)
            .put(RowBody.hasHeader(descriptor) ? HEADER_MARKER : PLAIN_MARKER);
  }

  /** Returns the flags of {@link RowHeader}, also for a plain row or tombstone. */
  static int decodeFlags(byte[] storedValue, int storedLength) {
    if (storedLength == Long.BYTES) {
      return RowHeader.TOMBSTONE;
    }
    return storedValue[Long.BYTES] == HEADER_MARKER
        ? Byte.toUnsignedInt(storedValue[BODY_OFFSET])
        : 0;
  }

  /** Returns {@link RowAttributes#NO_DEADLINE} also if {@code storedLength} is negative. */
  static long decodeDeadline(byte[] storedValue, int storedLength) {
    return storedLength < 0
            || (decodeFlags(storedValue, storedLength) & RowHeader.HAS_DEADLINE) == 0
        ? RowAttributes.NO_DEADLINE
        : ByteBuffer.wrap(storedValue).getLong(BODY_OFFSET + RowHeader.DEADLINE_OFFSET);
  }

  /** See {@link Entry#isPurgeable}. */
  static boolean isPurgeable(byte[] storedValue, int storedLength) {
    return RowHeader.isPurgeable(decodeFlags(storedValue, storedLength));
  }

  static long decodeVersion(byte[] storedValue) {
    return ByteBuffer.wrap(storedValue).getLong();
  }

  static Entry decodeEntry(byte[] key, byte[] storedValue, int storedLength) {
    long version = decodeVersion(storedValue);
    if (storedLength == Long.BYTES) {
      return new Entry(key, null, version);
    }
    int bodyBytes = storedLength - BODY_OFFSET;
    int descriptor =
        storedValue[Long.BYTES] == HEADER_MARKER
            ? RowBody.describeBodyWithHeader(bodyBytes)
            : bodyBytes;
    return RowBody.readStoredEntry(
        key, version, descriptor, ByteBuffer.wrap(storedValue, BODY_OFFSET, bodyBytes));
  }

  private static ByteBuffer startKey(long position, int keyLength) {
    return ByteBuffer.allocate(POSITION_BYTES + keyLength)
        .putShort((short) getSlot(position))
        .putInt((int) position);
  }
}
