package dev.currant.storage.io;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An entry in the log and on the wire: key length, value length or -1, version, key, value. */
public final class EntryCodec {
  private static final int HEADER_BYTES = Short.BYTES + Integer.BYTES + Long.BYTES;
  private static final int TOMBSTONE_LENGTH = RowBatch.TOMBSTONE_LENGTH;

  private EntryCodec() {}

  public static int computeSize(List<? extends Payload> payloads) {
    int sizeBytes = 0;
    for (Payload payload : payloads) {
      int dataBytes =
          switch (payload) {
            case Entry entry ->
                entry.getKey().length + (entry.getValue() == null ? 0 : entry.getValue().length);
            case EntryBatch batch -> batch.getRows().getDataBytes();
          };
      sizeBytes = Math.addExact(sizeBytes, HEADER_BYTES * payload.getEntryCount() + dataBytes);
    }
    return sizeBytes;
  }

  /** Writes each entry of each payload. */
  public static void writeEntries(List<? extends Payload> payloads, ByteBuffer target) {
    for (Payload payload : payloads) {
      switch (payload) {
        case Entry entry -> writeEntry(entry, target);
        case EntryBatch batch -> writeBatch(batch, target);
      }
    }
  }

  private static void writeBatch(EntryBatch batch, ByteBuffer target) {
    RowBatch rows = batch.getRows();
    for (int index = 0; index < rows.getRowCount(); index++) {
      int keyLength = rows.getKeyLength(index);
      int valueLength = rows.getValueLength(index);
      target.putShort((short) keyLength).putInt(valueLength);
      target.putLong(EntryBatch.computeRowVersion(batch.getVersion(), index));
      target.put(rows.getBytes(), rows.getKeyOffset(index), keyLength + Math.max(0, valueLength));
    }
  }

  public static void writeEntry(Entry entry, ByteBuffer target) {
    byte[] value = entry.getValue();
    target.putShort((short) entry.getKey().length);
    target.putInt(value == null ? TOMBSTONE_LENGTH : value.length);
    target.putLong(entry.getVersion()).put(entry.getKey());
    if (value != null) {
      target.put(value);
    }
  }

  /** Returns the encoded size of the entry at the position of {@code source}. */
  public static int peekSize(ByteBuffer source) {
    int valueLength = source.getInt(source.position() + Short.BYTES);
    return HEADER_BYTES + source.getShort(source.position()) + Math.max(0, valueLength);
  }

  /** Consumes all of {@code source}. */
  public static List<Entry> readEntries(ByteBuffer source) throws CorruptDataException {
    List<Entry> entries = new ArrayList<>();
    while (source.hasRemaining()) {
      entries.add(readEntry(source));
    }
    return entries;
  }

  public static Entry readEntry(ByteBuffer source) throws CorruptDataException {
    if (source.remaining() < HEADER_BYTES) {
      throw new CorruptDataException("entry header has only " + source.remaining() + " bytes");
    }
    int keyLength = Short.toUnsignedInt(source.getShort());
    int valueLength = source.getInt();
    long version = source.getLong();
    if (keyLength > Entry.CONTROL_KEY_BYTES
        || valueLength < TOMBSTONE_LENGTH
        || valueLength > Limits.MAX_VALUE_BYTES
        || keyLength + Math.max(0, valueLength) > source.remaining()) {
      throw new CorruptDataException(
          "entry has invalid key length " + keyLength + " or value length " + valueLength);
    }
    byte[] key = new byte[keyLength];
    source.get(key);
    if (valueLength == TOMBSTONE_LENGTH) {
      return new Entry(key, null, version);
    }
    byte[] value = new byte[valueLength];
    source.get(value);
    return new Entry(key, value, version);
  }
}
