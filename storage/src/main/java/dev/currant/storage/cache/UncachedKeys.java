package dev.currant.storage.cache;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a partition knows about the keys that it does not hold, so that it never caches an old
 * version. Guarded by the partition's lock.
 */
final class UncachedKeys {
  private static final int GROUP_COUNT = 1024;

  private final AtomicLong changeSequence;
  private final long[] lastChangeByGroup = new long[GROUP_COUNT];
  private long versionBound;
  private boolean importing;

  UncachedKeys(AtomicLong changeSequence, long versionBound) {
    this.changeSequence = changeSequence;
    this.versionBound = versionBound;
  }

  /** Returns true if {@code version} exceeds the version of every uncached key. */
  boolean isNewerThanAll(long version) {
    return version > versionBound;
  }

  /** Returns true if a disk read that began at {@code sequence} saw this key's latest version. */
  boolean isUnchangedSince(int hash, long sequence) {
    return !importing && lastChangeByGroup[hash & (GROUP_COUNT - 1)] <= sequence;
  }

  /** Records that a key was evicted, or was written without entering the cache. */
  void recordChange(int hash, long version) {
    versionBound = Math.max(versionBound, version);
    lastChangeByGroup[hash & (GROUP_COUNT - 1)] = changeSequence.incrementAndGet();
  }

  /** Refuses every disk read until {@link #endImport}. */
  void beginImport(long maxVersion) {
    versionBound = Math.max(versionBound, maxVersion);
    importing = true;
  }

  void endImport() {
    importing = false;
    Arrays.fill(lastChangeByGroup, changeSequence.incrementAndGet());
  }
}
