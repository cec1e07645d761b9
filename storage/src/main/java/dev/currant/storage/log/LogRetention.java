package dev.currant.storage.log;

import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.Metadata;
import dev.currant.storage.rows.RowDatabase;
import java.io.IOException;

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

  private final LogIndex index;
  private final SpareSegments spares;
  private final CachedRowStore rowStore;
  private final WriteAheadLog.Settings settings;
  private final long baseBytes;
  private final LogPins pins = new LogPins();
  private volatile long checkpointClock;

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
    this.checkpointClock = rowStore.getDatabase().readNumber(Metadata.CHECKPOINT_CLOCK);
  }

  LogPins getPins() {
    return pins;
  }

  /** One thread calls this. */
  void trimLog(long purgeBound) throws IOException {
    LogIndex.View view = index.getView();
    long maxBytes =
        rowStore.isLoading() ? MAX_LOADED_BYTES_BETWEEN_CHECKPOINTS : MAX_BYTES_BETWEEN_CHECKPOINTS;
    if (view.getBytesAfter(checkpointClock) > Math.min(maxBytes, baseBytes / 2)
        || view.getSegmentsAfter(checkpointClock).size() > BASE_SEGMENT_COUNT / 2
        || (view.getSegmentsAfter(checkpointClock).size() > 1
            && isDiskShort(2 * view.getBytesAfter(checkpointClock), rowStore.getDatabase()))) {
      writeCheckpoint();
    }
    long sizeBytes = view.getBytesAfter(0);
    long expiredClock = view.durableBatch().clock() - settings.retentionNanos();
    long maxPinnedBytes = Math.max(settings.retentionBytes(), PINNED_RETENTION_FACTOR * baseBytes);
    for (int count = view.segments().size(); ; count--) {
      long removableClock = purgeBound;
      boolean isDiskShort = isDiskShort(sizeBytes, rowStore.getDatabase());
      if (sizeBytes > settings.retentionBytes() || isDiskShort) {
        removableClock = Long.MAX_VALUE;
      } else if (sizeBytes > baseBytes || count > BASE_SEGMENT_COUNT) {
        removableClock = Math.max(purgeBound, expiredClock);
      }
      // A transfer may use the space for compactions. Without its log it would start again.
      if (sizeBytes <= maxPinnedBytes
          && sizeBytes <= rowStore.getDatabase().getDiskSpace().getUsableBytes()) {
        removableClock = Math.min(removableClock, pins.getLowestClock());
        if (!isDiskShort) {
          removableClock = Math.min(removableClock, view.durableBatch().visibleThrough());
        }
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

  /**
   * The log leaves as much free space as it takes, which covers a flush of its rows. Above the base
   * size it also leaves room to compact all rows.
   */
  static boolean isDiskShort(long logBytes, RowDatabase database) throws IOException {
    long compactionBytes = logBytes > BASE_RETENTION_BYTES ? database.getSizeBytes() : 0;
    return database.getDiskSpace().getUsableBytes() < logBytes + compactionBytes;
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
}
