package dev.currant.storage.cache;

/**
 * Loads the memory of a batch of keys into the processor's cache, so that their memory latencies
 * overlap. It changes no result. One thread owns it, and it allocates nothing.
 */
public final class RowPrefetcher {
  /** More keys than this start a prefetch by themselves. */
  public static final int BATCH_KEY_COUNT = 64;

  private final RowCache cache;
  private final long[] hashes = new long[BATCH_KEY_COUNT];
  private final long[] records = new long[BATCH_KEY_COUNT];
  private int keyCount;

  RowPrefetcher(RowCache cache) {
    this.cache = cache;
  }

  public void addKey(byte[] keyBuffer, int keyOffset, int keyLength) {
    if (keyCount == BATCH_KEY_COUNT) {
      prefetchRows();
    }
    hashes[keyCount++] = cache.hashKey(keyBuffer, keyOffset, keyLength);
  }

  /** Loads the index cells, then the records, of the keys added since the last call. */
  public void prefetchRows() {
    // Java has no prefetch instruction. Storing each loaded value keeps the load in the code.
    for (int index = 0; index < keyCount; index++) {
      records[index] = cache.getPartition(hashes[index]).touchCell((int) hashes[index]);
    }
    for (int index = 0; index < keyCount; index++) {
      records[index] = cache.getPartition(hashes[index]).findLikelyRecord((int) hashes[index]);
    }
    for (int index = 0; index < keyCount; index++) {
      records[index] = cache.getPartition(hashes[index]).touchRecord(records[index]);
    }
    keyCount = 0;
  }
}
