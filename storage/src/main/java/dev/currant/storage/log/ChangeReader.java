package dev.currant.storage.log;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.PurgeState;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.ChangePosition;
import dev.currant.protocol.JobKeys;
import dev.currant.storage.io.EntryCodec;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.ImportProgress;
import dev.currant.storage.rows.RowScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changed keys in the log, and returns their current rows. Thread-safe. See
 * journal/changes-feed.md.
 */
public final class ChangeReader {
  private static final int MAX_PAGE_LOG_BYTES = 32 << 20;

  /** Rows and tombstones with distinct keys, and where to continue. */
  public record Page(List<Entry> rows, ChangePosition position) {}

  private final ChangeSource source;
  private final long logId;

  public ChangeReader(WriteAheadLog log, CachedRowStore rowStore, ImportProgress importProgress) {
    this(new StoredChangeSource(log, rowStore, importProgress), new SecureRandom().nextLong());
  }

  /** {@code logId} must differ among all incarnations of all replicas. */
  public ChangeReader(ChangeSource source, long logId) {
    this.source = source;
    this.logId = logId;
  }

  /**
   * Returns at most {@code rowLimit} rows of the cursor's current range. Waits for the disk.
   *
   * @param flushedClock the clock of a durable batch whose entries are installed
   * @return null if the log does not reach back to the range's position
   */
  public @Nullable Page readPage(ChangeCursor cursor, long flushedClock, int rowLimit)
      throws IOException {
    // In this order: an import raises its clock before any batch's visibleThrough relies on it.
    ChangeSource.Replay replay = source.openReplay();
    long floorClock = Math.max(replay.getDeletedThrough(), source.getImportedThrough());
    ChangeCursor.Range range = cursor.getCurrentRange();
    ChangePosition start = range.position();
    if (start.equals(ChangePosition.NOW)) {
      long sinceClock = Math.min(replay.getVisibleThrough(), flushedClock);
      return new Page(
          List.of(), new ChangePosition(sinceClock, logId, flushedClock, 0, Integer.MAX_VALUE, 0));
    }
    PurgeState state = source.getPurgeState();
    if (start.sinceClock() < Math.max(floorClock, state.bound())
        || start.sinceClock() < state.generation().getLossClock()) {
      return null;
    }
    start = cursor.findPosition(logId);
    long endClock =
        start.isPassComplete() ? flushedClock : Math.min(flushedClock, start.endClock());
    PageBuilder builder = new PageBuilder(range, start, endClock, rowLimit);
    replay.visitBatchesFrom(start.batchClock(), start.batchOffset(), builder::addRecord);
    return new Page(List.copyOf(builder.rowsByKey.values()), builder.position);
  }

  /** Returns whether a snapshot or damage, and not the retention, keeps the log from a position. */
  public boolean wasRebuiltAfter(ChangePosition position) {
    ChangeSource.Replay replay = source.openReplay();
    long sinceClock = position.sinceClock();
    return !mayLackDeletesAfter(position)
        && (sinceClock < replay.getDeletedThrough()
            ? !replay.isTrimmed()
            : sinceClock < source.getImportedThrough());
  }

  /**
   * A purged delete can have been committed long after its version, but not after the reader clock.
   */
  public boolean mayLackDeletesAfter(ChangePosition position) {
    PurgeState state = source.getPurgeState();
    return position.sinceClock() < Math.max(state.bound(), state.readerClock())
        || position.sinceClock() < state.generation().getLossClock();
  }

  /** Returns a clock by which the rows include every committed entry. */
  public long getInstalledThrough() {
    return Math.max(source.getInstalledThrough(), source.getImportedThrough());
  }

  /** Returns false if {@link #hasOverdueRow} would. Never waits for the disk. */
  public boolean mayHaveOverdueRow(long unixMillis) {
    return source.getEarliestDeadlineMillis() <= unixMillis;
  }

  /**
   * Returns whether a key of {@code range} has expired by {@code unixMillis}, but has no tombstone
   * yet. Waits for the disk.
   */
  public boolean hasOverdueRow(ChangeCursor.Range range, long unixMillis) throws IOException {
    return source.hasDeadlineThrough(
        unixMillis, slot -> range.firstSlot() <= slot && slot < range.endSlot());
  }

  /** Returns the current row or tombstone of a key, as a page has it. Waits for the disk. */
  public Entry peekRow(byte[] key) throws IOException {
    return source.peekRow(key);
  }

  private final class PageBuilder {
    private final ChangeCursor.Range range;
    private final long endClock;
    private final Map<ByteBuffer, Entry> rowsByKey = new LinkedHashMap<>();
    private ChangePosition position;
    private int remainingRowCount;
    private long rowBytes;
    private long logBytes;

    PageBuilder(ChangeCursor.Range range, ChangePosition start, long endClock, int rowLimit) {
      this.range = range;
      this.position = start;
      this.endClock = endClock;
      this.remainingRowCount = rowLimit;
    }

    /** Returns whether the page needs another record. */
    boolean addRecord(LogBatchHeader batch, ByteBuffer entries, int sizeBytes, long offset)
        throws IOException {
      boolean isResumed = batch.clock() == position.batchClock();
      int skippedCount = isResumed ? position.entryCount() : 0;
      int entryCount = 0;
      while (entries.hasRemaining() && !isFull()) {
        if (entryCount++ < skippedCount) {
          entries.position(entries.position() + EntryCodec.peekSize(entries));
        } else {
          addEntry(EntryCodec.readEntry(entries));
        }
      }
      logBytes += isResumed ? 0 : sizeBytes;
      boolean isWhole = !entries.hasRemaining();
      long coveredClock = isWhole ? Math.min(batch.visibleThrough(), batch.clock()) : 0;
      position =
          new ChangePosition(
              Math.max(position.sinceClock(), coveredClock),
              logId,
              batch.clock(),
              Math.toIntExact(offset),
              entryCount,
              isWhole && batch.clock() >= endClock ? 0 : endClock);
      return !position.isPassComplete() && !isFull();
    }

    private boolean isFull() {
      return remainingRowCount == 0
          || rowBytes >= RowScanner.MAX_PAGE_BYTES
          || logBytes >= MAX_PAGE_LOG_BYTES;
    }

    /**
     * The log is not in order of version, so a logged value could undo a newer one at the reader.
     */
    private void addEntry(Entry logged) throws IOException {
      if (logged.isControl()
          || JobKeys.isJobKey(logged.getKey())
          || logged.getSlot() < range.firstSlot()
          || logged.getSlot() >= range.endSlot()) {
        return;
      }
      ByteBuffer key = ByteBuffer.wrap(logged.getKey());
      if (rowsByKey.containsKey(key)) {
        return;
      }
      remainingRowCount--;
      Entry current = source.peekRow(logged.getKey());
      rowsByKey.put(key, current);
      rowBytes += current.getSizeBytes();
    }
  }
}
