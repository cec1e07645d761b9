package dev.currant.storage.rows;

import dev.currant.core.spi.DeadlinePage;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.protocol.Slots;
import dev.currant.storage.cache.RowCache;
import java.io.IOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves cache misses on a bounded pool of threads. Thread-safe. */
final class RowLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RowLoader.class);

  /** The threads wait for the disk, so their number is its queue depth, whatever the core count. */
  private static final int THREAD_COUNT = 16;

  private static final int MAX_QUEUED_LOADS = 32_768;

  private interface Load<T> {
    T readRow() throws IOException;
  }

  private final RowCache cache;
  private final UnwrittenRows unwrittenRows;
  private final RowDatabase database;
  private final ThreadPoolExecutor executor;
  private final FairQueue<Runnable> loads = new FairQueue<>();
  private final LongAdder diskReadCount = new LongAdder();

  RowLoader(RowCache cache, UnwrittenRows unwrittenRows, RowDatabase database) {
    this.cache = cache;
    this.unwrittenRows = unwrittenRows;
    this.database = database;

    executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("currant-loader-", 0).factory(),
            (load, _) -> load.run());
    // A cold cache needs them all at once, and an I/O thread would otherwise create them.
    executor.prestartAllCoreThreads();
  }

  void loadRow(byte[] key, Row target, Consumer<@Nullable Row> callback) {
    submitLoad(target.clientId, () -> readRow(key, target), callback);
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
    if (executor.getQueue().size() >= MAX_QUEUED_LOADS) {
      callback.accept(null);
      return;
    }
    loads.addItem(clientId, () -> callback.accept(tryLoad(load)));
    executor.execute(() -> loads.removeNextItem().run());
  }

  long getDiskReadCount() {
    return diskReadCount.sum();
  }

  /** Queued and later loads fail. */
  @Override
  public void close() {
    executor.shutdown();
  }

  private <T> @Nullable T tryLoad(Load<T> load) {
    try {
      return executor.isShutdown() ? null : load.readRow();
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
