package dev.currant.core.spi;

import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that every format stores for a row besides its key and version: a {@link RowHeader}
 * unless the row is plain, and the value.
 *
 * <p>A body's <i>descriptor</i> is an {@code int}: {@link #PLAIN_TOMBSTONE}, a plain value's
 * length, or the body's length plus a flag that announces the header.
 */
public final class RowBody {
  public static final int PLAIN_TOMBSTONE = -1;

  /** Release 0.3.0 let a result's value use the room of the header fields that it lacked. */
  private static final int MAX_RESULT_VALUE_BYTES = Limits.MAX_VALUE_BYTES + 4 * Long.BYTES;

  public static final int MAX_BYTES = RowHeader.MAX_BYTES + MAX_RESULT_VALUE_BYTES;

  private static final int HAS_HEADER = 1 << 30;

  private RowBody() {}

  /**
   * {@code valueLength} is {@link Row#NO_VALUE} for a tombstone. Every encoder calls this first, so
   * that no file or stream gets a row that {@link #readEntry} refuses.
   *
   * @throws IllegalArgumentException if the value is too long
   */
  public static int computeDescriptor(int valueLength, RowAttributes attributes) {
    checkValueLength(valueLength, attributes);
    return attributes.isPlain()
        ? valueLength
        : describeBodyWithHeader(
            RowHeader.computeSize(RowHeader.computeFlags(attributes)) + Math.max(0, valueLength));
  }

  private static void checkValueLength(int valueLength, RowAttributes attributes) {
    if (valueLength > (attributes.isResult() ? MAX_RESULT_VALUE_BYTES : Limits.MAX_VALUE_BYTES)) {
      throw new IllegalArgumentException(
          "the row's value has %d bytes; the limit is %d"
              .formatted(valueLength, Limits.MAX_VALUE_BYTES));
    }
  }

  public static int computeDescriptor(Entry entry) {
    byte[] value = entry.getValue();
    return computeDescriptor(value == null ? Row.NO_VALUE : value.length, entry.getAttributes());
  }

  public static int describeBodyWithHeader(int bodyBytes) {
    return HAS_HEADER | bodyBytes;
  }

  public static boolean hasHeader(int descriptor) {
    return descriptor >= HAS_HEADER;
  }

  public static int getSize(int descriptor) {
    return Math.max(0, descriptor) & ~HAS_HEADER;
  }

  public static int computeSize(Entry entry) {
    return getSize(computeDescriptor(entry));
  }

  public static boolean isValidDescriptor(int descriptor) {
    return hasHeader(descriptor)
        ? getSize(descriptor) > 0 && getSize(descriptor) <= MAX_BYTES
        : descriptor >= PLAIN_TOMBSTONE && descriptor <= Limits.MAX_VALUE_BYTES;
  }

  public static void writeBody(Entry entry, ByteBuffer target) {
    byte[] value = entry.getValue();
    if (!entry.getAttributes().isPlain()) {
      RowHeader.writeHeader(entry.getAttributes(), value == null, target);
    }
    if (value != null) {
      target.put(value);
    }
  }

  /**
   * Returns whether the body at the position of {@code source} is a result whose value is too long.
   * Release 0.3.0 could store one, but neither read nor replicate it.
   */
  public static boolean isOversizedResult(int descriptor, ByteBuffer source) {
    int bodyBytes = getSize(descriptor);
    if (!hasHeader(descriptor)
        || bodyBytes <= MAX_RESULT_VALUE_BYTES
        || bodyBytes > source.remaining()) {
      return false;
    }
    int flags = Byte.toUnsignedInt(source.get(source.position()));
    return (flags & RowHeader.RESULT) != 0
        && bodyBytes - RowHeader.computeSize(flags) > MAX_RESULT_VALUE_BYTES;
  }

  /**
   * As {@link #readEntry}, for a body from a disk. An {@linkplain #isOversizedResult oversized
   * result} is read as a delete.
   */
  public static Entry readStoredEntry(byte[] key, long version, int descriptor, ByteBuffer source) {
    if (!isOversizedResult(descriptor, source)) {
      return readEntry(key, version, descriptor, source);
    }
    source.position(source.position() + getSize(descriptor));
    return new Entry(key, null, version, RowAttributes.NONE.withResult(true));
  }

  /** Consumes a body. Throws {@link IllegalArgumentException} if it is invalid or incomplete. */
  public static Entry readEntry(byte[] key, long version, int descriptor, ByteBuffer source) {
    return readEntry(key, Slots.computeSlot(key), version, descriptor, source);
  }

  static Entry readEntry(byte[] key, int slot, long version, int descriptor, ByteBuffer source) {
    if (!isValidDescriptor(descriptor) || getSize(descriptor) > source.remaining()) {
      throw new IllegalArgumentException(
          "the row descriptor "
              + descriptor
              + " is invalid before "
              + source.remaining()
              + " bytes");
    }
    RowAttributes attributes = RowAttributes.NONE;
    int valueLength = descriptor;
    if (hasHeader(descriptor)) {
      int flags = Byte.toUnsignedInt(source.get());
      attributes = RowHeader.readFields(flags, getSize(descriptor), source);
      valueLength =
          (flags & RowHeader.TOMBSTONE) != 0
              ? Row.NO_VALUE
              : getSize(descriptor) - RowHeader.computeSize(flags);
    }
    checkValueLength(valueLength, attributes);
    byte @Nullable [] value = null;
    if (valueLength != Row.NO_VALUE) {
      value = new byte[valueLength];
      source.get(value);
    }
    return new Entry(key, value, version, attributes, slot);
  }
}
