package dev.currant.storage.rows;

import dev.currant.protocol.Slots;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * For each slot, the clock by which every committed entry was imported from a snapshot. It makes an
 * import resumable, and its minimum is a lower bound of the log's replay floor. Thread-safe.
 */
public final class ImportProgress {
  private final RowDatabase database;
  private final long[] importedThrough = new long[Slots.SLOT_COUNT];
  private volatile long minimumClock;

  public ImportProgress(RowDatabase database) throws IOException {
    this.database = database;
    byte[] stored = database.readBytes(Metadata.IMPORTED_THROUGH);
    if (stored != null) {
      ByteBuffer.wrap(stored).asLongBuffer().get(importedThrough);
    }
    minimumClock = Arrays.stream(importedThrough).min().orElseThrow();
  }

  /** Returns the clock through which all slots are durably imported, or 0. */
  public long getMinimumClock() {
    return minimumClock;
  }

  public synchronized BitSet findSlotsBefore(long clock) {
    BitSet slots = new BitSet(Slots.SLOT_COUNT);
    for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
      slots.set(slot, importedThrough[slot] < clock);
    }
    return slots;
  }

  /** Raises each slot's clock to its element of {@code clocks}, durably. */
  public synchronized void raiseClocks(long[] clocks) throws IOException {
    Arrays.setAll(importedThrough, slot -> Math.max(importedThrough[slot], clocks[slot]));
    ByteBuffer stored = ByteBuffer.allocate(Slots.SLOT_COUNT * Long.BYTES);
    stored.asLongBuffer().put(importedThrough);
    database.writeBytes(Metadata.IMPORTED_THROUGH, stored.array());
    database.flushMemtables();
    minimumClock = Arrays.stream(importedThrough).min().orElseThrow();
  }
}
