package dev.currant.storage.compression;

/** A string of 1 to 16 bytes in two little-endian words, which are zero beyond {@code length}. */
record Symbol(long lowWord, long highWord, int length) {
  static final int MAX_BYTES = 2 * Long.BYTES;

  static Symbol fromByte(int unsignedByte) {
    return new Symbol(unsignedByte, 0, 1);
  }

  /** Returns a mask of the low {@code byteCount} bytes of a word; the count is clamped to 0..8. */
  static long computeMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
  }

  /** Returns the concatenation, which must not exceed {@link #MAX_BYTES}. */
  Symbol appendSymbol(Symbol suffix) {
    int totalLength = length + suffix.length;
    int shift = Byte.SIZE * (length % Long.BYTES);
    return length >= Long.BYTES
        ? new Symbol(lowWord, highWord | (suffix.lowWord << shift), totalLength)
        : new Symbol(
            lowWord | (suffix.lowWord << shift),
            (suffix.lowWord >>> (Long.SIZE - shift)) | (suffix.highWord << shift),
            totalLength);
  }
}
