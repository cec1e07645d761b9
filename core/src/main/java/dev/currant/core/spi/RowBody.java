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
  public static final int MAX_BYTES = RowHeader.MAX_BYTES + Limits.MAX_VALUE_BYTES;

  private static final int HAS_HEADER = 1 << 30;

  private RowBody() {}

  /** {@code valueLength} is {@link Row#NO_VALUE} for a tombstone. */
  public static int computeDescriptor(int valueLength, RowAttributes attributes) {
    return attributes.isPlain()
        ? valueLength
        : describeBodyWithHeader(
            RowHeader.computeSize(RowHeader.computeFlags(attributes)) + Math.max(0, valueLength));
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
    byte @Nullable [] value = null;
    if (valueLength != Row.NO_VALUE) {
      value = new byte[valueLength];
      source.get(value);
    }
    return new Entry(key, value, version, attributes, slot);
  }
}
