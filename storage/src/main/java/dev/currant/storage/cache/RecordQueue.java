package dev.currant.storage.cache;

import java.lang.foreign.MemorySegment;

/**
 * A circular first-in first-out allocator over a range of a partition's memory. Positions grow
 * without bound; a record never wraps. Guarded by the partition's lock.
 */
final class RecordQueue {
  private final long startAddress;
  private final long capacityBytes;
  private final Runnable beforeReuse;
  private long headPosition;
  private long tailPosition;
  private long reusableLimit;
  private long paddingPosition = -1;
  private long liveBytes;
  private long takenBytes;

  /** {@code beforeReuse} runs before memory that readers may still be copying is overwritten. */
  RecordQueue(long startAddress, long capacityBytes, Runnable beforeReuse) {
    this.startAddress = startAddress;
    this.capacityBytes = capacityBytes;
    this.beforeReuse = beforeReuse;
    this.reusableLimit = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getHeadPosition() {
    return headPosition;
  }

  long getTailPosition() {
    return tailPosition;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  void addLiveBytes(int deltaBytes) {
    liveBytes += deltaBytes;
  }

  boolean containsRecord(long record) {
    return record >= startAddress && record < startAddress + capacityBytes;
  }

  long getRecord(long position) {
    return startAddress + position % capacityBytes;
  }

  /** Returns {@code position}, or the start of the next lap if only padding follows it. */
  long skipPadding(long position) {
    return position == paddingPosition ? position + getBytesToEnd(position) : position;
  }

  /** Returns the bytes left after allocating {@code sizeBytes}; negative if it does not fit. */
  long getFreeBytesAfter(int sizeBytes) {
    return tailPosition + capacityBytes - headPosition - getPaddingBytes(sizeBytes) - sizeBytes;
  }

  long allocateRecord(int sizeBytes) {
    long paddingBytes = getPaddingBytes(sizeBytes);
    if (paddingBytes > 0) {
      paddingPosition = headPosition;
      headPosition += paddingBytes;
      tailPosition = skipPadding(tailPosition);
    }
    long record = getRecord(headPosition);
    headPosition += sizeBytes;
    if (headPosition > reusableLimit) {
      beforeReuse.run();
      reusableLimit = tailPosition + capacityBytes;
    }
    liveBytes += sizeBytes;
    return record;
  }

  /**
   * Returns the part of {@code memory} within {@code aheadBytes} of the head that no earlier call
   * returned.
   */
  MemorySegment takeUpcomingRange(MemorySegment memory, long aheadBytes) {
    long endBytes = Math.min(capacityBytes, headPosition + aheadBytes) & -NativeMemory.PAGE_BYTES;
    if (endBytes <= takenBytes) {
      return MemorySegment.NULL;
    }
    MemorySegment range =
        memory.asSlice(
            (startAddress & -NativeMemory.PAGE_BYTES) + takenBytes, endBytes - takenBytes);
    takenBytes = endBytes;
    return range;
  }

  /** Frees the oldest record, to which no index cell may refer. */
  void advanceTail(int sizeBytes) {
    tailPosition = skipPadding(tailPosition + sizeBytes);
  }

  private long getPaddingBytes(int sizeBytes) {
    long bytesToEnd = getBytesToEnd(headPosition);
    return bytesToEnd < sizeBytes ? bytesToEnd : 0;
  }

  private long getBytesToEnd(long position) {
    return capacityBytes - position % capacityBytes;
  }
}
