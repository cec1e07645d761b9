package dev.currant.storage.compression;

/** A string of 1 to 16 bytes in two little-endian words, which are zero beyond {@code length}. */
record Symbol(long lowWord, long highWord, int length) {
  static final int MAX_BYTES = 2 * Long.BYTES;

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
