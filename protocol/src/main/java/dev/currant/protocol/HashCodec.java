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
    fields.forEach((name, value) -> putField(buffer, name, value));
    return buffer.array();
  }

  /** Appends one field, which must follow those in {@code buffer}. */
  public static void putField(ByteBuffer buffer, byte[] name, byte[] value) {
    putString(buffer, name);
    putString(buffer, value);
  }

  /** Throws {@link IllegalArgumentException} unless {@code encoded} is a valid, non-empty hash. */
  public static void validateHash(byte[] encoded) {
    Cursor cursor = new Cursor(encoded, encoded.length);
    if (!cursor.advanceField()) {
      throw new IllegalArgumentException("hash has no fields");
    }

    byte[] previousName = cursor.copyName();
    for (int fieldIndex = 1; cursor.advanceField(); fieldIndex++) {
      if (cursor.compareName(previousName) <= 0) {
        throw new IllegalArgumentException("hash field " + fieldIndex + " is out of order");
      }
      previousName = cursor.copyName();
    }
  }

  /** Throws as {@link #validateHash} does. */
  public static SortedMap<byte[], byte[]> decodeFields(byte[] encoded) {
    validateHash(encoded);
    SortedMap<byte[], byte[]> fields = createFieldMap();
    for (Cursor cursor = new Cursor(encoded, encoded.length); cursor.advanceField(); ) {
      fields.put(cursor.copyName(), cursor.copyValue());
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
    private static final int SEEK_STRIDE = 16;

    private final byte[] buffer;
    private final int endOffset;
    private int position;
    private int nameOffset;
    private int nameLength;
    private int valueLength;

    /** Starts before the first field of the hash in the first {@code length} bytes. */
    public Cursor(byte[] buffer, int length) {
      this(buffer, 0, length);
    }

    /** Starts before the field at {@code startOffset}. */
    public Cursor(byte[] buffer, int startOffset, int endOffset) {
      this.buffer = buffer;
      this.position = startOffset;
      this.endOffset = endOffset;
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

    /**
     * Moves to the first field from the current one on whose name is at least {@code name}, or
     * returns false if there is none. A comparison costs several steps, so most fields get none.
     */
    public boolean seekField(byte[] name) {
      while (compareName(name) < 0) {
        int strideOffset = position;
        int stepCount = 0;
        while (stepCount < SEEK_STRIDE && advanceField()) {
          stepCount++;
        }
        if (stepCount == 0) {
          return false;
        } else if (compareName(name) >= 0) {
          position = strideOffset;
          do {
            advanceField();
          } while (compareName(name) < 0);
        }
      }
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

    /** Returns the offset that follows the current field. */
    public int getEndOffset() {
      return position;
    }

    private byte[] copyName() {
      return Arrays.copyOfRange(buffer, nameOffset, nameOffset + nameLength);
    }

    private byte[] copyValue() {
      return Arrays.copyOfRange(buffer, getValueOffset(), position);
    }

    /** Moves past one string and returns its length. */
    private int skipString() {
      int length = position < endOffset ? buffer[position] : -1;
      if (length < 0 || length >= endOffset - position) {
        return skipLongString();
      }
      position += 1 + length;
      return length;
    }

    private int skipLongString() {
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
