package dev.currant.core.update;

import dev.currant.protocol.HashCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes fields of an encoded hash without decoding the others. It is empty for a missing key.
 * Owned by one thread.
 */
final class HashEditor {
  private final HashIndex base;

  /** The fields that differ from the base. One that is deleted has a null value. */
  private final SortedMap<byte[], byte @Nullable []> changes =
      new TreeMap<>(Arrays::compareUnsigned);

  private int sizeBytes;

  HashEditor(HashIndex base) {
    this.base = base;
    this.sizeBytes = base.encoded.length;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a view of the field's value, or null if it is missing. */
  @Nullable ByteBuffer findValue(byte[] name) {
    if (changes.containsKey(name)) {
      byte[] value = changes.get(name);
      return value == null ? null : ByteBuffer.wrap(value);
    }
    int fieldIndex = base.findField(name);
    if (fieldIndex < 0) {
      return null;
    }
    HashCodec.Cursor field = base.openField(fieldIndex);
    return ByteBuffer.wrap(base.encoded, field.getValueOffset(), field.getValueLength());
  }

  /** Returns the field's encoded size, which is 0 only if it is missing. */
  int measureField(byte[] name) {
    if (changes.containsKey(name)) {
      byte[] value = changes.get(name);
      return value == null ? 0 : HashCodec.measureField(name, value);
    }
    int fieldIndex = base.findField(name);
    return fieldIndex < 0 ? 0 : base.getOffset(fieldIndex + 1) - base.getOffset(fieldIndex);
  }

  /** A null {@code value} deletes the field. */
  void putField(byte[] name, byte @Nullable [] value) {
    sizeBytes += (value == null ? 0 : HashCodec.measureField(name, value)) - measureField(name);
    changes.put(name, value);
  }

  byte[] encodeHash() {
    if (changes.isEmpty()) {
      return base.encoded;
    }

    ByteBuffer merged = ByteBuffer.allocate(sizeBytes);
    int baseOffset = 0;
    for (Map.Entry<byte[], byte @Nullable []> change : changes.entrySet()) {
      int fieldIndex = base.findField(change.getKey());
      int fieldOffset = base.getOffset(fieldIndex < 0 ? -fieldIndex - 1 : fieldIndex);
      merged.put(base.encoded, baseOffset, fieldOffset - baseOffset);
      baseOffset = fieldIndex < 0 ? fieldOffset : base.getOffset(fieldIndex + 1);
      byte[] value = change.getValue();
      if (value != null) {
        HashCodec.putField(merged, change.getKey(), value);
      }
    }
    return merged.put(base.encoded, baseOffset, base.encoded.length - baseOffset).array();
  }
}
