package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Rows as RocksDB holds them. A stored key is a 48-bit position followed by the key; the position
 * is the slot followed by the key's CRC-32C, and is the same on every replica. A stored value is
 * the big-endian version and, unless the row is a tombstone, one marker byte and the value, so the
 * bytewise greatest stored value has the highest version.
 */
public final class RowCodec {
  public static final long END_POSITION = getSlotPosition(Slots.SLOT_COUNT);

  static final int POSITION_BYTES = 6;
  static final int VALUE_OFFSET = Long.BYTES + 1;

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

  /** A negative {@code valueLength} makes a tombstone. */
  static byte[] encodeValue(long version, byte[] valueBuffer, int valueOffset, int valueLength) {
    ByteBuffer buffer =
        ByteBuffer.allocate(valueLength < 0 ? Long.BYTES : VALUE_OFFSET + valueLength);
    buffer.putLong(version);
    if (valueLength >= 0) {
      buffer.put((byte) 1).put(valueBuffer, valueOffset, valueLength);
    }
    return buffer.array();
  }

  static long decodeVersion(byte[] storedValue) {
    return ByteBuffer.wrap(storedValue).getLong();
  }

  static Entry decodeEntry(byte[] key, byte[] storedValue, int storedLength) {
    byte[] value =
        storedLength == Long.BYTES
            ? null
            : Arrays.copyOfRange(storedValue, VALUE_OFFSET, storedLength);
    return new Entry(key, value, decodeVersion(storedValue));
  }

  private static ByteBuffer startKey(long position, int keyLength) {
    return ByteBuffer.allocate(POSITION_BYTES + keyLength)
        .putShort((short) getSlot(position))
        .putInt((int) position);
  }
}
