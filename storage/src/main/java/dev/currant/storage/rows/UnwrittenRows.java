package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.KeyHash;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Installed rows that are not yet in the database. A row leaves only after the database has it.
 * Thread-safe.
 */
final class UnwrittenRows {
  /** One buffer fills while each writer has one. */
  private static final long BULK_PAUSE_BYTES = 96L << 20;

  private static final long BACKLOG_BYTES = 144L << 20;
  private static final int WRITER_COUNT = 2;

  /** A hot key reaches the database at most once per interval. */
  private static final long WRITE_INTERVAL_NANOS = 100_000_000;

  /** A buffer that grows faster than this is left to fill, and so becomes one sorted file. */
  private static final double LOADING_BYTES_PER_NANO = 20e6 / 1e9;

  /** One buffer, and the lock under which it is written. */
  private static final class Generation {
    final RowBuffer rows = new RowBuffer();
    final ReentrantLock writeLock = new ReentrantLock();
    final long startNanos = System.nanoTime();
  }

  private final RowWriter writer;
  private final long hashSeed = new SecureRandom().nextLong();
  private final List<Generation> generations = new CopyOnWriteArrayList<>();
  private final AtomicLong sizeBytes = new AtomicLong();

  /** The last of {@link #generations}, unless that one is sealed. Guarded by this. */
  private @Nullable Generation filling;

  UnwrittenRows(RowDatabase database) throws IOException {
    this.writer = new RowWriter(database);
  }

  synchronized void addRow(Entry entry) {
    if (filling == null) {
      filling = new Generation();
      generations.add(filling);
    }
    int addedBytes = filling.rows.addRow(entry, hashKey(entry.getKey()));
    if (addedBytes > 0) {
      sizeBytes.addAndGet(addedBytes);
    }
    if (filling.rows.isFull()) {
      filling = null;
    }
  }

  @Nullable Entry findRow(byte[] key) {
    int keyHash = hashKey(key);
    Entry highest = null;
    for (Generation generation : generations) {
      Entry row = generation.rows.findRow(key, keyHash);
      if (row != null && (highest == null || row.getVersion() > highest.getVersion())) {
        highest = row;
      }
    }
    return highest;
  }

  long getSizeBytes() {
    return sizeBytes.get();
  }

  boolean isBacklogged() {
    return sizeBytes.get() > BACKLOG_BYTES;
  }

  boolean isLoading() {
    return writer.isLoading();
  }

  boolean needsBulkPause() {
    return sizeBytes.get() > BULK_PAUSE_BYTES || writer.isCompactionBehind();
  }

  void startWriters(StorageThreads threads) {
    for (int count = 0; count < WRITER_COUNT; count++) {
      threads.startThread("row-writer", () -> runWriteLoop(threads));
    }
  }

  /** Returns once the database has every row added before the call, or a higher version. */
  void writeRows() throws IOException {
    for (Generation generation : listSealedGenerations(true)) {
      generation.writeLock.lock();
      writeAndUnlock(generation);
    }
  }

  private void runWriteLoop(StorageThreads threads) throws IOException {
    boolean wroteRows;
    do {
      wroteRows = false;
      for (Generation generation : listSealedGenerations(false)) {
        if (generation.writeLock.tryLock()) {
          writeAndUnlock(generation);
          wroteRows = true;
        }
      }
      writer.adjustCompaction();
    } while (threads.sleepUnlessStopping(wroteRows ? 0 : WRITE_INTERVAL_NANOS));
  }

  /** First seals the buffer that is filling, if that is due or {@code forced}. */
  private synchronized List<Generation> listSealedGenerations(boolean forced) {
    if (filling != null) {
      long ageNanos = System.nanoTime() - filling.startNanos;
      boolean loading = filling.rows.getSizeBytes() > LOADING_BYTES_PER_NANO * ageNanos;
      if (forced || (ageNanos >= WRITE_INTERVAL_NANOS && !loading)) {
        filling = null;
      }
    }
    List<Generation> sealed = new ArrayList<>(generations);
    sealed.remove(filling);
    return sealed;
  }

  private void writeAndUnlock(Generation generation) throws IOException {
    try {
      if (generations.contains(generation)) {
        writer.writeRows(generation.rows);
        generations.remove(generation);
        sizeBytes.addAndGet(-generation.rows.getSizeBytes());
      }
    } finally {
      generation.writeLock.unlock();
    }
  }

  private int hashKey(byte[] key) {
    return (int) KeyHash.hashBytes(hashSeed, key, 0, key.length);
  }
}
