package dev.currant.bench.load;

import dev.currant.bench.scenario.Scenario;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.Slots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of one run. A value contains its write id and its run id, and the rest is a
 * function of those and the key, so that a reader can verify every byte. Thread-safe.
 */
public final class Dataset {
  private static final int KEY_BYTES = 16;
  private static final int CATALOG_RUN_ID = 0;
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long salt;
  private final Scenario.Catalog catalog;
  private final ValueGenerator valueGenerator;
  private final int[] shardBySlot;
  private final Writer writer;
  private final AtomicInteger nextWriteId;

  /**
   * One of the processes that write in a run. Their write ids interleave.
   *
   * @param runId tells the run's values from those of other runs and of {@link #createCatalogValue}
   */
  public record Writer(int runId, int processIndex, int processCount) {
    public static final Writer SINGLE_PROCESS = new Writer(1, 0, 1);

    /** Returns whether a write id, or the final read of a key index, is this process's. */
    public boolean ownsIndex(int index) {
      return index % processCount == processIndex;
    }
  }

  public Dataset(long salt, Scenario.Catalog catalog, int[] shardBySlot, Writer writer) {
    this.salt = salt;
    this.catalog = catalog;
    this.valueGenerator =
        switch (catalog.valueFormat()) {
          case RANDOM -> new RandomValues();
          case JSON -> new JsonOffers();
        };
    this.shardBySlot = shardBySlot;
    this.writer = writer;
    this.nextWriteId = new AtomicInteger(writer.processIndex());
  }

  /**
   * Returns 16 hex digits. Multiplication by an odd number is a bijection, so keys are distinct.
   */
  byte[] createKey(int keyIndex) {
    return createKey(salt, keyIndex);
  }

  byte[][] createKeys(int[] keyIndexes) {
    byte[][] keys = new byte[keyIndexes.length][];
    Arrays.setAll(keys, index -> createKey(keyIndexes[index]));
    return keys;
  }

  /** Returns the first salt from {@code firstSalt} on with which a key is in {@code slot}. */
  public static long findSalt(long firstSalt, int keyIndex, int slot) {
    long salt = firstSalt;
    while (Slots.computeSlot(createKey(salt, keyIndex)) != slot) {
      salt++;
    }
    return salt;
  }

  private static byte[] createKey(long salt, int keyIndex) {
    long bits = (salt + keyIndex) * ODD_MULTIPLIER;
    byte[] key = new byte[KEY_BYTES];
    for (int index = 0; index < KEY_BYTES; index++) {
      key[index] = (byte) HexFormat.of().toLowHexDigit((int) (bits >>> (4 * index)));
    }
    return key;
  }

  /** Returns the indexes of the keys' shards. */
  BitSet findShards(byte[]... keys) {
    BitSet shards = new BitSet();
    for (byte[] key : keys) {
      shards.set(shardBySlot[Slots.computeSlot(key)]);
    }
    return shards;
  }

  int allocateWriteId() {
    return nextWriteId.getAndAccumulate(writer.processCount(), Math::addExact);
  }

  byte[] createValue(int keyIndex, int writeId) {
    return createValue(keyIndex, writeId, writer.runId());
  }

  /** Returns the value of a write that precedes the history. */
  byte[] createCatalogValue(int keyIndex) {
    return createValue(keyIndex, 0, CATALOG_RUN_ID);
  }

  /** Returns the {@link ReadRecord#writeId} of a value that was read from a key. */
  int identifyValue(int keyIndex, byte @Nullable [] value) {
    if (value == null) {
      return ReadRecord.MISSING_VALUE;
    }
    long header = valueGenerator.readHeader(value);
    int writeId = (int) (header >> 32);
    int runId = (int) header;
    if (writeId < 0 || !Arrays.equals(value, createValue(keyIndex, writeId, runId))) {
      return ReadRecord.CORRUPT_VALUE;
    }
    return runId == writer.runId() ? writeId : ReadRecord.EARLIER_VALUE;
  }

  private byte[] createValue(int keyIndex, int writeId, int runId) {
    SplittableRandom random =
        new SplittableRandom((salt + runId * ODD_MULTIPLIER) ^ ((long) keyIndex << 32 | writeId));
    int length = random.nextInt(catalog.minValueBytes(), catalog.maxValueBytes() + 1);
    long header = ((long) writeId << 32) | Integer.toUnsignedLong(runId);
    return valueGenerator.createValue(header, length, random);
  }
}
