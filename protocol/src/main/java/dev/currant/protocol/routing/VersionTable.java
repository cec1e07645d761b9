package dev.currant.protocol.routing;

import dev.currant.protocol.Versions;

/** The highest version by key hash, in one array with linear probing. Not thread-safe. */
public final class VersionTable {
  private static final int MIN_CAPACITY = 16;

  /** Pairs of hash and version. {@link Versions#NEVER_WRITTEN} marks an unused pair. */
  private long[] pairs;

  private int keyCount;

  public VersionTable(int expectedKeyCount) {
    pairs = new long[8 * Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedKeyCount))];
  }

  public int getKeyCount() {
    return keyCount;
  }

  public long getVersion(long hash) {
    return pairs[findIndex(hash) + 1];
  }

  /** Keeps the higher of {@code version} and the key's previous one, and returns the previous. */
  public long raiseVersion(long hash, long version) {
    int index = findIndex(hash);
    long previousVersion = pairs[index + 1];
    if (version > previousVersion) {
      pairs[index] = hash;
      pairs[index + 1] = version;
      if (previousVersion == Versions.NEVER_WRITTEN && 4 * ++keyCount > pairs.length) {
        doubleCapacity();
      }
    }
    return previousVersion;
  }

  private int findIndex(long hash) {
    int mask = pairs.length - 2;
    int index = (int) hash & mask;
    while (pairs[index + 1] != Versions.NEVER_WRITTEN && pairs[index] != hash) {
      index = (index + 2) & mask;
    }
    return index;
  }

  private void doubleCapacity() {
    long[] oldPairs = pairs;
    pairs = new long[2 * oldPairs.length];
    keyCount = 0;
    for (int index = 0; index < oldPairs.length; index += 2) {
      raiseVersion(oldPairs[index], oldPairs[index + 1]);
    }
  }
}
