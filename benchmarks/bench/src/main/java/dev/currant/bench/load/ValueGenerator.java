package dev.currant.bench.load;

import java.util.SplittableRandom;

/** Creates the values of one format. A value contains a header, which identifies its write. */
interface ValueGenerator {
  /** No write has this header. */
  long INVALID_HEADER = -1;

  /** The result is a function of {@code header}, {@code length} and the state of {@code random}. */
  byte[] createValue(long header, int length, SplittableRandom random);

  /** Returns the header of an intact value, and any number for other bytes. */
  long readHeader(byte[] value);
}
