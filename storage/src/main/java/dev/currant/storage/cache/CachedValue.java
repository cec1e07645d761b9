package dev.currant.storage.cache;

import dev.currant.storage.compression.SymbolEncoder;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of the value that a partition writes next. Reusable; guarded by the partition's
 * lock.
 *
 * <p>A value's <i>descriptor</i> has 21 bits. It is 0 for no value, and the length plus 1 for an
 * uncompressed value. For a compressed value it has two set bits, which no such length has, the
 * table's id in 6 bits, and the decoded length minus 1 in 13 bits.
 */
final class CachedValue {
  private static final int LENGTH_BITS = 13;
  private static final int COMPRESSED = 3 << (SymbolTables.ID_BITS + LENGTH_BITS);
  private static final byte[] NO_BYTES = new byte[0];

  private final SymbolTables tables;
  private final ValueSampler sampler;
  private final SymbolEncoder encoder = new SymbolEncoder();
  private byte[] bytes = NO_BYTES;
  private int sizeBytes;
  private int descriptor;

  CachedValue(SymbolTables tables, ValueSampler sampler) {
    this.tables = tables;
    this.sampler = sampler;
  }

  static boolean isCompressed(int descriptor) {
    return descriptor >= COMPRESSED;
  }

  /** Returns the decoded length, or -1 for no value. */
  static int getValueLength(int descriptor) {
    return isCompressed(descriptor) ? (descriptor & ((1 << LENGTH_BITS) - 1)) + 1 : descriptor - 1;
  }

  static int getTableId(int descriptor) {
    return isCompressed(descriptor)
        ? (descriptor - COMPRESSED) >>> LENGTH_BITS
        : SymbolTables.NO_TABLE;
  }

  /** Compresses {@code value} with the current table, if there is one and it saves enough. */
  void encodeValue(byte @Nullable [] value) {
    bytes = value == null ? NO_BYTES : value;
    sizeBytes = bytes.length;
    descriptor = value == null ? 0 : value.length + 1;
    if (value == null || !SymbolEncoder.acceptsLength(value.length)) {
      return;
    }
    sampler.offerValue(value);
    int tableId = tables.getCurrentId();
    if (tableId != SymbolTables.NO_TABLE) {
      sizeBytes = encoder.encodeValue(tables.getTable(tableId), value);
      if (sizeBytes < value.length) {
        bytes = encoder.getCodes();
        descriptor = COMPRESSED | (tableId << LENGTH_BITS) | (value.length - 1);
      }
    }
  }

  /** The first {@link #getSizeBytes} bytes are valid. */
  byte[] getBytes() {
    return bytes;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getDescriptor() {
    return descriptor;
  }
}
