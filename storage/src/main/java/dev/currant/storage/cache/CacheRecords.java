package dev.currant.storage.cache;

import static dev.currant.storage.cache.NativeMemory.PROCESS_MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowHeader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The layout of cached rows in one partition's memory. A record is a 32-byte header, the key, a
 * {@link RowHeader} unless the row is plain, and the {@link CachedValue}, padded to 8 bytes. Its
 * stamp is a sequence lock: odd while the record is rewritten. Methods that write require the
 * partition's lock, except {@link #writeReadMark}.
 */
final class CacheRecords {
  static final int HEADER_BYTES = 32;

  /** Stamps fit in a cache handle, and the top bit keeps them distinct from zeroed memory. */
  static final int STAMP_BITS = 29;

  /** The longest record that a torn header can describe. */
  static final int MAX_TORN_RECORD_BYTES = (2 << 20) + NativeMemory.PAGE_BYTES;

  private static final int STAMP_TOP_BIT = 1 << (STAMP_BITS - 1);
  private static final int STAMP_AND_MARK_OFFSET = 0;
  private static final int VERSION_OFFSET = 8;
  private static final int HISTORY_OFFSET = 16;
  private static final int LENGTHS_OFFSET = 24;
  private static final int SIZE_AND_SLOT_OFFSET = 28;
  private static final int KEY_LENGTH_BITS = 11;
  private static final int KEY_LENGTH_MASK = (1 << KEY_LENGTH_BITS) - 1;
  private static final int SLOT_BITS = 14;

  /** In the version field, whose sign bit no version uses: the body has a {@link RowHeader}. */
  private static final long HAS_ROW_HEADER = Long.MIN_VALUE;

  private static final ValueLayout.OfLong ROW_HEADER_FIELD =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final VarHandle MEMORY_WORD = JAVA_LONG.varHandle();
  private static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final MemorySegment memory;
  private final long baseAddress;
  private final long recordLimit;
  private final SymbolTables tables;
  private final int[] rowCountByTable = new int[SymbolTables.ID_COUNT];

  CacheRecords(MemorySegment memory, SymbolTables tables) {
    this.memory = memory;
    this.baseAddress = memory.address();
    this.recordLimit = memory.byteSize() - MAX_TORN_RECORD_BYTES;
    this.tables = tables;
  }

  static int computeSize(Entry entry, CachedValue value) {
    int rowHeaderBytes =
        entry.getAttributes().isPlain()
            ? 0
            : RowHeader.computeSize(RowHeader.computeFlags(entry.getAttributes()));
    return (HEADER_BYTES + entry.getKey().length + rowHeaderBytes + value.getSizeBytes() + 7) & ~7;
  }

  int getTableId(long record) {
    return CachedValue.getTableId(
        memory.get(JAVA_INT, record + LENGTHS_OFFSET) >>> KEY_LENGTH_BITS);
  }

  int getTableRowCount(int tableId) {
    return rowCountByTable[tableId];
  }

  /** Call this when a record leaves the index. */
  void releaseTableReference(long record) {
    rowCountByTable[getTableId(record)]--;
  }

  long getVersion(long record) {
    return memory.get(JAVA_LONG, record + VERSION_OFFSET) & ~HAS_ROW_HEADER;
  }

  long getHistory(long record) {
    return memory.get(JAVA_LONG, record + HISTORY_OFFSET);
  }

  int getReadMark(long record) {
    return (int) (memory.get(JAVA_LONG, record + STAMP_AND_MARK_OFFSET) >>> 32);
  }

  int getSize(long record) {
    return memory.get(JAVA_INT, record + SIZE_AND_SLOT_OFFSET) >>> SLOT_BITS << 3;
  }

  int getSlot(long record) {
    return memory.get(JAVA_INT, record + SIZE_AND_SLOT_OFFSET) & ((1 << SLOT_BITS) - 1);
  }

  /** Copies the key to the start of {@code target} and returns its length. */
  int copyKey(long record, byte[] target) {
    int keyLength = memory.get(JAVA_INT, record + LENGTHS_OFFSET) & KEY_LENGTH_MASK;
    MemorySegment.copy(memory, JAVA_BYTE, record + HEADER_BYTES, target, 0, keyLength);
    return keyLength;
  }

  /** Returns a process address that {@link #MAX_TORN_RECORD_BYTES} of this memory follow. */
  long getAddress(long record) {
    return baseAddress + Objects.checkIndex(record, recordLimit);
  }

  boolean hasKey(long record, byte[] keyBuffer, int keyOffset, int keyLength) {
    long address = getAddress(record);
    if ((PROCESS_MEMORY.get(JAVA_INT_UNALIGNED, address + LENGTHS_OFFSET) & KEY_LENGTH_MASK)
        != keyLength) {
      return false;
    }
    long keyStart = address + HEADER_BYTES;
    int index = 0;
    for (; index + Long.BYTES <= keyLength; index += Long.BYTES) {
      long expectedWord = (long) ARRAY_WORD.get(keyBuffer, keyOffset + index);
      if (PROCESS_MEMORY.get(JAVA_LONG_UNALIGNED, keyStart + index) != expectedWord) {
        return false;
      }
    }
    for (; index < keyLength; index++) {
      if (PROCESS_MEMORY.get(JAVA_BYTE, keyStart + index) != keyBuffer[keyOffset + index]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the stamp under which {@code row} was copied, or 0 if a writer interfered. */
  int copyRow(long record, Row row) {
    long address = getAddress(record);
    long stampAndMark =
        (long) MEMORY_WORD.getAcquire(PROCESS_MEMORY, address + STAMP_AND_MARK_OFFSET);
    row.readMark = (int) (stampAndMark >>> 32);
    long versionField = PROCESS_MEMORY.get(JAVA_LONG_UNALIGNED, address + VERSION_OFFSET);
    row.version = versionField & ~HAS_ROW_HEADER;
    row.writeHistory = PROCESS_MEMORY.get(JAVA_LONG_UNALIGNED, address + HISTORY_OFFSET);
    int lengths = PROCESS_MEMORY.get(JAVA_INT_UNALIGNED, address + LENGTHS_OFFSET);
    int descriptor = lengths >>> KEY_LENGTH_BITS;
    int valueLength = CachedValue.getValueLength(descriptor);
    long valueStart = address + HEADER_BYTES + (lengths & KEY_LENGTH_MASK);
    if ((versionField & HAS_ROW_HEADER) == 0) {
      row.clearAttributes();
    } else {
      valueStart += copyAttributes(valueStart, row);
    }
    row.valueLength = valueLength;
    if (valueLength != Row.NO_VALUE && !row.isValueOmitted()) {
      byte[] target = row.reserveValue(valueLength);
      if (CachedValue.isCompressed(descriptor)) {
        tables
            .getTable(CachedValue.getTableId(descriptor))
            .decodeValue(PROCESS_MEMORY, valueStart, target, row.getValueOffset(), valueLength);
      } else {
        MemorySegment.copy(
            PROCESS_MEMORY, JAVA_BYTE, valueStart, target, row.getValueOffset(), valueLength);
      }
    }
    VarHandle.acquireFence();
    int stamp = (int) stampAndMark;
    int finalStamp =
        (int) (long) MEMORY_WORD.getAcquire(PROCESS_MEMORY, address + STAMP_AND_MARK_OFFSET);
    return stamp == finalStamp && (stamp & 1) == 0 ? stamp : 0;
  }

  /** Returns the size of the {@link RowHeader} at {@code start}, which may be torn. */
  private int copyAttributes(long start, Row row) {
    int flags = Byte.toUnsignedInt(PROCESS_MEMORY.get(JAVA_BYTE, start));
    row.setAttributes(
        flags,
        PROCESS_MEMORY.get(ROW_HEADER_FIELD, start + RowHeader.DEADLINE_OFFSET),
        PROCESS_MEMORY.get(ROW_HEADER_FIELD, start + RowHeader.computeSequenceOffset(flags)),
        PROCESS_MEMORY.get(ROW_HEADER_FIELD, start + RowHeader.computeOriginalVersionOffset(flags)),
        PROCESS_MEMORY.get(ROW_HEADER_FIELD, start + RowHeader.computeFinalLeadOffset(flags)),
        PROCESS_MEMORY.get(
            ROW_HEADER_FIELD, start + RowHeader.computeBlindWriteVersionOffset(flags)));
    return RowHeader.computeSize(flags);
  }

  /** Writes a record that no index entry refers to yet. */
  void createRecord(long record, Entry entry, CachedValue value, long history, int readMark) {
    byte[] key = entry.getKey();
    int sizeAndSlot = computeSize(entry, value) >>> 3 << SLOT_BITS | entry.getSlot();
    memory.set(JAVA_INT, record + SIZE_AND_SLOT_OFFSET, sizeAndSlot);
    MemorySegment.copy(key, 0, memory, JAVA_BYTE, record + HEADER_BYTES, key.length);
    writeContent(record, entry, value, history);
    int stamp = normalizeStamp(ThreadLocalRandom.current().nextInt());
    memory.set(JAVA_LONG, record + STAMP_AND_MARK_OFFSET, packStampAndMark(stamp, readMark));
  }

  /** Replaces the content of a record that is large enough for {@code entry}. */
  void updateRecord(long record, Entry entry, CachedValue value, long history) {
    long previous = (long) MEMORY_WORD.getAndAdd(memory, record + STAMP_AND_MARK_OFFSET, 1L);
    VarHandle.storeStoreFence();
    releaseTableReference(record);
    writeContent(record, entry, value, history);
    long next = packStampAndMark(normalizeStamp((int) previous + 2), (int) (previous >>> 32));
    MEMORY_WORD.setRelease(memory, record + STAMP_AND_MARK_OFFSET, next);
  }

  void copyRecord(long source, long target, int sizeBytes) {
    MemorySegment.copy(memory, source, memory, target, sizeBytes);
    rowCountByTable[getTableId(target)]++;
  }

  /** Writes only if the record still has the random {@code stamp} and {@code version}. */
  void writeReadMark(long record, int stamp, long version, int readMark) {
    long current = (long) MEMORY_WORD.getAcquire(memory, record + STAMP_AND_MARK_OFFSET);
    if ((int) current == stamp && getVersion(record) == version) {
      long next = packStampAndMark(stamp, readMark);
      MEMORY_WORD.compareAndSet(memory, record + STAMP_AND_MARK_OFFSET, current, next);
    }
  }

  private void writeContent(long record, Entry entry, CachedValue value, long history) {
    int keyLength = entry.getKey().length;
    boolean isPlain = entry.getAttributes().isPlain();
    memory.set(
        JAVA_LONG, record + VERSION_OFFSET, entry.getVersion() | (isPlain ? 0 : HAS_ROW_HEADER));
    memory.set(JAVA_LONG, record + HISTORY_OFFSET, history);
    memory.set(
        JAVA_INT, record + LENGTHS_OFFSET, value.getDescriptor() << KEY_LENGTH_BITS | keyLength);
    rowCountByTable[getTableId(record)]++;
    long valueStart = record + HEADER_BYTES + keyLength;
    if (!isPlain) {
      ByteBuffer header = ByteBuffer.allocate(RowHeader.MAX_BYTES);
      RowHeader.writeHeader(entry.getAttributes(), entry.getValue() == null, header);
      MemorySegment.copy(header.array(), 0, memory, JAVA_BYTE, valueStart, header.position());
      valueStart += header.position();
    }
    MemorySegment.copy(value.getBytes(), 0, memory, JAVA_BYTE, valueStart, value.getSizeBytes());
  }

  private static int normalizeStamp(int stamp) {
    return (stamp & (STAMP_TOP_BIT - 2)) | STAMP_TOP_BIT;
  }

  private static long packStampAndMark(int stamp, int readMark) {
    return (long) readMark << 32 | Integer.toUnsignedLong(stamp);
  }
}
