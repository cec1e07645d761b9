package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Limits;
import dev.currant.storage.cache.RowCache;
import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.io.EntryCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every format that carries a row keeps each combination of its attributes. */
class RowFormatTest {
  private static final byte[] KEY = {7};
  private static final byte[] VALUE = {1, 2};

  private final List<Entry> entries = createEntries();

  /** Returns versions of one key, in ascending order. */
  private static List<Entry> createEntries() {
    List<Entry> entries = new ArrayList<>();
    long version = 0;
    RowAttributes attributes = RowAttributes.NONE;
    for (int bits = 0; bits < 64; bits++) {
      attributes =
          new RowAttributes(
              (bits & 1) != 0,
              (bits & 2) != 0,
              (bits & 4) == 0 ? RowAttributes.NO_DEADLINE : 1_800_000_000_000L,
              (bits & 12) == 12,
              (bits & 16) == 0 ? RowAttributes.NO_SEQUENCE : bits - 16,
              (bits & 9) == 9 ? version : RowAttributes.NO_ORIGINAL_VERSION,
              (bits & 14) == 14 ? -3_600_000 : 0,
              (bits & 33) == 33 ? version / 2 : RowAttributes.NO_BLIND_WRITE_VERSION);
      entries.add(new Entry(KEY, null, version += 8, attributes));
      entries.add(new Entry(KEY, new byte[0], version += 8, attributes));
      entries.add(new Entry(KEY, VALUE, version += 8, attributes));
    }
    entries.add(new Entry(KEY, new byte[Limits.MAX_VALUE_BYTES], version + 8, attributes));
    entries.add(new Entry(KEY, VALUE, version + 16));
    return entries;
  }

  private static void assertSameRow(@Nullable Object actual, Entry expected) {
    assertThat(actual)
        .isInstanceOfSatisfying(
            Entry.class,
            row -> {
              assertThat(row.getKey()).isEqualTo(expected.getKey());
              assertThat(row.getValue()).isEqualTo(expected.getValue());
              assertThat(row.getVersion()).isEqualTo(expected.getVersion());
              assertThat(row.getAttributes()).isEqualTo(expected.getAttributes());
            });
  }

  private static byte[] encodeForLog(Entry entry) {
    byte[] bytes = new byte[EntryCodec.computeSize(List.of(entry))];
    EntryCodec.writeEntry(entry, ByteBuffer.wrap(bytes));
    return bytes;
  }

  @Test
  void plainRowsHaveTheBytesOfEarlierReleases() {
    HexFormat hex = HexFormat.of();
    Entry row = new Entry(KEY, VALUE, 9);
    Entry tombstone = new Entry(KEY, null, 9);
    assertThat(hex.formatHex(encodeForLog(row))).isEqualTo("0001000000020000000000000009070102");
    assertThat(hex.formatHex(encodeForLog(tombstone))).isEqualTo("0001ffffffff000000000000000907");
    assertThat(hex.formatHex(RowCodec.encodeValue(row))).isEqualTo("0000000000000009010102");
    assertThat(hex.formatHex(RowCodec.encodeValue(tombstone))).isEqualTo("0000000000000009");
  }

  @Test
  void logKeepsAttributes() throws Exception {
    for (Entry entry : entries) {
      ByteBuffer buffer = ByteBuffer.wrap(encodeForLog(entry));
      assertThat(EntryCodec.peekSize(buffer)).isEqualTo(buffer.remaining());
      assertSameRow(EntryCodec.readEntry(buffer), entry);
    }
  }

  @Test
  void logRefusesAnUnassignedFlag() {
    byte[] bytes = encodeForLog(new Entry(KEY, null, 9, RowAttributes.NONE.withResult(true)));
    bytes[bytes.length - 1] |= Byte.MIN_VALUE;
    assertThatThrownBy(() -> EntryCodec.readEntry(ByteBuffer.wrap(bytes)))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("header flags");
  }

  @Test
  void streamsKeepAttributes() {
    for (Entry entry : entries) {
      EntryRecord record = EntryRecord.createUntimed(entry, true);
      ByteBuffer buffer = ByteBuffer.allocate(record.getEncodedBytes());
      record.encodeTo(buffer);
      assertThat(buffer.remaining()).isZero();
      assertSameRow(EntryRecord.decodeFrom(buffer.flip()).payload(), entry);
    }
  }

  @Test
  void batchesKeepAttributes() throws Exception {
    for (Entry entry : entries) {
      RowBatch rows = new RowBatch(0);
      assertThat(rows.tryAddRow(KEY, entry.getValue(), entry.getAttributes(), entry.getSlot()))
          .isTrue();
      ByteBuffer buffer = ByteBuffer.allocate(rows.getEncodedBytes());
      rows.encodeTo(buffer);
      EntryBatch batch =
          new EntryBatch(RowBatch.decodeFrom(buffer.flip()), 0, entry.getVersion() - 8);
      assertSameRow(batch.getEntries().getFirst(), entry);
      ByteBuffer logBuffer = ByteBuffer.allocate(EntryCodec.computeSize(List.of(batch)));
      EntryCodec.writeEntries(List.of(batch), logBuffer);
      assertSameRow(EntryCodec.readEntry(logBuffer.flip()), entry);
    }
  }

  @Test
  void storedRowsKeepAttributesAndOnlyTombstonesWithoutSequenceArePurged() throws Exception {
    StoredRow sent = new StoredRow();
    StoredRow received = new StoredRow();
    for (Entry entry : entries) {
      sent.copyFrom(entry);
      ByteBuffer buffer = ByteBuffer.allocate(sent.getSizeBytes());
      sent.writeRow(buffer);
      received.readRow(buffer.flip());
      assertSameRow(received.toEntry(), entry);
      assertThat(received.isUserValue()).isEqualTo(entry.getValue() != null);
      assertThat(received.isPurgedBy(entry.getVersion()))
          .isEqualTo(entry.getValue() == null && !entry.getAttributes().hasSequence());
    }
  }

  @Test
  void cacheKeepsAttributes() {
    try (RowCache cache = new RowCache(256 << 20, false, 0)) {
      Row row = new Row();
      for (Entry entry : entries) {
        cache.installRow(entry, (_, _, _) -> 0, _ -> {});
        assertThat(cache.readRow(KEY, 0, KEY.length, row)).isTrue();
        assertSameRow(row.toEntry(KEY), entry);
      }
    }
  }
}
