package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Versions;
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

  /** A hot key reaches the database once per buffer, and denser batches insert faster. */
  private static final long MAX_BUFFER_AGE_NANOS = 2_000_000_000;

  private static final long MAX_MEMTABLE_BUFFER_BYTES = 8 << 20;
  private static final long MIN_FILE_BYTES = 4 << 20;
  private static final long CHECK_INTERVAL_NANOS = 100_000_000;

  /** A buffer that grows faster than this is left to fill, and so becomes one sorted file. */
  private static final double LOADING_BYTES_PER_NANO = 8e6 / 1e9;

  /** One buffer, and the lock under which it is written. */
  private static final class Generation {
    final RowBuffer rows = new RowBuffer();
    final ReentrantLock writeLock = new ReentrantLock();
    final long startNanos = System.nanoTime();
    long minStamp = Long.MAX_VALUE;
    volatile long minDeadlineMillis = Long.MAX_VALUE;
    boolean writtenAsFile;

    void recordDeadline(long deadlineMillis) {
      if (deadlineMillis < minDeadlineMillis) {
        minDeadlineMillis = deadlineMillis;
      }
    }

    boolean isLoading() {
      return rows.getSizeBytes() > LOADING_BYTES_PER_NANO * (System.nanoTime() - startNanos);
    }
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
    filling.minStamp = Math.min(filling.minStamp, Versions.getStamp(entry.getVersion()));
    if (entry.getAttributes().hasDeadline()) {
      filling.recordDeadline(entry.getAttributes().deadlineMillis());
    }
    int addedBytes = filling.rows.addRow(entry, hashKey(entry.getKey()));
    if (addedBytes > 0) {
      sizeBytes.addAndGet(addedBytes);
    }
    if (filling.rows.isFull()) {
      sealGeneration(filling);
    }
  }

  private void sealGeneration(Generation generation) {
    generation.writtenAsFile =
        generation.rows.isFull()
            || (generation.rows.getSizeBytes() >= MIN_FILE_BYTES && generation.isLoading());
    filling = null;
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

  /** Returns a time before which no row has a deadline. */
  long getEarliestDeadlineMillis() {
    return generations.stream()
        .mapToLong(generation -> generation.minDeadlineMillis)
        .min()
        .orElse(Long.MAX_VALUE);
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
    writeRowsThrough(Long.MAX_VALUE);
  }

  /** As {@link #writeRows}, for at least the rows stamped up to {@code clock}. */
  void writeRowsThrough(long clock) throws IOException {
    for (Generation generation : listSealedGenerations(clock)) {
      generation.writeLock.lock();
      writeAndUnlock(generation);
    }
  }

  private void runWriteLoop(StorageThreads threads) throws IOException {
    boolean wroteRows;
    do {
      wroteRows = false;
      for (Generation generation : listSealedGenerations(Long.MIN_VALUE)) {
        if (generation.writeLock.tryLock()) {
          writeAndUnlock(generation);
          wroteRows = true;
        }
      }
      writer.adjustCompaction();
    } while (threads.sleepUnlessStopping(wroteRows ? 0 : CHECK_INTERVAL_NANOS));
  }

  /** First seals the buffer that is filling, if that is due or has a stamp up to {@code clock}. */
  private synchronized List<Generation> listSealedGenerations(long clock) {
    if (filling != null) {
      boolean due =
          System.nanoTime() - filling.startNanos >= MAX_BUFFER_AGE_NANOS
              || filling.rows.getSizeBytes() >= MAX_MEMTABLE_BUFFER_BYTES;
      if (filling.minStamp <= clock || (due && !filling.isLoading())) {
        sealGeneration(filling);
      }
    }
    List<Generation> sealed = new ArrayList<>(generations);
    sealed.remove(filling);
    return sealed;
  }

  private void writeAndUnlock(Generation generation) throws IOException {
    try {
      if (generations.contains(generation)) {
        writer.writeRows(generation.rows, generation.writtenAsFile);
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
