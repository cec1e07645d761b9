package dev.currant.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.protocol.Limits;
import dev.currant.storage.compression.SymbolEncoder;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The values of one schema share all bytes but every 25th. */
class CacheCompressionTest {
  private static final int VALUE_BYTES = 200;

  /** The sampler takes a slice of every value of this length, and 2,048 slices are a sample. */
  private static final int SAMPLED_VALUE_BYTES = 1024;

  private static final int SAMPLE_ROW_COUNT = 2048;

  private RowCache cache = new RowCache(256 << 20, /* hugePages= */ false, 0);
  private long lastVersion;

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @Test
  void compressionFollowsANewSchemaAndOldRowsStayReadable() {
    for (int schema = 1; schema <= 3; schema++) {
      trainSchema(schema);
      long usedBytes = cache.getUsedBytes();
      writeRows(schema, schema * 1000, 1000, VALUE_BYTES);
      assertThat((cache.getUsedBytes() - usedBytes) / 1000).isLessThan(100);
    }

    for (int keyIndex = 1000; keyIndex < 4000; keyIndex++) {
      assertValue(keyIndex, createValue(keyIndex / 1000, keyIndex, VALUE_BYTES), new Row());
    }
  }

  @Test
  void randomValuesTurnTheEncoderOffUntilValuesCompressAgain() {
    trainSchema(1);
    for (int index = 0; index < SAMPLE_ROW_COUNT; index++) {
      byte[] value = new byte[SAMPLED_VALUE_BYTES];
      new SplittableRandom(1000 + index).nextBytes(value);
      installRow(new Entry(createKey(-1), value, ++lastVersion));
    }
    cache.updateCompression();
    writeRows(1, 0, 10, VALUE_BYTES);
    assertThat(cache.getCompressedRowCount()).isZero();

    trainSchema(1);
    writeRows(1, 0, 10, VALUE_BYTES);
    assertThat(cache.getCompressedRowCount()).isEqualTo(10);
  }

  @Test
  void valuesAtTheLengthLimitsKeepTheirBytesAndAttributes() {
    trainSchema(1);
    RowAttributes attributes =
        new RowAttributes(true, false, 77, true, 5, RowAttributes.NO_ORIGINAL_VERSION, -9);
    int maxBytes = SymbolEncoder.MAX_VALUE_BYTES;
    for (int length : new int[] {0, 15, 100, maxBytes, maxBytes + 1, Limits.MAX_VALUE_BYTES}) {
      byte[] value = createValue(1, 0, length);
      installRow(new Entry(createKey(length), value, ++lastVersion, attributes));
      Row row = new Row();
      assertValue(length, value, row);
      assertThat(row.getAttributes()).isEqualTo(attributes);
    }

    assertThat(cache.getCompressedRowCount()).isEqualTo(2);
  }

  @Test
  void moreSchemasThanTablesAreCompressedAndNoRowIsEvicted() {
    int schemaCount = SymbolTables.ID_COUNT + 10;
    long[] firstVersions = new long[schemaCount];
    for (int schema = 0; schema < schemaCount; schema++) {
      trainSchema(schema);
      long compressedCount = cache.getCompressedRowCount();
      firstVersions[schema] = lastVersion + 1;
      writeRows(schema, schema * 20, 20, VALUE_BYTES);
      assertThat(cache.getCompressedRowCount())
          .as("schema %d", schema)
          .isEqualTo(compressedCount + 20);
    }

    Row row = new Row();
    for (int keyIndex = 0; keyIndex < schemaCount * 20; keyIndex++) {
      assertValue(keyIndex, createValue(keyIndex / 20, keyIndex, VALUE_BYTES), row);
      assertThat(row.version).isEqualTo(firstVersions[keyIndex / 20] + keyIndex % 20);
      assertThat(row.writeHistory).isEqualTo(~row.version);
    }
  }

  @Test
  void readerThatPausesWhileItsTableIsReplacedReadsAgain() {
    trainSchema(1);
    writeRows(1, 0, 1, VALUE_BYTES);
    AtomicBoolean hasPaused = new AtomicBoolean();
    Row pausingRow =
        new Row() {
          @Override
          public byte[] reserveValue(int length) {
            if (!hasPaused.getAndSet(true)) {
              trainSchema(2);
              // A longer value gets a new record, and the old record keeps its stamp.
              writeRows(2, 0, 1, 10 * VALUE_BYTES);
              trainSchema(3);
            }
            return super.reserveValue(length);
          }
        };

    assertValue(0, createValue(2, 0, 10 * VALUE_BYTES), pausingRow);
  }

  @Test
  void concurrentReadsAreCorrectWhileTablesAndMemoryAreReused() {
    cache.close();
    cache = new RowCache(RowCache.MIN_SIZE_BYTES, /* hugePages= */ false, 0);
    AtomicBoolean finished = new AtomicBoolean();
    CompletableFuture<Long> reader =
        CompletableFuture.supplyAsync(() -> checkReads(finished), Thread.ofPlatform()::start);
    SplittableRandom random = new SplittableRandom(1);
    try {
      for (int version = 1; version < 60_000; version++) {
        installRow(new Entry(drawSkewedKey(random), createVersionedValue(version), version));
        if (version % 1000 == 0) {
          cache.updateCompression();
        }
      }
    } finally {
      finished.set(true);
    }

    assertThat(reader.join()).isPositive();
    assertThat(cache.getCompressedRowCount()).isBetween(1L, cache.getRowCount());
  }

  /** Returns the number of hits. */
  private long checkReads(AtomicBoolean finished) {
    SplittableRandom random = new SplittableRandom(2);
    Row row = new Row();
    long hitCount = 0;
    while (!finished.get()) {
      byte[] key = drawSkewedKey(random);
      if (cache.readRow(key, 0, key.length, row)) {
        assertThat(row.copyValue()).isEqualTo(createVersionedValue((int) row.version));
        hitCount++;
      }
    }
    return hitCount;
  }

  private static byte[] drawSkewedKey(SplittableRandom random) {
    return createKey((int) Math.pow(5000, random.nextDouble()));
  }

  private static byte[] createVersionedValue(int version) {
    return createValue(version / 4000, version, version * 31 % 3000);
  }

  private void trainSchema(int schema) {
    for (int index = 0; index < SAMPLE_ROW_COUNT; index++) {
      installRow(
          new Entry(createKey(-1), createValue(schema, index, SAMPLED_VALUE_BYTES), ++lastVersion));
    }
    cache.updateCompression();
  }

  private void writeRows(int schema, int firstKeyIndex, int rowCount, int valueBytes) {
    for (int index = firstKeyIndex; index < firstKeyIndex + rowCount; index++) {
      installRow(
          new Entry(createKey(index), createValue(schema, index, valueBytes), ++lastVersion));
    }
  }

  private void installRow(Entry entry) {
    cache.installRow(entry, (_, _, version) -> ~version, _ -> {});
  }

  private void assertValue(int keyIndex, byte[] expected, Row row) {
    byte[] key = createKey(keyIndex);
    assertThat(cache.readRow(key, 0, key.length, row)).isTrue();
    assertThat(row.copyValue()).isEqualTo(expected);
  }

  private static byte[] createKey(int keyIndex) {
    return ("offer:" + keyIndex).getBytes(UTF_8);
  }

  private static byte[] createValue(int schema, int seed, int length) {
    byte[] template = new byte[100];
    new SplittableRandom(schema).nextBytes(template);
    SplittableRandom random = new SplittableRandom(seed);
    byte[] value = new byte[length];
    for (int index = 0; index < length; index++) {
      value[index] = index % 25 == 24 ? (byte) random.nextInt(10) : template[index % 100];
    }
    return value;
  }
}
