package dev.currant.storage.cache;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore.HistoryUpdater;
import dev.currant.protocol.Limits;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One hash partition of the cache. Writers hold its monitor; readers take no lock. */
final class CachePartition {
  static final int HANDLE_BITS = CacheRecords.STAMP_BITS + CacheIndex.RECORD_BITS;

  private static final int INDEX_DIVISOR = 12;
  private static final int MAX_READ_ATTEMPTS = 16;
  private static final int CELLS_PER_SCAN_STEP = 1024;
  private static final int REENCODED_BYTES_PER_STEP = 16 << 10;

  /** Below this, huge pages would multiply the resident size of a small node. */
  private static final int HUGE_PAGE_THRESHOLD_BYTES = 512 << 10;

  private final MemorySegment memory;
  private final MemorySegment recordMemory;
  private final CacheRecords records;
  private final CacheIndex index;
  private final UncachedKeys uncachedKeys;
  private final EvictionPolicy policy;
  private final CachedValue value;
  private int reencodingOffset;
  private boolean awaitsHugePages;
  private boolean closed;

  CachePartition(
      long sizeBytes,
      boolean hugePages,
      long hashSeed,
      AtomicLong changeSequence,
      long maxVersion,
      SymbolTables tables,
      ValueSampler sampler) {
    long tableBytes = sizeBytes / INDEX_DIVISOR & -NativeMemory.PAGE_BYTES;
    long recordBytes = (sizeBytes - tableBytes) & -NativeMemory.PAGE_BYTES;
    memory =
        NativeMemory.allocateMemory(
            2 * tableBytes + recordBytes + CacheRecords.MAX_TORN_RECORD_BYTES);
    recordMemory = memory.asSlice(2 * tableBytes);
    records = new CacheRecords(recordMemory, tables);
    value = new CachedValue(tables, sampler);
    index = new CacheIndex(memory.asSlice(0, 2 * tableBytes));
    uncachedKeys = new UncachedKeys(changeSequence, maxVersion);
    policy = new EvictionPolicy(records, index, uncachedKeys, hashSeed, recordBytes);
    awaitsHugePages = hugePages;
  }

  /** Takes no lock. Sets the low {@link #HANDLE_BITS} of {@link Row#cacheHandle}. */
  boolean readRow(int hash, byte[] keyBuffer, int keyOffset, int keyLength, Row row) {
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
      long epoch = policy.getReuseEpoch();
      int cellCount = index.getCellCount();
      int position = CacheIndex.getHomePosition(hash, cellCount);
      long cell = index.getCell(position);
      while (!refersToKey(cell, hash, keyBuffer, keyOffset, keyLength)) {
        if (cell == CacheIndex.EMPTY_CELL) {
          return false;
        }
        position = CacheIndex.getNextPosition(position, cellCount);
        cell = index.getCell(position);
      }
      long record = CacheIndex.getRecord(cell);
      int stamp = records.copyRow(record, row);
      if (stamp != 0 && epoch == policy.getReuseEpoch()) {
        row.cacheHandle = packHandle(record, stamp);
        index.countRead(position, cell);
        return true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  /** Takes no lock. */
  void writeReadMark(long handle, long version, int readMark) {
    long record = CacheIndex.getRecord(handle >>> CacheRecords.STAMP_BITS);
    int stamp = (int) handle & ((1 << CacheRecords.STAMP_BITS) - 1);
    records.writeReadMark(record, stamp, version, readMark);
  }

  /** Takes no lock. Returns the process address of the first cell that a lookup reads. */
  long getCellAddress(int hash) {
    return index.getCellAddress(CacheIndex.getHomePosition(hash, index.getCellCount()));
  }

  /** Takes no lock. Returns the process address of a record with {@code hash}, or an unused one. */
  long findRecordAddress(int hash) {
    int cellCount = index.getCellCount();
    int position = CacheIndex.getHomePosition(hash, cellCount);
    long cell;
    while ((cell = index.getCell(position)) != CacheIndex.EMPTY_CELL
        && CacheIndex.getHash(cell) != hash) {
      position = CacheIndex.getNextPosition(position, cellCount);
    }
    return records.getAddress(CacheIndex.getRecord(cell));
  }

  synchronized void installRow(
      int hash, Entry entry, HistoryUpdater updater, Consumer<Entry> diskWriter, boolean mayEvict) {
    if (closed) {
      return;
    }
    int position = findKey(hash, entry.getKey());
    if (position == CacheIndex.NOT_FOUND) {
      diskWriter.accept(entry);
      // A bulk write of a new key has no interval to record, and millions of them follow it.
      long history = mayEvict ? updater.updateHistory(0, 0, entry.getVersion()) : 0;
      if (!uncachedKeys.isNewerThanAll(entry.getVersion())
          || !(mayEvict || policy.hasRoom())
          || !addRow(hash, entry, history)) {
        uncachedKeys.recordChange(hash, entry.getVersion());
      }
    } else if (entry.getVersion() > records.getVersion(getRecord(position))) {
      diskWriter.accept(entry);
      long record = getRecord(position);
      long history =
          updater.updateHistory(
              records.getVersion(record), records.getHistory(record), entry.getVersion());
      replaceRow(position, entry, history);
    }
  }

  /** Caches a row from a disk read that began at {@code sequence}, unless it may be outdated. */
  synchronized void fillRow(int hash, Entry entry, long sequence) {
    if (!closed
        && uncachedKeys.isUnchangedSince(hash, sequence)
        && findKey(hash, entry.getKey()) == CacheIndex.NOT_FOUND) {
      addRow(hash, entry, 0);
    }
  }

  synchronized void evictTombstone(int hash, byte[] key, long bound) {
    int position = findKey(hash, key);
    if (position != CacheIndex.NOT_FOUND && records.getVersion(getRecord(position)) <= bound) {
      policy.evictRow(position);
      index.shrinkTableIfSparse();
    }
  }

  /** False means that the key is not cached. Does not count as a read for admission. */
  synchronized boolean readRowLocked(int hash, byte[] key, Row row) {
    int position = findKey(hash, key);
    if (position == CacheIndex.NOT_FOUND) {
      return false;
    }
    long record = getRecord(position);
    row.cacheHandle = packHandle(record, records.copyRow(record, row));
    return true;
  }

  /**
   * Adds to {@code keys} those with {@code readCount} from a bounded part of the index.
   *
   * @return the cell offset at which to continue, or -1 at the end
   */
  synchronized int collectKeys(int readCount, int startOffset, List<byte[]> keys) {
    int cellCount = index.getCellCount();
    int endOffset = Math.min(cellCount, startOffset + CELLS_PER_SCAN_STEP);
    byte[] keyBuffer = new byte[Limits.MAX_KEY_BYTES];
    for (int offset = startOffset; offset < endOffset; offset++) {
      long cell = index.getCell(cellCount + offset);
      if (cell != CacheIndex.EMPTY_CELL && CacheIndex.getReadCount(cell) == readCount) {
        keys.add(Arrays.copyOf(keyBuffer, records.copyKey(CacheIndex.getRecord(cell), keyBuffer)));
      }
    }
    return endOffset == cellCount ? -1 : endOffset;
  }

  synchronized int getTableRowCount(int tableId) {
    return records.getTableRowCount(tableId);
  }

  /**
   * Returns false if a row has {@code tableId}, which must not be the current id. Otherwise makes
   * every read in progress start again, since it may be at a released record with that id.
   */
  synchronized boolean releaseTable(int tableId) {
    if (records.getTableRowCount(tableId) > 0) {
      return false;
    }
    policy.advanceReuseEpoch();
    return true;
  }

  /** Gives the current table to the rows with {@code tableId} in the next part of the index. */
  synchronized void reencodeRows(int tableId) {
    Row row = new Row();
    byte[] keyBuffer = new byte[Limits.MAX_KEY_BYTES];
    int decodedBytes = 0;
    for (int step = 0;
        step < CELLS_PER_SCAN_STEP && decodedBytes < REENCODED_BYTES_PER_STEP;
        step++) {
      reencodingOffset = (reencodingOffset + 1) % index.getCellCount();
      int position = index.getCellCount() + reencodingOffset;
      long cell = index.getCell(position);
      long record = CacheIndex.getRecord(cell);
      if (cell != CacheIndex.EMPTY_CELL && records.getTableId(record) == tableId) {
        records.copyRow(record, row);
        byte[] key = Arrays.copyOf(keyBuffer, records.copyKey(record, keyBuffer));
        replaceRow(position, row.toEntry(key), row.writeHistory);
        decodedBytes += row.valueLength;
      }
    }
  }

  synchronized boolean hasRoom() {
    return policy.hasRoom();
  }

  synchronized int getRowCount() {
    return index.getRowCount();
  }

  synchronized int getCompressedRowCount() {
    return closed ? 0 : index.getRowCount() - records.getTableRowCount(SymbolTables.NO_TABLE);
  }

  synchronized long getUsedBytes() {
    return policy.getLiveBytes() + (long) index.getCellCount() * Long.BYTES;
  }

  synchronized void beginImport(long maxVersion) {
    uncachedKeys.beginImport(maxVersion);
  }

  /** Evicts the rows of some slots in bounded steps, and then ends the import. */
  final class SlotEviction {
    private final BitSet slots;
    private final ArrayDeque<RecordQueue> queues = new ArrayDeque<>(policy.getQueues());
    private long position;

    SlotEviction(BitSet slots) {
      this.slots = slots;
    }

    /** Returns true after the last step. */
    boolean runStep() {
      synchronized (CachePartition.this) {
        position = closed ? -1 : policy.evictSlots(queues.element(), position, slots);
        if (position < 0) {
          position = 0;
          queues.remove();
        }
        if (queues.isEmpty()) {
          uncachedKeys.endImport();
        }
        return queues.isEmpty();
      }
    }
  }

  /** Faults in the memory that the next rows need, without holding the lock meanwhile. */
  void populateUpcomingPages() {
    List<MemorySegment> ranges = new ArrayList<>();
    synchronized (this) {
      if (!closed) {
        ranges.add(index.takeUpcomingRange());
        ranges.addAll(policy.takeUpcomingRanges(recordMemory));
      }
    }
    ranges.forEach(NativeMemory::populatePages);
  }

  /** Returns the memory to the kernel. Concurrent and later reads miss. */
  synchronized void closePartition() {
    closed = true;
    index.releaseTable();
    policy.advanceReuseEpoch();
    NativeMemory.releasePages(recordMemory);
  }

  private static long packHandle(long record, int stamp) {
    return (record >>> 3) << CacheRecords.STAMP_BITS | stamp;
  }

  private boolean refersToKey(long cell, int hash, byte[] keyBuffer, int keyOffset, int keyLength) {
    return CacheIndex.getHash(cell) == hash
        && cell != CacheIndex.EMPTY_CELL
        && records.hasKey(CacheIndex.getRecord(cell), keyBuffer, keyOffset, keyLength);
  }

  private int findKey(int hash, byte[] key) {
    int cellCount = index.getCellCount();
    int position = CacheIndex.getHomePosition(hash, cellCount);
    for (long cell; (cell = index.getCell(position)) != CacheIndex.EMPTY_CELL; ) {
      if (refersToKey(cell, hash, key, 0, key.length)) {
        return position;
      }
      position = CacheIndex.getNextPosition(position, cellCount);
    }
    return CacheIndex.NOT_FOUND;
  }

  private long getRecord(int position) {
    return CacheIndex.getRecord(index.getCell(position));
  }

  private boolean addRow(int hash, Entry entry, long history) {
    value.encodeValue(entry.getValue());
    int sizeBytes = CacheRecords.computeSize(entry, value);
    if (!policy.canHold(sizeBytes)) {
      return false;
    }
    if (awaitsHugePages && policy.getLiveBytes() > HUGE_PAGE_THRESHOLD_BYTES) {
      awaitsHugePages = false;
      NativeMemory.requestHugePages(memory);
    }
    long record = policy.allocateRecord(sizeBytes, false);
    records.createRecord(record, entry, value, history, 0);
    index.addCell(CacheIndex.packCell(hash, 0, record));
    return true;
  }

  private void replaceRow(int position, Entry entry, long history) {
    long cell = index.getCell(position);
    int hash = CacheIndex.getHash(cell);
    long oldRecord = CacheIndex.getRecord(cell);
    int readMark = records.getReadMark(oldRecord);
    value.encodeValue(entry.getValue());
    int sizeBytes = CacheRecords.computeSize(entry, value);
    int oldSizeBytes = records.getSize(oldRecord);
    if (sizeBytes <= oldSizeBytes && sizeBytes > oldSizeBytes / 2) {
      records.updateRecord(oldRecord, entry, value, history);
      return;
    }
    if (!policy.canHold(sizeBytes)) {
      policy.evictRow(position);
      uncachedKeys.recordChange(hash, entry.getVersion());
      return;
    }
    long record = policy.allocateRecord(sizeBytes, policy.isAdmitted(oldRecord));
    records.createRecord(record, entry, value, history, readMark);
    long newCell = CacheIndex.packCell(hash, CacheIndex.getReadCount(cell), record);
    // The allocation may have moved or evicted the old record.
    int currentPosition = findKey(hash, entry.getKey());
    if (currentPosition == CacheIndex.NOT_FOUND) {
      index.addCell(newCell);
    } else {
      policy.releaseRecord(getRecord(currentPosition));
      index.setCell(currentPosition, newCell);
    }
  }
}
