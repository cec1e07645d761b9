package dev.currant.storage.cache;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Times the row cache on one thread. journal/row-cache.md has the command. */
final class RowCacheBenchmark {
  private static final int KEY_COUNT = 5_000_000;
  private static final int KEY_BYTES = 16;
  private static final int VALUE_BYTES = 200;
  private static final int READ_COUNT = 8_000_000;
  private static final int PAGE_KEY_COUNT = 20;

  private RowCacheBenchmark() {}

  public static void main(String[] arguments) {
    byte[] uniformKeys = drawKeys(0);
    byte[] zipfKeys = drawKeys(0.99);
    for (int round = 0; round < 3; round++) {
      for (boolean hugePages : new boolean[] {false, true}) {
        try (RowCache cache = new RowCache(2L << 30, hugePages, 0)) {
          loadKeys(cache);
          System.out.printf(
              "huge pages %b: ns per read: uniform %d, prefetched %d; Zipf %d, prefetched %d;"
                  + " overhead %d bytes per row%n",
              hugePages,
              timeReads(cache, uniformKeys, false),
              timeReads(cache, uniformKeys, true),
              timeReads(cache, zipfKeys, false),
              timeReads(cache, zipfKeys, true),
              cache.getUsedBytes() / KEY_COUNT - KEY_BYTES - VALUE_BYTES);
        }
      }
    }
    measureHitRatio(zipfKeys);
  }

  private static byte[] createKey(int keyIndex) {
    return ("item:" + (10_000_000_000L + keyIndex)).getBytes(US_ASCII);
  }

  /** Draws from the continuous approximation of a Zipf distribution. */
  private static byte[] drawKeys(double exponent) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] keys = new byte[READ_COUNT * KEY_BYTES];
    double range = Math.pow(KEY_COUNT, 1 - exponent) - 1;
    for (int offset = 0; offset < keys.length; offset += KEY_BYTES) {
      int keyIndex = (int) Math.pow(1 + random.nextDouble() * range, 1 / (1 - exponent)) - 1;
      System.arraycopy(createKey(keyIndex), 0, keys, offset, KEY_BYTES);
    }
    return keys;
  }

  private static void loadKeys(RowCache cache) {
    byte[] value = new byte[VALUE_BYTES];
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      cache.installRow(new Entry(createKey(keyIndex), value, 1), (_, _, _) -> 0, _ -> {});
    }
  }

  private static long timeReads(RowCache cache, byte[] keys, boolean prefetches) {
    RowPrefetcher prefetcher = cache.createPrefetcher();
    Row row = new Row();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int offset = 0; offset < keys.length; offset += PAGE_KEY_COUNT * KEY_BYTES) {
      readPage(cache, keys, offset, prefetches ? prefetcher : null, row);
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / READ_COUNT;
  }

  private static void readPage(
      RowCache cache, byte[] keys, int offset, RowPrefetcher prefetcher, Row row) {
    if (prefetcher != null) {
      for (int index = 0; index < PAGE_KEY_COUNT; index++) {
        prefetcher.addKey(keys, offset + index * KEY_BYTES, KEY_BYTES);
      }
      prefetcher.prefetchRows();
    }
    for (int index = 0; index < PAGE_KEY_COUNT; index++) {
      if (!cache.readRow(keys, offset + index * KEY_BYTES, KEY_BYTES, row)
          || row.valueLength != VALUE_BYTES) {
        throw new IllegalStateException("wrong row at offset " + offset);
      }
    }
  }

  /** The cache holds a tenth of the keys. The second half of the reads is counted. */
  private static void measureHitRatio(byte[] keys) {
    try (RowCache cache = new RowCache(128L << 20, true, 1)) {
      Row row = new Row();
      byte[] value = new byte[VALUE_BYTES];
      long missCount = 0;
      for (int offset = 0; offset < keys.length; offset += KEY_BYTES) {
        if (!cache.readRow(keys, offset, KEY_BYTES, row)) {
          byte[] key = Arrays.copyOfRange(keys, offset, offset + KEY_BYTES);
          cache.fillRow(new Entry(key, value, 1), cache.getChangeSequence());
          missCount += offset >= keys.length / 2 ? 1 : 0;
        }
      }
      System.out.printf(
          "128 MiB: %d rows, %.1f%% Zipf hits%n",
          cache.getRowCount(), 100 - 200.0 * missCount / READ_COUNT);
    }
  }
}
