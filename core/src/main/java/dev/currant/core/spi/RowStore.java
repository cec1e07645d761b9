package dev.currant.core.spi;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The visible rows of one replica: for each key, the highest committed version. A read that starts
 * after {@link #installRow} or a snapshot import returned sees that version or a higher one, and
 * the versions that reads return for a key never decrease, except that a purged key has version 0.
 */
public interface RowStore {
  /** Computes {@link Row#writeHistory} when a cached row gets a higher version. */
  interface HistoryUpdater {
    /** The {@code previous} values are 0 if the row was not cached. */
    long updateHistory(long previousVersion, long previousHistory, long version);
  }

  /**
   * Makes a committed entry visible unless the key has the same or a higher version, and keeps the
   * row's read mark. Called on the replica thread; never waits for the disk.
   */
  void installRow(Entry entry, HistoryUpdater historyUpdater);

  /** As {@link #installRow} for each entry. */
  default void installRows(Payload payload, HistoryUpdater historyUpdater) {
    payload.getEntries().forEach(entry -> installRow(entry, historyUpdater));
  }

  /** Announces that {@code payloads} are about to be installed. Called on the replica thread. */
  default void prefetchRows(List<Payload> payloads) {}

  /** Returns true while too many installed rows wait for the disk to accept more. */
  boolean isBacklogged();

  /** Returns true while bulk writes should wait, so that the store never becomes backlogged. */
  default boolean needsBulkPause() {
    return isBacklogged();
  }

  /**
   * Copies a cached row, including the cached absence of a key, into {@code row}. Thread-safe,
   * without locks or allocation.
   *
   * @return false on a cache miss; the caller then uses {@link #loadRow}
   */
  boolean readCachedRow(byte[] keyBuffer, int keyOffset, int keyLength, Row row);

  /**
   * Reads a row from the cache or the disk without blocking the caller. Thread-safe. {@code
   * callback} runs once on any thread, with a row that it may keep, or with null if the load queue
   * is full or the disk failed.
   */
  void loadRow(byte[] key, Consumer<@Nullable Row> callback);

  /** As {@link #loadRow(byte[], Consumer)}; the store may fill and pass {@code target}. */
  default void loadRow(byte[] key, Row target, Consumer<@Nullable Row> callback) {
    loadRow(key, callback);
  }

  /**
   * As the other overloads, but the store may also refuse a load that could not end within {@code
   * timeoutNanos}. Loads with a positive {@link Row#clientId} are refused first in an overload.
   */
  default void loadRow(
      byte[] key, Row target, long timeoutNanos, Consumer<@Nullable Row> callback) {
    loadRow(key, target, callback);
  }

  /** Returns whether loads wait in a queue for the disk. Thread-safe. */
  default boolean hasLoadBacklog() {
    return false;
  }

  /** Returns how long a new load with this {@link Row#clientId} would be queued. Thread-safe. */
  default long estimateLoadWaitNanos(long clientId) {
    return 0;
  }

  /**
   * Returns whether the cache is being filled, and the disk has fallen behind the loads during this
   * fill. Thread-safe.
   */
  default boolean isOverloadedDuringFill() {
    return false;
  }

  /**
   * Returns the highest installed row of {@code key} that {@link #loadWrittenRow} may not find yet,
   * or null. Called on the replica thread; never waits for the disk.
   */
  default @Nullable Entry findUnwrittenRow(byte[] key) {
    return null;
  }

  /**
   * As {@link #loadRow}, but may ignore the rows of {@link #findUnwrittenRow}. A store that writes
   * rows with a delay thereby returns the row that a recent installation replaced.
   */
  default void loadWrittenRow(byte[] key, long clientId, Consumer<@Nullable Entry> callback) {
    loadRow(key, row -> callback.accept(row == null ? null : row.toEntry(key)));
  }

  /**
   * Stores {@link Row#readMark} in the cached row that {@code row} was copied from. Thread-safe.
   * The mark may be lost if the row changed meanwhile, but no other data may be damaged.
   */
  void writeReadMark(Row row, int readMark);

  /**
   * Returns the lowest version of a delete above the last purge, or {@link Long#MAX_VALUE}. It may
   * be outdated, and only decides when a purge starts. Never waits for the disk.
   */
  long getOldestTombstoneVersion();

  /**
   * Returns a time before which {@link #loadDeadlines} has nothing to do. Never waits for the disk.
   */
  default long getDeadlineIndexStartMillis() {
    return Long.MAX_VALUE;
  }

  /**
   * Lists some of the rows with a deadline up to {@code throughMillis}, and removes the outdated
   * index entries among them. A row may be missing for some seconds after its installation or
   * import. {@code callback} runs as for {@link #loadRow}.
   *
   * @param cursor a page's {@link DeadlinePage#nextCursor}, or empty for the earliest deadline
   */
  default void loadDeadlines(
      byte[] cursor, long throughMillis, Consumer<@Nullable DeadlinePage> callback) {
    callback.accept(null);
  }

  /**
   * Starts to remove the tombstones up to the bound of {@code state}, which a durable batch has
   * carried. No older version of their keys may return, from the log's recovery either.
   */
  void purgeTombstones(PurgeState state);

  /**
   * Makes the next start find an empty log and store, with {@code state}. The replica stops next.
   * After a crash the disk may instead be unchanged.
   */
  void discardDisk(PurgeState state);
}
