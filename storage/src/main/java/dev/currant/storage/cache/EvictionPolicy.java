package dev.currant.storage.cache;

import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Limits;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Allocates and evicts the records of one partition. While the main queue has room, every row
 * enters it. After that a new row enters a small probation queue and is admitted to the main queue
 * only if it is read there, so bulk writes and one-time reads cannot displace hot rows. A row that
 * reaches the tail of the main queue gets one more lap per counted read. Guarded by the partition's
 * lock.
 */
final class EvictionPolicy {
  private static final int PROBATION_DIVISOR = 16;
  private static final int RESERVE_DIVISOR = 128;
  private static final int ROOM_PERCENT = 90;

  /** Bounds the time for which one allocation holds the lock. */
  private static final int MAX_MOVES_PER_ALLOCATION = 512;

  private static final int RECORDS_PER_REMOVAL_STEP = 1024;

  private final CacheRecords records;
  private final CacheIndex index;
  private final UncachedKeys uncachedKeys;
  private final long hashSeed;
  private final RecordQueue probationQueue;
  private final RecordQueue mainQueue;
  private final byte[] keyBuffer = new byte[Limits.MAX_KEY_BYTES];
  private final AtomicLong reuseEpoch = new AtomicLong();
  private int movesLeft;

  EvictionPolicy(
      CacheRecords records,
      CacheIndex index,
      UncachedKeys uncachedKeys,
      long hashSeed,
      long capacityBytes) {
    this.records = records;
    this.index = index;
    this.uncachedKeys = uncachedKeys;
    this.hashSeed = hashSeed;
    // Address 0 stays unused, and the main queue comes first because it fills first.
    long probationBytes = capacityBytes / PROBATION_DIVISOR;
    long mainEnd = capacityBytes - probationBytes;
    this.mainQueue = new RecordQueue(Long.BYTES, mainEnd - Long.BYTES, this::advanceReuseEpoch);
    this.probationQueue = new RecordQueue(mainEnd, probationBytes, this::advanceReuseEpoch);
  }

  /** Thread-safe. A record copied between two equal results was not overwritten by another. */
  long getReuseEpoch() {
    return reuseEpoch.get();
  }

  void advanceReuseEpoch() {
    reuseEpoch.incrementAndGet();
    VarHandle.storeStoreFence();
  }

  long getLiveBytes() {
    return mainQueue.getLiveBytes() + probationQueue.getLiveBytes();
  }

  boolean hasRoom() {
    return mainQueue.getLiveBytes() * 100 < mainQueue.getCapacityBytes() * ROOM_PERCENT
        && index.getUsedPercent() < ROOM_PERCENT;
  }

  boolean canHold(int sizeBytes) {
    return sizeBytes <= mainQueue.getCapacityBytes() / 8;
  }

  boolean isAdmitted(long record) {
    return mainQueue.containsRecord(record);
  }

  /** Makes room for a record and its cell. Invalidates positions in the index. */
  long allocateRecord(int sizeBytes, boolean admitted) {
    movesLeft = MAX_MOVES_PER_ALLOCATION;
    while (index.getUsedPercent() >= 100) {
      boolean probationIsSmall = probationQueue.getLiveBytes() * PROBATION_DIVISOR < getLiveBytes();
      reclaimOldestRecord(probationIsSmall ? mainQueue : probationQueue);
    }
    boolean fitsProbation = sizeBytes <= probationQueue.getCapacityBytes() / 4;
    RecordQueue queue = admitted || hasRoom() || !fitsProbation ? mainQueue : probationQueue;
    reclaimSpace(queue, sizeBytes);
    return queue.allocateRecord(sizeBytes);
  }

  void releaseRecord(long record) {
    records.releaseTableReference(record);
    (isAdmitted(record) ? mainQueue : probationQueue).addLiveBytes(-records.getSize(record));
  }

  void evictRow(int position) {
    long cell = index.getCell(position);
    long record = CacheIndex.getRecord(cell);
    uncachedKeys.recordChange(CacheIndex.getHash(cell), records.getVersion(record));
    releaseRecord(record);
    index.removeCell(position);
  }

  /** Returns the ranges of {@code memory} that the next allocations use for the first time. */
  List<MemorySegment> takeUpcomingRanges(MemorySegment memory) {
    long aheadBytes = Math.min(mainQueue.getHeadPosition(), 2L * NativeMemory.HUGE_PAGE_BYTES);
    boolean nearlyFull = mainQueue.getHeadPosition() > mainQueue.getCapacityBytes() / 4 * 3;
    return List.of(
        mainQueue.takeUpcomingRange(memory, aheadBytes),
        probationQueue.takeUpcomingRange(memory, nearlyFull ? aheadBytes : 0));
  }

  /** Returns the queues in the order in which rows move through them. */
  List<RecordQueue> getQueues() {
    return List.of(probationQueue, mainQueue);
  }

  /**
   * Evicts the rows of {@code slots} from a bounded part of {@code queue}.
   *
   * @return the position at which to continue, or -1 at the head of the queue
   */
  long evictSlots(RecordQueue queue, long startPosition, BitSet slots) {
    long position = Math.max(startPosition, queue.getTailPosition());
    for (int step = 0; step < RECORDS_PER_REMOVAL_STEP; step++) {
      position = queue.skipPadding(position);
      if (position == queue.getHeadPosition()) {
        return -1;
      }
      long record = queue.getRecord(position);
      int cellPosition =
          slots.get(records.getSlot(record)) ? findCell(record) : CacheIndex.NOT_FOUND;
      if (cellPosition != CacheIndex.NOT_FOUND) {
        evictRow(cellPosition);
      }
      position += records.getSize(record);
    }
    return position;
  }

  /** Keeps a reserve free, into which the rows that survive the tail are copied. */
  private void reclaimSpace(RecordQueue queue, int sizeBytes) {
    while (queue.getFreeBytesAfter(sizeBytes) < queue.getCapacityBytes() / RESERVE_DIVISOR) {
      reclaimOldestRecord(queue);
    }
  }

  private void reclaimOldestRecord(RecordQueue queue) {
    long record = queue.getRecord(queue.getTailPosition());
    int sizeBytes = records.getSize(record);
    int position = findCell(record);
    if (position != CacheIndex.NOT_FOUND) {
      int readCount = CacheIndex.getReadCount(index.getCell(position));
      boolean keepsRow =
          readCount > 0 ? movesLeft > 0 : movesLeft > MAX_MOVES_PER_ALLOCATION / 2 && hasRoom();
      if (keepsRow && !isAdmitted(record)) {
        reclaimSpace(mainQueue, sizeBytes);
        position = findCell(record);
      }
      if (keepsRow && mainQueue.getFreeBytesAfter(sizeBytes) >= 0) {
        moveToMainQueue(position, record, sizeBytes, Math.max(0, readCount - 1));
      } else {
        evictRow(position);
      }
    }
    queue.advanceTail(sizeBytes);
  }

  private void moveToMainQueue(int position, long record, int sizeBytes, int readCount) {
    movesLeft--;
    long target = mainQueue.allocateRecord(sizeBytes);
    records.copyRecord(record, target, sizeBytes);
    releaseRecord(record);
    int hash = CacheIndex.getHash(index.getCell(position));
    index.setCell(position, CacheIndex.packCell(hash, readCount, target));
  }

  private int findCell(long record) {
    int keyLength = records.copyKey(record, keyBuffer);
    return index.findRecord((int) KeyHash.hashBytes(hashSeed, keyBuffer, 0, keyLength), record);
  }
}
