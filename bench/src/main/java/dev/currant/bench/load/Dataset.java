package dev.currant.bench.load;

import dev.currant.bench.scenario.Scenario;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of one run. A value starts with its write id, and the rest is a function of
 * that id and the key, so that a reader can verify every byte. Thread-safe.
 */
public final class Dataset {
  private static final int KEY_BYTES = 16;
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long salt;
  private final Scenario.Catalog catalog;
  private final int[] shardBySlot;
  private final AtomicInteger nextWriteId = new AtomicInteger();

  public Dataset(long salt, Scenario.Catalog catalog, int[] shardBySlot) {
    this.salt = salt;
    this.catalog = catalog;
    this.shardBySlot = shardBySlot;
  }

  /**
   * Returns 16 hex digits. Multiplication by an odd number is a bijection, so keys are distinct.
   */
  byte[] createKey(int keyIndex) {
    long bits = (salt + keyIndex) * ODD_MULTIPLIER;
    byte[] key = new byte[KEY_BYTES];
    for (int index = 0; index < KEY_BYTES; index++) {
      key[index] = (byte) HexFormat.of().toLowHexDigit((int) (bits >>> (4 * index)));
    }
    return key;
  }

  /** Returns a mask with the bit of the key's shard. */
  long computeShardMask(byte[] key) {
    return 1L << shardBySlot[Slots.computeSlot(key)];
  }

  int allocateWriteId() {
    return nextWriteId.getAndUpdate(Math::incrementExact);
  }

  byte[] createValue(int keyIndex, int writeId) {
    SplittableRandom random = new SplittableRandom(salt ^ ((long) keyIndex << 32 | writeId));
    byte[] value = new byte[random.nextInt(catalog.minValueBytes(), catalog.maxValueBytes() + 1)];
    ByteBuffer buffer = ByteBuffer.wrap(value).putInt(writeId);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    return value;
  }

  /** Returns the {@link ReadRecord#writeId} of a value that was read from a key. */
  int identifyValue(int keyIndex, byte @Nullable [] value) {
    if (value == null) {
      return ReadRecord.MISSING_VALUE;
    }
    int writeId = value.length < Integer.BYTES ? -1 : ByteBuffer.wrap(value).getInt();
    return writeId >= 0 && Arrays.equals(value, createValue(keyIndex, writeId))
        ? writeId
        : ReadRecord.CORRUPT_VALUE;
  }
}
