package dev.currant.storage.cache;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore.HistoryUpdater;
import dev.currant.protocol.KeyHash;
import java.io.IOException;
import java.lang.ref.Reference;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A bounded off-heap cache of rows, including deleted and missing ones. A cached row is always the
 * highest version of its key, except between {@link #beginImport} and {@link #endImport}.
 * Thread-safe.
 */
public final class RowCache implements AutoCloseable {
  public static final long MIN_SIZE_BYTES = 1L << 20;
  public static final long MAX_SIZE_BYTES = 128L << 30;

  private static final int MAX_PARTITION_COUNT = 16;
  private static final long MIN_PARTITION_BYTES = 16L << 20;

  private final long hashSeed = new SecureRandom().nextLong();
  private final AtomicLong changeSequence = new AtomicLong();
  private final CachePartition[] partitions;
  private final TableSelector tableSelector;

  /** {@code maxVersion} is at least the version of every row on disk. */
  public RowCache(long sizeBytes, boolean hugePages, long maxVersion) {
    int count =
        Integer.highestOneBit(Math.clamp(sizeBytes / MIN_PARTITION_BYTES, 1, MAX_PARTITION_COUNT));
    SymbolTables tables = new SymbolTables();
    ValueSampler sampler = new ValueSampler();
    partitions = new CachePartition[count];
    for (int index = 0; index < count; index++) {
      partitions[index] =
          new CachePartition(
              sizeBytes / count, hugePages, hashSeed, changeSequence, maxVersion, tables, sampler);
    }
    tableSelector = new TableSelector(tables, sampler, partitions);
  }

  /** Takes no lock and allocates nothing. May rarely miss a cached row that is being changed. */
  public boolean readRow(byte[] keyBuffer, int keyOffset, int keyLength, Row row) {
    long hash = hashKey(keyBuffer, keyOffset, keyLength);
    try {
      return getPartition(hash).readRow((int) hash, keyBuffer, keyOffset, keyLength, row)
          && completeHandle(hash, row);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Waits for any write to the key's partition, so false means that the key is not cached. */
  public boolean readRowLocked(byte[] key, Row row) {
    long hash = hashKey(key, 0, key.length);
    return getPartition(hash).readRowLocked((int) hash, key, row) && completeHandle(hash, row);
  }

  public void writeReadMark(Row row, int readMark) {
    if (row.cacheHandle != Row.NOT_CACHED) {
      partitions[(int) (row.cacheHandle >>> CachePartition.HANDLE_BITS)].writeReadMark(
          row.cacheHandle, row.version, readMark);
    }
  }

  /**
   * Caches {@code entry} if it is certainly the highest version of its key. Unless it is certainly
   * not, passes it to {@code diskWriter} in the same critical section.
   */
  public void installRow(Entry entry, HistoryUpdater updater, Consumer<Entry> diskWriter) {
    long hash = hashKey(entry.getKey(), 0, entry.getKey().length);
    getPartition(hash).installRow((int) hash, entry, updater, diskWriter, true);
  }

  /** As {@link #installRow}, but an uncached key enters only while it displaces no other. */
  public void installBulkRow(Entry entry, HistoryUpdater updater, Consumer<Entry> diskWriter) {
    long hash = hashKey(entry.getKey(), 0, entry.getKey().length);
    getPartition(hash).installRow((int) hash, entry, updater, diskWriter, false);
  }

  /** Call this before reading the disk, and pass the result to {@link #fillRow}. */
  public long getChangeSequence() {
    return changeSequence.get();
  }

  /** Caches a row read from disk, unless its key may have changed since {@code sequence}. */
  public void fillRow(Entry entry, long sequence) {
    long hash = hashKey(entry.getKey(), 0, entry.getKey().length);
    getPartition(hash).fillRow((int) hash, entry, sequence);
  }

  /** Evicts {@code key} if it is cached with a version up to {@code bound}. */
  public void evictTombstone(byte[] key, long bound) {
    long hash = hashKey(key, 0, key.length);
    getPartition(hash).evictTombstone((int) hash, key, bound);
  }

  /** Visits the keys that were read, the most often read first. May skip or repeat a few. */
  public void visitHotKeys(KeySource.Visitor visitor) throws IOException {
    for (int readCount = CacheIndex.MAX_READ_COUNT; readCount > 0; readCount--) {
      // The partitions alternate, since a monitor that is taken again at once starves a writer.
      int[] offsets = new int[partitions.length];
      while (Arrays.stream(offsets).anyMatch(offset -> offset >= 0)) {
        List<byte[]> keys = new ArrayList<>();
        for (int index = 0; index < partitions.length; index++) {
          if (offsets[index] >= 0) {
            offsets[index] = partitions[index].collectKeys(readCount, offsets[index], keys);
          }
        }
        for (byte[] key : keys) {
          if (!visitor.visitKey(key)) {
            return;
          }
        }
      }
    }
  }

  /** Returns true while new rows displace no others. */
  public boolean hasRoom() {
    return Arrays.stream(partitions).allMatch(CachePartition::hasRoom);
  }

  /**
   * Faults in the memory that the next rows need. In a virtual machine, the first touch of a huge
   * page can take milliseconds, in which the replica thread would send no watermark.
   */
  public void populateUpcomingPages() {
    Arrays.stream(partitions).forEach(CachePartition::populateUpcomingPages);
  }

  /**
   * Adapts the compression of new rows to the recently cached values, which can take tens of
   * milliseconds. Call it regularly from a background thread; nothing is compressed before that.
   */
  public synchronized void updateCompression() {
    tableSelector.updateTables();
  }

  /** Call this before rows up to {@code maxVersion} reach the disk without being installed. */
  public void beginImport(long maxVersion) {
    for (CachePartition partition : partitions) {
      partition.beginImport(maxVersion);
    }
  }

  /** Evicts every row of the imported {@code slots}. */
  public void endImport(BitSet slots) {
    ArrayDeque<CachePartition.SlotEviction> evictions = new ArrayDeque<>();
    for (CachePartition partition : partitions) {
      evictions.add(partition.new SlotEviction(slots));
    }
    // The partitions alternate, as in visitHotKeys, or the replica thread would starve.
    while (!evictions.isEmpty()) {
      CachePartition.SlotEviction eviction = evictions.remove();
      if (!eviction.runStep()) {
        evictions.add(eviction);
      }
    }
  }

  public long getRowCount() {
    return Arrays.stream(partitions).mapToLong(CachePartition::getRowCount).sum();
  }

  public long getCompressedRowCount() {
    return Arrays.stream(partitions).mapToLong(CachePartition::getCompressedRowCount).sum();
  }

  public long getUsedBytes() {
    return Arrays.stream(partitions).mapToLong(CachePartition::getUsedBytes).sum();
  }

  public RowPrefetcher createPrefetcher() {
    return new RowPrefetcher(this);
  }

  @Override
  public void close() {
    for (CachePartition partition : partitions) {
      partition.closePartition();
    }
  }

  long hashKey(byte[] keyBuffer, int keyOffset, int keyLength) {
    return KeyHash.hashBytes(hashSeed, keyBuffer, keyOffset, keyLength);
  }

  CachePartition getPartition(long hash) {
    return partitions[getPartitionIndex(hash)];
  }

  private int getPartitionIndex(long hash) {
    return (int) (hash >>> 32) & (partitions.length - 1);
  }

  private boolean completeHandle(long hash, Row row) {
    row.cacheHandle |= (long) getPartitionIndex(hash) << CachePartition.HANDLE_BITS;
    return true;
  }
}
