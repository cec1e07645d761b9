package dev.currant.core.lease;

import dev.currant.core.api.KeyPrefixFilter;
import dev.currant.core.spi.Payload;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The hash and the first bytes of a fixed number of keys. Its users order their accesses. */
final class KeyTable {
  static final KeyTable EMPTY = new KeyTable(0);

  private static final int PREFIX_BYTES = 32;

  private final long[] hashes;
  private final byte[] prefixes;

  KeyTable(int capacity) {
    hashes = new long[capacity];
    prefixes = new byte[capacity * PREFIX_BYTES];
  }

  int getCapacity() {
    return hashes.length;
  }

  void setKey(int index, Payload payload, int entryIndex) {
    int offset = index * PREFIX_BYTES;
    hashes[index] = payload.hashEntryKey(entryIndex);
    int length = payload.copyKeyPrefix(entryIndex, prefixes, offset, PREFIX_BYTES);
    Arrays.fill(prefixes, offset + length, offset + PREFIX_BYTES, (byte) 0);
  }

  /**
   * Returns the hashes that {@code filter} accepts of {@code keyCount} keys, wrapping at the end.
   */
  long[] selectHashes(int startIndex, int keyCount, @Nullable KeyPrefixFilter filter) {
    long[] selected = new long[keyCount];
    int selectedCount = 0;
    int index = startIndex;
    for (int visitedCount = 0; visitedCount < keyCount; visitedCount++) {
      if (filter == null
          || filter.acceptsPrefix(prefixes, index * PREFIX_BYTES, (index + 1) * PREFIX_BYTES)) {
        selected[selectedCount++] = hashes[index];
      }
      index = index + 1 == hashes.length ? 0 : index + 1;
    }
    return selectedCount == keyCount ? selected : Arrays.copyOf(selected, selectedCount);
  }
}
