package dev.currant.stress;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.storage.cache.RowCache;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The smallest row cache, with one writer that cycles through the keys, and one reader. */
final class SharedCache {
  /** A prime, so that successive versions of a key have different values. */
  private static final int VALUE_COUNT = 13;

  /** The reader takes the key that is being written, or one of this many before it. */
  private static final int MAX_READ_LAG = 5;

  private final RowCache cache = new RowCache(RowCache.MIN_SIZE_BYTES, false, 0);
  private final byte[][] keys;
  private final byte[][] values = new byte[VALUE_COUNT][];
  private final AtomicLong installedVersion = new AtomicLong();
  private final Row row = new Row();

  SharedCache(int keyCount, int... valueSizes) {
    keys = new byte[keyCount][];
    Arrays.setAll(keys, index -> ByteBuffer.allocate(12).putInt(index).array());
    for (int index = 0; index < VALUE_COUNT; index++) {
      values[index] = new byte[valueSizes[index % valueSizes.length]];
      Arrays.fill(values[index], (byte) (index + 1));
    }
    while (installedVersion.get() <= MAX_READ_LAG) {
      installNextRow();
    }
  }

  void installNextRow() {
    long version = installedVersion.get() + 1;
    Entry entry = new Entry(getKey(version), getValue(version), version);
    cache.installRow(entry, (_, _, _) -> ~version, _ -> {});
    installedVersion.set(version);
  }

  /** Reads a recently written key, and then marks its row as the estimator does. */
  ReadOutcome readRecentRow() {
    long completedVersion = installedVersion.get();
    long version = completedVersion + 1 - ThreadLocalRandom.current().nextInt(MAX_READ_LAG + 1);
    byte[] key = getKey(version);
    if (!cache.readRow(key, 0, key.length, row)) {
      return ReadOutcome.NO_ANSWER;
    }
    byte[] value = getValue(row.version);
    boolean isIntact =
        Arrays.equals(key, getKey(row.version))
            && row.writeHistory == ~row.version
            && row.valueLength == value.length
            && Arrays.equals(value, 0, value.length, row.valueBuffer, 0, value.length);
    cache.writeReadMark(row, (int) version);
    if (!isIntact) {
      return ReadOutcome.TORN;
    }
    long expectedVersion = version > completedVersion ? version - keys.length : version;
    return row.version < expectedVersion ? ReadOutcome.STALE : ReadOutcome.CURRENT;
  }

  private byte[] getKey(long version) {
    return keys[Math.floorMod(version, keys.length)];
  }

  private byte[] getValue(long version) {
    return values[Math.floorMod(version, VALUE_COUNT)];
  }
}
