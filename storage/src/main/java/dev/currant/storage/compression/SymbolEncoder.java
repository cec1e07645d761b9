package dev.currant.storage.compression;

/** Encodes values into a reusable buffer. One thread uses it at a time. */
public final class SymbolEncoder {
  /** A shorter value could save at most one word of a cache record. */
  public static final int MIN_VALUE_BYTES = 16;

  /** Bounds the time for which one value occupies the replica thread to tens of microseconds. */
  public static final int MAX_VALUE_BYTES = 8192;

  /** The encoder stops once its output is this much longer than the input that it has consumed. */
  private static final int MAX_EXPANSION_BYTES = 16;

  private final byte[] paddedValue = new byte[MAX_VALUE_BYTES + Symbol.MAX_BYTES];
  private final byte[] codes = new byte[MAX_VALUE_BYTES];

  public static boolean acceptsLength(int valueLength) {
    return valueLength >= MIN_VALUE_BYTES && valueLength <= MAX_VALUE_BYTES;
  }

  /**
   * Returns the length of the encoding in {@link #getCodes}. Returns {@code value.length}, and
   * leaves no encoding, if that length is not accepted or the encoding would not save a quarter.
   */
  public int encodeValue(SymbolTable table, byte[] value) {
    if (!acceptsLength(value.length)) {
      return value.length;
    }
    // The last symbol may match into the bytes of an earlier value, which decoding truncates.
    System.arraycopy(value, 0, paddedValue, 0, value.length);
    int maxSize = value.length * 3 / 4;
    int size = 0;
    for (int offset = 0, codeCount = 0; offset < value.length; codeCount++) {
      int code = table.findCode(paddedValue, offset);
      // Two codes share three bytes, in little-endian order.
      if (codeCount % 2 == 0) {
        codes[size++] = (byte) code;
        codes[size++] = (byte) (code >>> Byte.SIZE);
      } else {
        codes[size - 1] |= (byte) (code << 4);
        codes[size++] = (byte) (code >>> 4);
      }
      offset += table.getLength(code);
      if (size > Math.min(maxSize, offset + MAX_EXPANSION_BYTES)) {
        return value.length;
      }
    }
    return size;
  }

  /** The next {@link #encodeValue} overwrites the result. */
  public byte[] getCodes() {
    return codes;
  }
}
