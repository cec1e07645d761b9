package dev.currant.storage.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The deletes in order of version, so that a purge does not read the other rows. An entry is an
 * empty value under a key that sorts after the metadata: a prefix, the version and the row's stored
 * key. The row may have been written again since. Thread-safe.
 */
final class TombstoneIndex {
  static final byte[] ENTRY_VALUE = {};

  private static final byte[] PREFIX = RowCodec.encodePosition(RowCodec.END_POSITION + 1);
  private static final int STORED_KEY_OFFSET = RowCodec.POSITION_BYTES + Long.BYTES;

  private final RowDatabase database;

  TombstoneIndex(RowDatabase database) {
    this.database = database;
  }

  static byte[] encodeEntry(long version, byte[] storedKey) {
    return ByteBuffer.allocate(STORED_KEY_OFFSET + storedKey.length)
        .put(PREFIX)
        .putLong(version)
        .put(storedKey)
        .array();
  }

  static long decodeVersion(byte[] entry) {
    return ByteBuffer.wrap(entry).getLong(RowCodec.POSITION_BYTES);
  }

  static byte[] decodeStoredKey(byte[] entry) {
    return Arrays.copyOfRange(entry, STORED_KEY_OFFSET, entry.length);
  }

  /** Returns the first entries from {@code lowVersion} to {@code highVersion}, both included. */
  List<byte[]> listEntries(long lowVersion, long highVersion, int maxCount) throws IOException {
    return database.listKeys(encodeLimit(lowVersion), encodeLimit(highVersion + 1), maxCount);
  }

  void addEntries(List<byte[]> entries) throws IOException {
    database.writeBatch(
        batch -> {
          for (byte[] entry : entries) {
            batch.merge(entry, ENTRY_VALUE);
          }
        });
  }

  /** Removes consecutive entries that {@link #listEntries} returned. */
  void removeEntries(List<byte[]> entries) throws IOException {
    byte[] endKey = Arrays.copyOf(entries.getLast(), entries.getLast().length + 1);
    database.writeBatch(batch -> batch.deleteRange(entries.getFirst(), endKey));
  }

  /** Keys compare as unsigned bytes, so the successor of the highest version sorts last. */
  private static byte[] encodeLimit(long version) {
    return encodeEntry(version, new byte[0]);
  }
}
