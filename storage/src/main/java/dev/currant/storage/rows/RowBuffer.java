package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowBody;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Copies of rows in large arrays, which cost the garbage collector nothing, with a hash index. One
 * thread at a time adds rows; any thread may search meanwhile, without a lock.
 */
final class RowBuffer {
  /** Receives rows as the database stores them. */
  interface RowSink {
    void acceptRow(byte[] storedKey, byte[] storedValue) throws RocksDBException;
  }

  private static final long MAX_BYTES = 32 << 20;

  /** A position times this fits in a {@code long}. */
  private static final int MAX_ROW_COUNT = 1 << 17;

  /** A row's address is its chunk's index and its offset. A larger row has a chunk to itself. */
  private static final int OFFSET_BITS = 16;

  private static final int CHUNK_BYTES = 1 << OFFSET_BITS;
  private static final int BUCKET_COUNT = MAX_ROW_COUNT / 2;
  private static final int PREFETCH_ROW_COUNT = 32;
  private static final int LINE_BYTES = 64;

  // A row starts with the address of its bucket's previous row, or 0. Chunk 0 does not exist.
  private static final int SLOT_OFFSET = 4;
  private static final int KEY_LENGTH_OFFSET = 6;
  private static final int DESCRIPTOR_OFFSET = 8;
  private static final int VERSION_OFFSET = 12;
  private static final int KEY_OFFSET = 20;

  private final ByteBuffer[] chunks = new ByteBuffer[(int) (MAX_BYTES / CHUNK_BYTES) + 1];
  private final AtomicIntegerArray newestAddressByBucket = new AtomicIntegerArray(BUCKET_COUNT);
  private int lastChunkIndex;
  private int rowCount;
  private long sizeBytes;
  private long maxVersion;

  /** Java has no prefetch instruction. Storing the loaded values keeps the loads in the code. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** Must not be called once {@link #isFull}. Returns by how many bytes the buffer grew. */
  int addRow(Entry entry, int keyHash) {
    byte[] key = entry.getKey();
    int descriptor = RowBody.computeDescriptor(entry);
    int rowBytes = KEY_OFFSET + key.length + RowBody.getSize(descriptor);
    int addedBytes = 0;
    if (lastChunkIndex == 0 || chunks[lastChunkIndex].remaining() < rowBytes) {
      addedBytes = Math.max(CHUNK_BYTES, rowBytes);
      chunks[++lastChunkIndex] = ByteBuffer.allocate(addedBytes);
      sizeBytes += addedBytes;
    }
    ByteBuffer chunk = chunks[lastChunkIndex];
    int address = lastChunkIndex << OFFSET_BITS | chunk.position();
    int bucket = keyHash & (BUCKET_COUNT - 1);
    chunk.putInt(newestAddressByBucket.getPlain(bucket));
    chunk.putChar((char) entry.getSlot()).putChar((char) key.length);
    chunk.putInt(descriptor);
    chunk.putLong(entry.getVersion()).put(key);
    RowBody.writeBody(entry, chunk);
    newestAddressByBucket.setRelease(bucket, address);
    rowCount++;
    maxVersion = Math.max(maxVersion, entry.getVersion());
    return addedBytes;
  }

  boolean isFull() {
    return rowCount == MAX_ROW_COUNT || sizeBytes >= MAX_BYTES;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getMaxVersion() {
    return maxVersion;
  }

  /** Returns the highest version of {@code key}, or null. */
  @Nullable Entry findRow(byte[] key, int keyHash) {
    int highest = 0;
    int address = newestAddressByBucket.get(keyHash & (BUCKET_COUNT - 1));
    for (; address != 0; address = getChunk(address).getInt(getOffset(address))) {
      int keyOffset = getOffset(address) + KEY_OFFSET;
      if (Arrays.equals(getBytes(address), keyOffset, getBodyOffset(address), key, 0, key.length)
          && (highest == 0 || getVersion(address) > getVersion(highest))) {
        highest = address;
      }
    }
    if (highest == 0) {
      return null;
    }
    byte[] storedValue = encodeValue(highest);
    return RowCodec.decodeEntry(key, storedValue, storedValue.length);
  }

  /** Passes on each key's highest version, in stored-key order. No row may be added any more. */
  void visitSortedRows(RowSink sink) throws RocksDBException {
    int[] addresses = new int[rowCount];
    long[] order = sortByPosition(addresses);
    for (int start = 0, prefetchedCount = 0; start < rowCount; ) {
      if (start >= prefetchedCount) {
        prefetchedCount = Math.min(rowCount, start + PREFETCH_ROW_COUNT);
        prefetchRows(addresses, start, prefetchedCount);
      }
      long position = order[start] / MAX_ROW_COUNT;
      int end = start + 1;
      while (end < rowCount && order[end] / MAX_ROW_COUNT == position) {
        end++;
      }
      IntArrays.quickSort(addresses, start, end, this::compareKeysThenVersions);
      for (; start < end; start++) {
        int address = addresses[start];
        if (start + 1 == end || compareKeys(address, addresses[start + 1]) != 0) {
          sink.acceptRow(encodeKey(position, address), encodeValue(address));
        }
      }
    }
  }

  /** Fills {@code sortedAddresses}. Returns each row's position times the row limit, or more. */
  private long[] sortByPosition(int[] sortedAddresses) {
    int[] addresses = new int[rowCount];
    long[] order = new long[rowCount];
    int rowIndex = 0;
    for (int chunkIndex = 1; chunkIndex <= lastChunkIndex; chunkIndex++) {
      ByteBuffer chunk = chunks[chunkIndex];
      for (int offset = 0; offset < chunk.position(); rowIndex++) {
        int address = chunkIndex << OFFSET_BITS | offset;
        int slot = chunk.getChar(offset + SLOT_OFFSET);
        long position =
            RowCodec.computePosition(
                slot, getBytes(address), offset + KEY_OFFSET, getKeyLength(address));
        addresses[rowIndex] = address;
        order[rowIndex] = position * MAX_ROW_COUNT + rowIndex;
        offset = getEndOffset(address);
      }
    }
    LongArrays.radixSort(order);
    Arrays.setAll(sortedAddresses, index -> addresses[(int) (order[index] % MAX_ROW_COUNT)]);
    return order;
  }

  /** Lets the memory latencies of several rows overlap. */
  private void prefetchRows(int[] addresses, int start, int end) {
    int sum = 0;
    for (int line = 0; line < 4; line++) {
      for (int index = start; index < end; index++) {
        int offset = getOffset(addresses[index]) + line * LINE_BYTES;
        sum += getBytes(addresses[index])[offset & (CHUNK_BYTES - 1)];
      }
    }
    loadedSum += sum;
  }

  private int compareKeysThenVersions(int first, int second) {
    int keyOrder = compareKeys(first, second);
    return keyOrder != 0 ? keyOrder : Long.compare(getVersion(first), getVersion(second));
  }

  private int compareKeys(int first, int second) {
    return Arrays.compareUnsigned(
        getBytes(first),
        getOffset(first) + KEY_OFFSET,
        getBodyOffset(first),
        getBytes(second),
        getOffset(second) + KEY_OFFSET,
        getBodyOffset(second));
  }

  private byte[] encodeKey(long position, int address) {
    return RowCodec.encodeKey(
        position, getBytes(address), getOffset(address) + KEY_OFFSET, getKeyLength(address));
  }

  private byte[] encodeValue(int address) {
    return RowCodec.encodeValue(
        getVersion(address), getDescriptor(address), getBytes(address), getBodyOffset(address));
  }

  private static int getOffset(int address) {
    return address & (CHUNK_BYTES - 1);
  }

  private ByteBuffer getChunk(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  @SuppressWarnings("ByteBufferBackingArray") // The chunks are allocated here, with offset 0.
  private byte[] getBytes(int address) {
    return getChunk(address).array();
  }

  private int getKeyLength(int address) {
    return getChunk(address).getChar(getOffset(address) + KEY_LENGTH_OFFSET);
  }

  private int getDescriptor(int address) {
    return getChunk(address).getInt(getOffset(address) + DESCRIPTOR_OFFSET);
  }

  private long getVersion(int address) {
    return getChunk(address).getLong(getOffset(address) + VERSION_OFFSET);
  }

  private int getBodyOffset(int address) {
    return getOffset(address) + KEY_OFFSET + getKeyLength(address);
  }

  private int getEndOffset(int address) {
    return getBodyOffset(address) + RowBody.getSize(getDescriptor(address));
  }
}
