package dev.currant.storage.cache;

import static dev.currant.storage.cache.NativeMemory.PROCESS_MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A linear-probing table of 8-byte cells: 32 hash bits, a 2-bit read count and a 30-bit record
 * address. The holder of the partition's lock changes it. A concurrent reader may miss a cell that
 * is being moved, which only costs a cache miss.
 *
 * <p>The table doubles as it fills, and halves after a purge. A table of n cells occupies positions
 * n to 2n-1, so that one volatile field describes it and the tables never overlap.
 */
final class CacheIndex {
  static final long EMPTY_CELL = 0;
  static final int NOT_FOUND = -1;
  static final int RECORD_BITS = 30;
  static final int MAX_READ_COUNT = 3;

  private static final VarHandle CELL = JAVA_LONG.varHandle();
  private static final int MIN_CELL_COUNT = 1024;
  private static final long ONE_READ = 1L << RECORD_BITS;
  private static final int MAX_LOAD_PERCENT = 80;
  private static final int SHRINK_LOAD_PERCENT = 20;

  /** Differs between partitions, which fill equally fast and would otherwise all grow at once. */
  private final int growthLoadPercent = ThreadLocalRandom.current().nextInt(55, 72);

  private final MemorySegment memory;
  private final long baseAddress;
  private final int maxCellCount;
  private volatile int cellCount;
  private int growthStepsLeft;
  private int rowCount;
  private boolean nextTableTaken;

  CacheIndex(MemorySegment memory) {
    this.memory = memory;
    this.baseAddress = memory.address();
    this.maxCellCount = (int) (memory.byteSize() / (2 * Long.BYTES));
    while (maxCellCount >> (growthStepsLeft + 1) >= MIN_CELL_COUNT) {
      growthStepsLeft++;
    }
    this.cellCount = maxCellCount >> growthStepsLeft;
  }

  /** {@code record} is positive, so a cell in use never equals {@link #EMPTY_CELL}. */
  static long packCell(int hash, int readCount, long record) {
    return (long) hash << 32 | readCount * ONE_READ | record >>> 3;
  }

  static int getHash(long cell) {
    return (int) (cell >>> 32);
  }

  static int getReadCount(long cell) {
    return (int) cell >>> RECORD_BITS;
  }

  static long getRecord(long cell) {
    return (cell & (ONE_READ - 1)) << 3;
  }

  static int getHomePosition(int hash, int cellCount) {
    return cellCount + (int) ((Integer.toUnsignedLong(hash) * cellCount) >>> 32);
  }

  static int getNextPosition(int position, int cellCount) {
    return position + 1 == 2 * cellCount ? cellCount : position + 1;
  }

  int getCellCount() {
    return cellCount;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the share of the largest table's capacity that is in use. */
  int getUsedPercent() {
    return (int) (rowCount * 100L * 100 / MAX_LOAD_PERCENT / maxCellCount);
  }

  long getCell(int position) {
    return (long) CELL.getAcquire(PROCESS_MEMORY, getCellAddress(position));
  }

  long getCellAddress(int position) {
    return baseAddress + (long) Objects.checkIndex(position, 2 * maxCellCount) * Long.BYTES;
  }

  void setCell(int position, long cell) {
    CELL.setRelease(memory, (long) position * Long.BYTES, cell);
  }

  /** Thread-safe. A frequently read row saturates its count, and then costs no store. */
  void countRead(int position, long cell) {
    if (getReadCount(cell) < MAX_READ_COUNT) {
      CELL.compareAndSet(memory, (long) position * Long.BYTES, cell, cell + ONE_READ);
    }
  }

  /** Returns the position of the cell that refers to {@code record}, or {@link #NOT_FOUND}. */
  int findRecord(int hash, long record) {
    int count = cellCount;
    int position = getHomePosition(hash, count);
    for (long cell; (cell = getCell(position)) != EMPTY_CELL; ) {
      if (getRecord(cell) == record) {
        return position;
      }
      position = getNextPosition(position, count);
    }
    return NOT_FOUND;
  }

  /** Invalidates positions. Requires {@link #getUsedPercent} to be below 100. */
  void addCell(long cell) {
    if (growthStepsLeft > 0 && rowCount * 100L > (long) cellCount * growthLoadPercent) {
      growTable();
    }
    insertCell(cell, cellCount);
    rowCount++;
  }

  /**
   * Returns the memory of the next table once, shortly before it is needed; else an empty range.
   */
  MemorySegment takeUpcomingRange() {
    if (nextTableTaken
        || growthStepsLeft == 0
        || rowCount * 110L < (long) cellCount * growthLoadPercent) {
      return MemorySegment.NULL;
    }
    nextTableTaken = true;
    long tableBytes = (long) (maxCellCount >> (growthStepsLeft - 1)) * Long.BYTES;
    long startOffset = tableBytes & -NativeMemory.PAGE_BYTES;
    return memory.asSlice(startOffset, 2 * tableBytes - startOffset);
  }

  /** Invalidates positions: later cells of the probe sequence move back into the gap. */
  void removeCell(int position) {
    int count = cellCount;
    int gap = position;
    int next = getNextPosition(gap, count);
    for (long cell; (cell = getCell(next)) != EMPTY_CELL; next = getNextPosition(next, count)) {
      int home = getHomePosition(getHash(cell), count);
      if (Math.floorMod(next - home, count) >= Math.floorMod(next - gap, count)) {
        setCell(gap, cell);
        gap = next;
      }
    }
    setCell(gap, EMPTY_CELL);
    rowCount--;
  }

  void releaseTable() {
    NativeMemory.releasePages(memory);
    rowCount = 0;
  }

  private void insertCell(long cell, int count) {
    int position = getHomePosition(getHash(cell), count);
    while (getCell(position) != EMPTY_CELL) {
      position = getNextPosition(position, count);
    }
    setCell(position, cell);
  }

  /** Invalidates positions. The smaller table is at most two fifths full. */
  void shrinkTableIfSparse() {
    int oldCount = cellCount;
    if (rowCount * 100L >= (long) oldCount * SHRINK_LOAD_PERCENT
        || maxCellCount >> (growthStepsLeft + 1) < MIN_CELL_COUNT) {
      return;
    }
    switchTable(growthStepsLeft + 1);
    long startOffset =
        (2L * cellCount * Long.BYTES + NativeMemory.PAGE_BYTES - 1) & -NativeMemory.PAGE_BYTES;
    NativeMemory.releasePages(memory.asSlice(Math.min(startOffset, memory.byteSize())));
  }

  private void switchTable(int newGrowthStepsLeft) {
    int oldCount = cellCount;
    growthStepsLeft = newGrowthStepsLeft;
    nextTableTaken = false;
    int newCount = maxCellCount >> growthStepsLeft;
    // Only whole pages of an earlier table at this position were released.
    int edgeCount = Math.min(newCount, 2 * NativeMemory.PAGE_BYTES / Long.BYTES);
    for (int offset = 0; offset < edgeCount; offset++) {
      setCell(newCount + offset, EMPTY_CELL);
      setCell(2 * newCount - 1 - offset, EMPTY_CELL);
    }
    for (int position = oldCount; position < 2 * oldCount; position++) {
      long cell = getCell(position);
      if (cell != EMPTY_CELL) {
        insertCell(cell, newCount);
      }
    }
    cellCount = newCount;
  }

  private void growTable() {
    switchTable(growthStepsLeft - 1);
    long unusedBytes = (long) cellCount * Long.BYTES & -NativeMemory.PAGE_BYTES;
    NativeMemory.releasePages(memory.asSlice(0, unusedBytes));
  }
}
