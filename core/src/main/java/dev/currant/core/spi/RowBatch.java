package dev.currant.core.spi;

import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and deletes that have no versions yet. Immutable once its builder has passed it on. */
public final class RowBatch {
  /** A replica installs a batch in one step, during which it sends no watermark. */
  public static final int MAX_ROW_COUNT = 256;

  /** Only a batch of one row can be larger. */
  private static final int MAX_ENCODED_BYTES = 128 << 10;

  private static final int ROW_HEADER_BYTES = Character.BYTES + Integer.BYTES;
  private static final int TOMBSTONE_LENGTH = -1;

  private final List<byte[]> keys = new ArrayList<>();
  private final List<byte @Nullable []> values = new ArrayList<>();
  private final IntList slots = new IntArrayList();
  private int encodedBytes = Character.BYTES;

  /** A null {@code value} deletes the key. Returns false if the batch is full. */
  public boolean tryAddRow(byte[] key, byte @Nullable [] value, int slot) {
    int rowBytes = ROW_HEADER_BYTES + key.length + (value == null ? 0 : value.length);
    if (keys.size() == MAX_ROW_COUNT
        || (!keys.isEmpty() && encodedBytes + rowBytes > MAX_ENCODED_BYTES)) {
      return false;
    }
    keys.add(key);
    values.add(value);
    slots.add(slot);
    encodedBytes += rowBytes;
    return true;
  }

  public int getRowCount() {
    return keys.size();
  }

  public int getEncodedBytes() {
    return encodedBytes;
  }

  /** Returns the approximate heap size, for bounding queues. */
  public int getSizeBytes() {
    return encodedBytes + Entry.OVERHEAD_BYTES * keys.size();
  }

  public void encodeTo(ByteBuffer buffer) {
    buffer.putChar((char) keys.size());
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      byte[] value = values.get(index);
      buffer.putChar((char) key.length).putInt(value == null ? TOMBSTONE_LENGTH : value.length);
      buffer.put(key);
      if (value != null) {
        buffer.put(value);
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if the batch is empty or exceeds a limit. */
  public static RowBatch decodeFrom(ByteBuffer buffer) {
    RowBatch batch = new RowBatch();
    int rowCount = buffer.getChar();
    do {
      int keyLength = buffer.getChar();
      int valueLength = buffer.getInt();
      if (keyLength > Limits.MAX_KEY_BYTES
          || valueLength < TOMBSTONE_LENGTH
          || valueLength > Limits.MAX_VALUE_BYTES) {
        throw new IllegalArgumentException(
            "a row has invalid key length " + keyLength + " or value length " + valueLength);
      }
      byte[] key = new byte[keyLength];
      buffer.get(key);
      byte[] value = null;
      if (valueLength != TOMBSTONE_LENGTH) {
        value = new byte[valueLength];
        buffer.get(value);
      }
      if (rowCount == 0 || !batch.tryAddRow(key, value, Slots.computeSlot(key))) {
        throw new IllegalArgumentException("a batch of " + rowCount + " rows exceeds its limits");
      }
    } while (batch.getRowCount() < rowCount);
    return batch;
  }

  Entry createEntry(int rowIndex, long version) {
    return new Entry(keys.get(rowIndex), values.get(rowIndex), version, slots.getInt(rowIndex));
  }
}
