package dev.currant.storage.rows;

import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.Entry;
import dev.currant.storage.cache.RowCache;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Stores the {@link SlotManifest}, and deletes the rows of slots that have moved. Thread-safe. */
final class ManifestStore implements SlotCopies.Store {
  private static final long COMPACTION_RETRY_NANOS = 1_000_000_000;

  private record PositionRange(long start, long end) {}

  private final RowDatabase database;
  private final LogBinding logBinding;
  private final RowCache cache;
  private final UnwrittenRows unwrittenRows;
  private final StorageThreads threads;

  ManifestStore(
      RowDatabase database,
      LogBinding logBinding,
      RowCache cache,
      UnwrittenRows unwrittenRows,
      StorageThreads threads) {
    this.database = database;
    this.logBinding = logBinding;
    this.cache = cache;
    this.unwrittenRows = unwrittenRows;
    this.threads = threads;
  }

  SlotCopies openCopies() throws IOException {
    byte[] stored = database.readBytes(Metadata.SLOT_MANIFEST);
    return new SlotCopies(
        stored == null ? SlotManifest.EMPTY : SlotManifest.decodeFrom(ByteBuffer.wrap(stored)),
        this,
        task -> threads.startThread("slot-manifest", task::run));
  }

  @Override
  public void writeManifest(SlotManifest manifest, BitSet deletedSlots) throws IOException {
    unwrittenRows.writeRows();
    List<PositionRange> ranges = listRangesWithRows(deletedSlots);
    database.writeMixedBatch(
        batch -> {
          for (PositionRange range : ranges) {
            batch.deleteRange(
                RowCodec.encodePosition(range.start), RowCodec.encodePosition(range.end));
          }
          batch.put(Metadata.SLOT_MANIFEST.getStoredKey(), manifest.encodeManifest());
        });
    logBinding.flushUnloggedRows();
    if (!ranges.isEmpty()) {
      cache.beginImport(0);
      cache.endImport(deletedSlots);
      threads.startThread("slot-compaction", () -> compactRanges(ranges));
    }
  }

  @Override
  public void installRow(Entry row) {
    cache.installRow(row, (previousVersion, history, version) -> 0, unwrittenRows::addRow);
  }

  private List<PositionRange> listRangesWithRows(BitSet slots) throws IOException {
    List<PositionRange> ranges = new ArrayList<>();
    for (int firstSlot = slots.nextSetBit(0); firstSlot >= 0; ) {
      int endSlot = slots.nextClearBit(firstSlot);
      PositionRange range =
          new PositionRange(RowCodec.getSlotPosition(firstSlot), RowCodec.getSlotPosition(endSlot));
      if (database.hasRows(range.start, range.end)) {
        ranges.add(range);
      }
      firstSlot = slots.nextSetBit(endSlot);
    }
    return ranges;
  }

  private void compactRanges(List<PositionRange> ranges) throws IOException {
    for (PositionRange range : ranges) {
      // CompactionLimiter aborts a compaction on a nearly full disk.
      while (!database.compactRange(
          RowCodec.encodePosition(range.start), RowCodec.encodePosition(range.end))) {
        if (!threads.sleepUnlessStopping(COMPACTION_RETRY_NANOS)) {
          return;
        }
      }
    }
  }
}
