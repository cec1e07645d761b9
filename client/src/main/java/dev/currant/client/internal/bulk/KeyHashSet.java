package dev.currant.client.internal.bulk;

import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A bounded set of 64-bit key hashes with linear probing: one cache miss per operation, where a
 * {@code HashSet} of keys takes four. Equal hashes of different keys only delay a row. Not
 * thread-safe.
 */
final class KeyHashSet {
  private static final long EMPTY = 0;

  private final CRC32C checksum = new CRC32C();
  private final long[] hashes;
  private final int mask;

  KeyHashSet(int maxSize) {
    hashes = new long[4 * Integer.highestOneBit(maxSize)];
    mask = hashes.length - 1;
  }

  long computeHash(byte[] key) {
    checksum.reset();
    checksum.update(key, 0, key.length);
    return Long.MIN_VALUE | (long) Arrays.hashCode(key) << Integer.SIZE | checksum.getValue();
  }

  /** Returns false if the set already holds {@code hash}. */
  boolean addHash(long hash) {
    int index = findIndex(hash);
    boolean added = hashes[index] == EMPTY;
    hashes[index] = hash;
    return added;
  }

  /** Moves later entries of the probe sequence into the gap, so that no tombstone is needed. */
  void removeHash(long hash) {
    int gap = findIndex(hash);
    for (int index = (gap + 1) & mask; hashes[index] != EMPTY; index = (index + 1) & mask) {
      if (((index - (int) hashes[index]) & mask) >= ((index - gap) & mask)) {
        hashes[gap] = hashes[index];
        gap = index;
      }
    }
    hashes[gap] = EMPTY;
  }

  private int findIndex(long hash) {
    int index = (int) hash & mask;
    while (hashes[index] != EMPTY && hashes[index] != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
