package dev.currant.core.spi;

import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes and deletes that have no versions yet, in one array: objects for each row would cost the
 * garbage collector more than replication costs. Immutable once its builder has passed it on.
 */
public final class RowBatch {
  /** The value length of a delete. */
  public static final int TOMBSTONE_LENGTH = Row.NO_VALUE;

  /** The key length and the {@link RowBody} descriptor, which the key and the body follow. */
  public static final int ROW_HEADER_BYTES = Character.BYTES + Integer.BYTES;

  /** A replica installs a batch in one step, during which it sends no watermark. */
  public static final int MAX_ROW_COUNT = 256;

  /** Only a batch of one row can be larger. */
  private static final int MAX_BYTES = 128 << 10;

  private final int[] rowOffsets = new int[MAX_ROW_COUNT];
  private final char[] slots = new char[MAX_ROW_COUNT];
  private byte[] bytes;
  private ByteBuffer buffer;
  private int rowCount;
  private boolean hasAttributes;

  /** {@code expectedBytes} is a hint. */
  public RowBatch(int expectedBytes) {
    this(new byte[Math.min(expectedBytes, MAX_BYTES)]);
  }

  private RowBatch(byte[] bytes) {
    this.bytes = bytes;
    this.buffer = ByteBuffer.wrap(bytes);
  }

  /** A null {@code value} deletes the key. Returns false if the batch is full. */
  public boolean tryAddRow(byte[] key, byte @Nullable [] value, int slot) {
    return tryAddRow(key, value, RowAttributes.NONE, slot);
  }

  /** As the other overload. No row of a batch may be a result. */
  public boolean tryAddRow(
      byte[] key, byte @Nullable [] value, RowAttributes attributes, int slot) {
    return value == null
        ? tryAddRow(key, 0, key.length, key, 0, TOMBSTONE_LENGTH, attributes, slot)
        : tryAddRow(key, 0, key.length, value, 0, value.length, attributes, slot);
  }

  /** Returns false if the batch is full. */
  public boolean tryAddRow(
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      byte[] valueBuffer,
      int valueOffset,
      int valueLength,
      RowAttributes attributes,
      int slot) {
    int descriptor = RowBody.computeDescriptor(valueLength, attributes);
    int endOffset = buffer.position() + ROW_HEADER_BYTES + keyLength + RowBody.getSize(descriptor);
    if (rowCount == MAX_ROW_COUNT || (rowCount > 0 && endOffset > MAX_BYTES)) {
      return false;
    }
    if (endOffset > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(endOffset, Math.min(MAX_BYTES, 2 * bytes.length)));
      buffer = ByteBuffer.wrap(bytes).position(buffer.position());
    }
    rowOffsets[rowCount] = buffer.position();
    slots[rowCount++] = (char) slot;
    buffer.putChar((char) keyLength).putInt(descriptor).put(keyBuffer, keyOffset, keyLength);
    if (RowBody.hasHeader(descriptor)) {
      hasAttributes = true;
      RowHeader.writeHeader(attributes, valueLength == TOMBSTONE_LENGTH, buffer);
    }
    buffer.put(valueBuffer, valueOffset, Math.max(0, valueLength));
    return true;
  }

  boolean hasAttributes() {
    return hasAttributes;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getSlot(int rowIndex) {
    return slots[rowIndex];
  }

  /** Returns the array with every key and value, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** The body directly follows the key. */
  public int getKeyOffset(int rowIndex) {
    return rowOffsets[rowIndex] + ROW_HEADER_BYTES;
  }

  public int getKeyLength(int rowIndex) {
    return buffer.getChar(rowOffsets[rowIndex]);
  }

  public int getBodyDescriptor(int rowIndex) {
    return buffer.getInt(rowOffsets[rowIndex] + Character.BYTES);
  }

  /** Returns the size of all keys and bodies. */
  public int getDataBytes() {
    return buffer.position() - ROW_HEADER_BYTES * rowCount;
  }

  public int getEncodedBytes() {
    return Integer.BYTES + buffer.position();
  }

  /** Returns the approximate heap size, for bounding queues. */
  public int getSizeBytes() {
    return bytes.length + MAX_ROW_COUNT * (Integer.BYTES + Character.BYTES);
  }

  /** Returns a copy of one row. */
  public Entry createEntry(int rowIndex, long version) {
    int bodyOffset = getKeyOffset(rowIndex) + getKeyLength(rowIndex);
    int descriptor = getBodyDescriptor(rowIndex);
    return RowBody.readEntry(
        Arrays.copyOfRange(bytes, getKeyOffset(rowIndex), bodyOffset),
        slots[rowIndex],
        version,
        descriptor,
        ByteBuffer.wrap(bytes, bodyOffset, RowBody.getSize(descriptor)));
  }

  public void encodeTo(ByteBuffer target) {
    target.putInt(buffer.position()).put(bytes, 0, buffer.position());
  }

  /** Throws {@link IllegalArgumentException} if the batch is empty, malformed or too large. */
  public static RowBatch decodeFrom(ByteBuffer source) {
    int length = source.getInt();
    if (length <= 0 || length > source.remaining()) {
      throw new IllegalArgumentException(
          "batch length " + length + " is not from 1 to " + source.remaining());
    }
    byte[] bytes = new byte[length];
    source.get(bytes);
    RowBatch batch = new RowBatch(bytes);
    while (batch.buffer.hasRemaining()) {
      batch.indexNextRow();
    }
    return batch;
  }

  private void indexNextRow() {
    if (rowCount == MAX_ROW_COUNT
        || (rowCount > 0 && bytes.length > MAX_BYTES)
        || buffer.remaining() < ROW_HEADER_BYTES) {
      throw new IllegalArgumentException(
          "a batch of " + bytes.length + " bytes must end after row " + rowCount);
    }
    rowOffsets[rowCount] = buffer.position();
    int keyLength = buffer.getChar();
    int descriptor = buffer.getInt();
    if (keyLength > Limits.MAX_KEY_BYTES
        || !RowBody.isValidDescriptor(descriptor)
        || keyLength + RowBody.getSize(descriptor) > buffer.remaining()) {
      throw new IllegalArgumentException(
          "a row has invalid key length " + keyLength + " or descriptor " + descriptor);
    }
    slots[rowCount++] = (char) Slots.computeSlot(bytes, buffer.position(), keyLength);
    buffer.position(buffer.position() + keyLength);
    int endOffset = buffer.position() + RowBody.getSize(descriptor);
    if (RowBody.hasHeader(descriptor)) {
      hasAttributes = true;
      RowHeader.readFields(Byte.toUnsignedInt(buffer.get()), RowBody.getSize(descriptor), buffer);
    }
    buffer.position(endOffset);
  }
}
