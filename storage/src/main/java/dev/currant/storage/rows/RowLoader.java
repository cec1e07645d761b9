package dev.currant.storage.rows;

import dev.currant.core.spi.DeadlinePage;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.protocol.Slots;
import dev.currant.storage.cache.RowCache;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves cache misses on the threads of a {@link LoadQueue}. Thread-safe. */
final class RowLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RowLoader.class);

  private interface Load<T> {
    @Nullable T readRow() throws IOException;
  }

  final LoadQueue queue = new LoadQueue(System::nanoTime);

  private final RowCache cache;
  private final UnwrittenRows unwrittenRows;
  private final RowDatabase database;
  private final LongAdder diskReadCount = new LongAdder();

  RowLoader(RowCache cache, UnwrittenRows unwrittenRows, RowDatabase database) {
    this.cache = cache;
    this.unwrittenRows = unwrittenRows;
    this.database = database;
  }

  /** A load that the queue refuses still succeeds if another one has cached its row meanwhile. */
  void loadRow(byte[] key, Row target, long maxWaitNanos, Consumer<@Nullable Row> callback) {
    queue.submitLoad(
        target.clientId,
        maxWaitNanos,
        () -> callback.accept(tryLoad(() -> readRow(key, target))),
        () ->
            callback.accept(
                tryLoad(() -> cache.readRow(key, 0, key.length, target) ? target : null)));
  }

  /** Reads the database alone, and leaves the cache unchanged. */
  void loadWrittenRow(byte[] key, long clientId, Consumer<@Nullable Entry> callback) {
    submitLoad(
        clientId,
        () -> {
          diskReadCount.increment();
          return database.readRow(Slots.computeSlot(key), key);
        },
        callback);
  }

  void loadDeadlines(byte[] cursor, long throughMillis, Consumer<@Nullable DeadlinePage> callback) {
    submitLoad(
        /* clientId= */ 0,
        () -> database.getDeadlineIndex().readPage(cursor, throughMillis),
        callback);
  }

  private <T> void submitLoad(long clientId, Load<T> load, Consumer<@Nullable T> callback) {
    queue.submitLoad(
        clientId,
        Long.MAX_VALUE,
        () -> callback.accept(tryLoad(load)),
        () -> callback.accept(null));
  }

  long getDiskReadCount() {
    return diskReadCount.sum();
  }

  /** Queued and later loads fail. */
  @Override
  public void close() {
    queue.close();
  }

  private <T> @Nullable T tryLoad(Load<T> load) {
    try {
      return queue.isClosed() ? null : load.readRow();
    } catch (IOException error) {
      LOG.debug("A row load failed; the database has reported the cause", error);
      return null;
    }
  }

  private Row readRow(byte[] key, Row row) throws IOException {
    if (cache.readRowLocked(key, row)) {
      return row;
    }
    long sequence = cache.getChangeSequence();
    Entry entry = readStoredRow(key);
    diskReadCount.increment();
    cache.fillRow(entry, sequence);
    // A cached row takes precedence, so that no later read returns a lower version.
    if (!cache.readRowLocked(key, row)) {
      row.copyFrom(entry);
    }
    return row;
  }

  /** Returns the visible row without adding it to the cache. Waits for the disk. */
  Entry peekRow(byte[] key) throws IOException {
    Row row = new Row();
    return cache.readRowLocked(key, row) ? row.toEntry(key) : readStoredRow(key);
  }

  private Entry readStoredRow(byte[] key) throws IOException {
    // In this order, a row that moves to the database between the two reads is seen.
    Entry unwritten = unwrittenRows.findRow(key);
    Entry stored = database.readRow(Slots.computeSlot(key), key);
    return unwritten != null && unwritten.getVersion() > stored.getVersion() ? unwritten : stored;
  }
}
