package dev.currant.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The stored form of a hash: its fields in unsigned byte order, each as a name and a value. Both
 * are preceded by their length as an unsigned LEB128 integer. The whole is one row value, so {@link
 * Limits#MAX_VALUE_BYTES} applies to it.
 */
public final class HashCodec {
  private static final int MAX_LENGTH_BYTES = 3;

  private HashCodec() {}

  /** Returns an empty map in the order that {@link #encodeFields} requires. */
  public static SortedMap<byte[], byte[]> createFieldMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  /** Returns the number of bytes that one field adds to an encoded hash. */
  public static int measureField(byte[] name, byte[] value) {
    return measureString(name) + measureString(value);
  }

  /** Encodes {@code fields}, which must come from {@link #createFieldMap}. */
  public static byte[] encodeFields(SortedMap<byte[], byte[]> fields) {
    int sizeBytes = 0;
    for (Map.Entry<byte[], byte[]> field : fields.entrySet()) {
      sizeBytes += measureField(field.getKey(), field.getValue());
    }

    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    fields.forEach(
        (name, value) -> {
          putString(buffer, name);
          putString(buffer, value);
        });
    return buffer.array();
  }

  /** Throws {@link IllegalArgumentException} unless {@code encoded} is a valid, non-empty hash. */
  public static SortedMap<byte[], byte[]> decodeFields(byte[] encoded) {
    SortedMap<byte[], byte[]> fields = createFieldMap();
    for (Cursor cursor = new Cursor(encoded, encoded.length); cursor.advanceField(); ) {
      byte[] name = cursor.copyName();
      if (!fields.isEmpty() && Arrays.compareUnsigned(fields.lastKey(), name) >= 0) {
        throw new IllegalArgumentException("hash field " + fields.size() + " is out of order");
      }
      fields.put(name, cursor.copyValue());
    }

    if (fields.isEmpty()) {
      throw new IllegalArgumentException("hash has no fields");
    }
    return fields;
  }

  /** Counts the fields of the hash in the first {@code length} bytes of {@code buffer}. */
  public static int countFields(byte[] buffer, int length) {
    int fieldCount = 0;
    for (Cursor cursor = new Cursor(buffer, length); cursor.advanceField(); ) {
      fieldCount++;
    }
    return fieldCount;
  }

  private static int measureString(byte[] bytes) {
    int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(bytes.length | 1);
    return (lengthBits + 6) / 7 + bytes.length;
  }

  private static void putString(ByteBuffer buffer, byte[] bytes) {
    int length = bytes.length;
    for (; length >= 0x80; length >>>= 7) {
      buffer.put((byte) (length | 0x80));
    }
    buffer.put((byte) length).put(bytes);
  }

  /** Visits the fields of an encoded hash without copying them. */
  public static final class Cursor {
    private final byte[] buffer;
    private final int endOffset;
    private int position;
    private int nameOffset;
    private int nameLength;
    private int valueLength;

    /** Starts before the first field of the hash in the first {@code length} bytes. */
    public Cursor(byte[] buffer, int length) {
      this.buffer = buffer;
      this.endOffset = length;
    }

    /** Moves to the next field, or returns false if there is none. */
    public boolean advanceField() {
      if (position == endOffset) {
        return false;
      }
      nameLength = skipString();
      nameOffset = position - nameLength;
      valueLength = skipString();
      return true;
    }

    /** Compares the current field's name with {@code name}, in the order of the fields. */
    public int compareName(byte[] name) {
      return Arrays.compareUnsigned(
          buffer, nameOffset, nameOffset + nameLength, name, 0, name.length);
    }

    public int getNameOffset() {
      return nameOffset;
    }

    public int getNameLength() {
      return nameLength;
    }

    public int getValueOffset() {
      return position - valueLength;
    }

    public int getValueLength() {
      return valueLength;
    }

    private byte[] copyName() {
      return Arrays.copyOfRange(buffer, nameOffset, nameOffset + nameLength);
    }

    private byte[] copyValue() {
      return Arrays.copyOfRange(buffer, getValueOffset(), position);
    }

    /** Moves past one string and returns its length. */
    private int skipString() {
      int length = 0;
      for (int index = 0; index < MAX_LENGTH_BYTES && position < endOffset; index++) {
        byte next = buffer[position++];
        length |= (next & 0x7f) << (7 * index);
        if (length > endOffset - position) {
          break;
        } else if (next >= 0) {
          position += length;
          return length;
        }
      }
      throw new IllegalArgumentException("hash has an invalid length before offset " + position);
    }
  }
}
