package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowBody;
import dev.currant.core.spi.RowHeader;
import dev.currant.protocol.JobKeys;
import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Limits;
import dev.currant.storage.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksIterator;

/** A reusable copy of one row in its stored form. One thread owns it. */
public final class StoredRow {
  private static final int MAX_KEY_BYTES = RowCodec.POSITION_BYTES + Limits.MAX_KEY_BYTES;
  private static final int MAX_VALUE_BYTES = RowCodec.BODY_OFFSET + RowBody.MAX_BYTES;
  private static final int LENGTHS_BYTES = Short.BYTES + Integer.BYTES;

  private final byte[] key = new byte[MAX_KEY_BYTES];
  private byte[] value = new byte[4096];
  private int keyLength;
  private int valueLength;

  public long getPosition() {
    return RowCodec.decodePosition(key);
  }

  public long getVersion() {
    return RowCodec.decodeVersion(value);
  }

  public boolean isTombstone() {
    return (RowCodec.decodeFlags(value, valueLength) & RowHeader.TOMBSTONE) != 0;
  }

  /** See {@link Entry#isPurgeable}. */
  boolean isPurgeable() {
    return RowCodec.isPurgeable(value, valueLength);
  }

  /** See {@link dev.currant.core.spi.RowAttributes#deadlineMillis}. */
  public long getDeadlineMillis() {
    return RowCodec.decodeDeadline(value, valueLength);
  }

  /** Adds the row's entry of {@link TombstoneIndex} or {@link DeadlineIndex}, if it has one. */
  void addIndexEntry(List<byte[]> entries) {
    if (RowCodec.decodeFlags(value, valueLength) != 0) {
      RowWriter.addIndexEntry(copyStoredKey(), value, valueLength, entries);
    }
  }

  /** Returns whether scans and {@code DBSIZE} include this row. */
  public boolean isUserValue() {
    return !isTombstone() && !isJobRecord();
  }

  boolean isJobRecord() {
    return JobKeys.isJobKey(key, RowCodec.POSITION_BYTES, keyLength);
  }

  /** Returns whether a replica may have removed this row already. */
  public boolean isPurgedBy(long purgeBound) {
    return isPurgeable() && getVersion() <= purgeBound;
  }

  public int getSizeBytes() {
    return LENGTHS_BYTES + keyLength + valueLength;
  }

  public long hashKey(long seed) {
    return KeyHash.hashBytes(seed, key, 0, keyLength);
  }

  /** Covers the key, the version and the value. */
  public long hashRow(long seed) {
    return KeyHash.combineHash(hashKey(seed), KeyHash.hashBytes(seed, value, 0, valueLength));
  }

  public Entry toEntry() {
    return RowCodec.decodeEntry(
        Arrays.copyOfRange(key, RowCodec.POSITION_BYTES, keyLength), value, valueLength);
  }

  /** Writes the form that {@link #readRow} reads: two lengths, the stored key and value. */
  public void writeRow(ByteBuffer target) {
    target.putShort((short) keyLength).putInt(valueLength);
    target.put(key, 0, keyLength).put(value, 0, valueLength);
  }

  public void readRow(ByteBuffer source) throws CorruptDataException {
    keyLength = source.getShort();
    valueLength = source.getInt();
    if (keyLength < RowCodec.POSITION_BYTES
        || keyLength > MAX_KEY_BYTES
        || valueLength < Long.BYTES
        || valueLength > MAX_VALUE_BYTES) {
      throw new CorruptDataException(
          "row has invalid key length " + keyLength + " or value length " + valueLength);
    }
    reserveValue();
    source.get(key, 0, keyLength).get(value, 0, valueLength);
  }

  public void copyFrom(Entry entry) {
    byte[] entryKey = entry.getKey();

    byte[] storedKey =
        RowCodec.encodeKey(
            RowCodec.computePosition(entry.getSlot(), entryKey, 0, entryKey.length),
            entryKey,
            0,
            entryKey.length);
    keyLength = storedKey.length;
    System.arraycopy(storedKey, 0, key, 0, keyLength);
    value = RowCodec.encodeValue(entry);
    valueLength = value.length;
  }

  byte[] copyStoredKey() {
    return Arrays.copyOf(key, keyLength);
  }

  byte[] copyStoredValue() {
    return Arrays.copyOf(value, valueLength);
  }

  void copyFrom(RocksIterator iterator) {
    keyLength = iterator.key(key);
    valueLength = iterator.value(value);
    if (reserveValue()) {
      iterator.value(value);
    }
  }

  /** Returns true if the buffer was replaced by a larger one. */
  private boolean reserveValue() {
    if (valueLength <= value.length) {
      return false;
    }
    value = new byte[Math.max(valueLength, 2 * value.length)];
    return true;
  }
}
