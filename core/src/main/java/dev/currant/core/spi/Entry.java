package dev.currant.core.spi;

import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.Slots;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write or delete. Immutable: no holder modifies the arrays. */
public final class Entry implements Payload {
  private static final int OVERHEAD_BYTES = 64;

  private final byte[] key;
  private final byte @Nullable [] value;
  private final long version;
  private final int slot;

  /** A null {@code value} makes a tombstone. */
  public Entry(byte[] key, byte @Nullable [] value, long version) {
    this(key, value, version, Slots.computeSlot(key));
  }

  Entry(byte[] key, byte @Nullable [] value, long version, int slot) {
    this.key = key;
    this.value = value;
    this.version = version;
    this.slot = slot;
  }

  public byte[] getKey() {
    return key;
  }

  public byte @Nullable [] getValue() {
    return value;
  }

  @Override
  public long getHighestVersion() {
    return version;
  }

  @Override
  public int getEntryCount() {
    return 1;
  }

  @Override
  public int getEntrySlot(int index) {
    return slot;
  }

  @Override
  public long hashEntryKey(int index) {
    return LeaseGrant.hashKey(key);
  }

  @Override
  public List<Entry> getEntries() {
    return List.of(this);
  }

  @Override
  public long getVersion() {
    return version;
  }

  public int getSlot() {
    return slot;
  }

  @Override
  public int getSizeBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }
}
