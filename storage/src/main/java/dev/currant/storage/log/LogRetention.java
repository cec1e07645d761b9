package dev.currant.storage.log;

import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.Metadata;
import java.io.IOException;

/** Takes checkpoints, which bound the work of recovery, and deletes old segments. Thread-safe. */
final class LogRetention {
  private static final long MAX_BYTES_BETWEEN_CHECKPOINTS = 128L << 20;

  /** Each checkpoint adds two small files to level 0, which limits a load. */
  private static final long MAX_LOADED_BYTES_BETWEEN_CHECKPOINTS = 512L << 20;

  private static final int MAX_SEGMENT_COUNT = 256;

  /** While a peer imports a snapshot, the log may grow to this multiple of its usual size. */
  private static final int PINNED_RETENTION_FACTOR = 16;

  private static final long PIN_TIMEOUT_NANOS = 30_000_000_000L;

  private final LogIndex index;
  private final SpareSegments spares;
  private final CachedRowStore rowStore;
  private final long retentionBytes;
  private volatile long checkpointClock;
  private long pinnedClock = Long.MAX_VALUE;
  private long pinRenewalNanos;

  LogRetention(LogIndex index, SpareSegments spares, CachedRowStore rowStore, long retentionBytes)
      throws IOException {
    this.index = index;
    this.spares = spares;
    this.rowStore = rowStore;
    this.retentionBytes = retentionBytes;
    this.checkpointClock = rowStore.getDatabase().readNumber(Metadata.CHECKPOINT_CLOCK);
  }

  /** Keeps the batches after {@code clock} until the pin is no longer renewed. */
  synchronized void pinLog(long clock) {
    pinnedClock = Math.min(getPinnedClock(), clock);
    pinRenewalNanos = System.nanoTime();
  }

  /** One thread calls this. */
  void trimLog() throws IOException {
    LogIndex.View view = index.getView();
    long maxBytes =
        rowStore.isLoading() ? MAX_LOADED_BYTES_BETWEEN_CHECKPOINTS : MAX_BYTES_BETWEEN_CHECKPOINTS;
    if (view.getBytesAfter(checkpointClock) > Math.min(maxBytes, retentionBytes / 2)
        || view.getSegmentsAfter(checkpointClock).size() > MAX_SEGMENT_COUNT / 2) {
      writeCheckpoint();
    }
    long sizeBytes = view.getBytesAfter(0);
    for (int count = view.segments().size();
        sizeBytes > retentionBytes || count > MAX_SEGMENT_COUNT;
        count--) {
      long pinClock =
          sizeBytes / PINNED_RETENTION_FACTOR > retentionBytes ? Long.MAX_VALUE : getPinnedClock();
      LogIndex.SizedSegment removed =
          index.removeOldestSegment(Math.min(checkpointClock, pinClock));
      if (removed == null) {
        return;
      }
      spares.retireFile(removed.segment().path());
      sizeBytes -= removed.sizeBytes();
    }
  }

  void writeCheckpoint() throws IOException {
    BatchHeader batch = index.getView().installedBatch();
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
