package dev.currant.storage.cache;

import static dev.currant.storage.cache.NativeMemory.PROCESS_MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.ref.Reference;

/**
 * Loads the memory of a batch of keys into the processor's cache, so that their memory latencies
 * overlap. It changes no result. One thread owns it, and it allocates nothing.
 */
public final class RowPrefetcher implements KeyPrefetcher {
  /** More keys than this start a prefetch by themselves. */
  public static final int BATCH_KEY_COUNT = 64;

  private static final long LINE_BYTES = 64;
  private static final int RECORD_LINE_COUNT = 5;

  private final RowCache cache;
  private final long[] hashes = new long[BATCH_KEY_COUNT];
  private final long[] addresses = new long[BATCH_KEY_COUNT];
  private int keyCount;

  /** Java has no prefetch instruction. Storing the loaded values keeps the loads in the code. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  RowPrefetcher(RowCache cache) {
    this.cache = cache;
  }

  @Override
  public void addKey(byte[] keyBuffer, int keyOffset, int keyLength) {
    if (keyCount == BATCH_KEY_COUNT) {
      prefetchRows();
    }
    hashes[keyCount++] = cache.hashKey(keyBuffer, keyOffset, keyLength);
  }

  /** Loads the index cells, then the records, of the keys added since the last call. */
  @Override
  public void prefetchRows() {
    try {
      loadCellsAndRecords();
      keyCount = 0;
    } finally {
      Reference.reachabilityFence(cache);
    }
  }

  private void loadCellsAndRecords() {
    for (int index = 0; index < keyCount; index++) {
      addresses[index] = cache.getPartition(hashes[index]).getCellAddress((int) hashes[index]);
    }
    loadAddresses(0);
    for (int index = 0; index < keyCount; index++) {
      addresses[index] = cache.getPartition(hashes[index]).findRecordAddress((int) hashes[index]);
    }
    // One line of every record at a time, so that the page walks of all records overlap.
    for (int line = 0; line < RECORD_LINE_COUNT; line++) {
      loadAddresses(line * LINE_BYTES);
    }
  }

  private void loadAddresses(long offset) {
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += PROCESS_MEMORY.get(JAVA_BYTE, addresses[index] + offset);
    }
    loadedSum += sum;
  }
}
