package dev.currant.storage.io;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.spi.RowBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An entry in the log and on the wire: key length, descriptor, version, key, {@link RowBody}. */
public final class EntryCodec {
  private static final int HEADER_BYTES = Short.BYTES + Integer.BYTES + Long.BYTES;

  /** A bit of the key length. Only the log's pending entries have it. */
  private static final int RESERVATION = 1 << 14;

  private EntryCodec() {}

  public static int computeSize(List<? extends Payload> payloads) {
    int sizeBytes = 0;
    for (Payload payload : payloads) {
      int dataBytes =
          switch (payload) {
            case Entry entry -> entry.getKey().length + RowBody.computeSize(entry);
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
      int descriptor = rows.getBodyDescriptor(index);
      target.putShort((short) keyLength).putInt(descriptor);
      target.putLong(EntryBatch.computeRowVersion(batch.getVersion(), index));
      target.put(
          rows.getBytes(), rows.getKeyOffset(index), keyLength + RowBody.getSize(descriptor));
    }
  }

  public static void writeEntry(Entry entry, ByteBuffer target) {

    target.putShort((short) (entry.getKey().length | (entry.isReservation() ? RESERVATION : 0)));
    target.putInt(RowBody.computeDescriptor(entry));
    target.putLong(entry.getVersion()).put(entry.getKey());
    RowBody.writeBody(entry, target);
  }

  /** Returns the encoded size of the entry at the position of {@code source}. */
  public static int peekSize(ByteBuffer source) {
    int descriptor = source.getInt(source.position() + Short.BYTES);
    return HEADER_BYTES
        + (source.getShort(source.position()) & ~RESERVATION)
        + RowBody.getSize(descriptor);
  }

  /** Consumes all of {@code source}. */
  public static List<Entry> readEntries(ByteBuffer source) throws CorruptDataException {
    List<Entry> entries = new ArrayList<>();
    while (source.hasRemaining()) {
      entries.add(readEntry(source));
    }
    return entries;
  }

  /**
   * As {@link #readEntries}, without the {@linkplain RowBody#isOversizedResult oversized results}.
   * No other voter has voted for one, so its key keeps the previous row.
   */
  public static List<Entry> readPendingEntries(ByteBuffer source) throws CorruptDataException {
    List<Entry> entries = new ArrayList<>();
    while (source.hasRemaining()) {
      int startOffset = source.position();
      Entry entry = readEntry(source);
      int descriptor = source.getInt(startOffset + Short.BYTES);
      int bodyBytes = RowBody.getSize(descriptor);
      if (!RowBody.isOversizedResult(
          descriptor, source.slice(source.position() - bodyBytes, bodyBytes))) {
        entries.add(entry);
      }
    }
    return entries;
  }

  public static Entry readEntry(ByteBuffer source) throws CorruptDataException {
    if (source.remaining() < HEADER_BYTES) {
      throw new CorruptDataException("entry header has only " + source.remaining() + " bytes");
    }
    int keyField = Short.toUnsignedInt(source.getShort());
    int keyLength = keyField & ~RESERVATION;
    int descriptor = source.getInt();
    long version = source.getLong();
    if (keyLength > Entry.CONTROL_KEY_BYTES || keyLength > source.remaining()) {
      throw new CorruptDataException("entry has invalid key length " + keyLength);
    }
    boolean isReservation = (keyField & RESERVATION) != 0;
    if (isReservation && descriptor != Row.NO_VALUE) {
      throw new CorruptDataException(
          "entry is a reservation, but has the row descriptor " + descriptor);
    }
    byte[] key = new byte[keyLength];
    source.get(key);
    try {
      return isReservation
          ? Entry.createReservation(key, version)
          : RowBody.readStoredEntry(key, version, descriptor, source);
    } catch (IllegalArgumentException error) {
      throw new CorruptDataException("entry is invalid: " + error.getMessage());
    }
  }
}
