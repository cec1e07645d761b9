package dev.currant.storage.log;

import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.Metadata;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;

/** Takes checkpoints, which bound the work of recovery, and deletes old segments. Thread-safe. */
final class LogRetention {
  private static final long MAX_BYTES_BETWEEN_CHECKPOINTS = 128L << 20;

  /** Each checkpoint adds two small files to level 0, which limits a load. */
  private static final long MAX_LOADED_BYTES_BETWEEN_CHECKPOINTS = 512L << 20;

  /** Up to this size and segment count, the log is kept at any age, until a purge passes it. */
  static final long BASE_RETENTION_BYTES = 1L << 30;

  private static final int BASE_SEGMENT_COUNT = 256;

  /** While a peer imports a snapshot, the log may grow to this multiple of its base size. */
  private static final int PINNED_RETENTION_FACTOR = 16;

  private static final long PIN_TIMEOUT_NANOS = 30_000_000_000L;

  private final LogIndex index;
  private final SpareSegments spares;
  private final CachedRowStore rowStore;
  private final WriteAheadLog.Settings settings;
  private final long baseBytes;
  private final FileStore fileStore;
  private volatile long checkpointClock;
  private long pinnedClock = Long.MAX_VALUE;
  private long pinRenewalNanos;

  LogRetention(
      LogIndex index,
      SpareSegments spares,
      CachedRowStore rowStore,
      WriteAheadLog.Settings settings)
      throws IOException {
    this.index = index;
    this.spares = spares;
    this.rowStore = rowStore;
    this.settings = settings;
    this.baseBytes = Math.min(BASE_RETENTION_BYTES, settings.retentionBytes());
    this.fileStore = Files.getFileStore(settings.directory());
    this.checkpointClock = rowStore.getDatabase().readNumber(Metadata.CHECKPOINT_CLOCK);
  }

  /** Keeps the batches after {@code clock} until the pin is no longer renewed. */
  synchronized void pinLog(long clock) {
    pinnedClock = Math.min(getPinnedClock(), clock);
    pinRenewalNanos = System.nanoTime();
  }

  /** One thread calls this. */
  void trimLog(long purgeBound) throws IOException {
    LogIndex.View view = index.getView();
    long maxBytes =
        rowStore.isLoading() ? MAX_LOADED_BYTES_BETWEEN_CHECKPOINTS : MAX_BYTES_BETWEEN_CHECKPOINTS;
    if (view.getBytesAfter(checkpointClock) > Math.min(maxBytes, baseBytes / 2)
        || view.getSegmentsAfter(checkpointClock).size() > BASE_SEGMENT_COUNT / 2) {
      writeCheckpoint();
    }
    long sizeBytes = view.getBytesAfter(0);
    long expiredClock = view.durableBatch().clock() - settings.retentionNanos();
    for (int count = view.segments().size(); ; count--) {
      long removableClock = purgeBound;
      if (sizeBytes > settings.retentionBytes() || isDiskShort(sizeBytes)) {
        removableClock = Long.MAX_VALUE;
      } else if (sizeBytes > baseBytes || count > BASE_SEGMENT_COUNT) {
        removableClock = Math.max(purgeBound, expiredClock);
      }
      if (sizeBytes <= Math.max(settings.retentionBytes(), PINNED_RETENTION_FACTOR * baseBytes)) {
        removableClock = Math.min(removableClock, getPinnedClock());
      }
      LogIndex.SizedSegment removed =
          index.removeOldestSegment(Math.min(checkpointClock, removableClock));
      if (removed == null) {
        return;
      }
      spares.retireFile(removed.segment().path());
      sizeBytes -= removed.sizeBytes();
    }
  }

  /** Leaves as much free space as the log has, and room to compact all rows. */
  private boolean isDiskShort(long logBytes) throws IOException {
    return logBytes > baseBytes
        && fileStore.getUsableSpace() < logBytes + rowStore.getDatabase().getSizeBytes();
  }

  void writeCheckpoint() throws IOException {
    LogBatchHeader batch = index.getView().installedBatch();
    if (batch.clock() > checkpointClock) {
      rowStore.writeInstalledRows();
      rowStore.getDatabase().raiseNumber(Metadata.CHECKPOINT_CLOCK, batch.clock());
      rowStore
          .getDatabase()
          .raiseNumber(Metadata.CHECKPOINT_VISIBLE_THROUGH, batch.visibleThrough());
      rowStore.getDatabase().flushMemtables();
      checkpointClock = batch.clock();
    }
  }

  private synchronized long getPinnedClock() {
    return System.nanoTime() - pinRenewalNanos < PIN_TIMEOUT_NANOS ? pinnedClock : Long.MAX_VALUE;
  }
}
