package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.storage.cache.KeyHash;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Installed rows that are not yet in the database; only the highest version of each key is kept. A
 * row leaves only after the database has it. Thread-safe.
 */
final class UnwrittenRows {
  private static final long BACKLOG_BYTES = 64L << 20;

  /** A hot key reaches the database at most once per interval. */
  private static final long WRITE_INTERVAL_NANOS = 20_000_000;

  private final RowDatabase database;
  private final long hashSeed = new SecureRandom().nextLong();
  private final ConcurrentHashMap<RowKey, Entry> rows = new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private final ReentrantLock writeLock = new ReentrantLock(true);

  UnwrittenRows(RowDatabase database) {
    this.database = database;
  }

  void addRow(Entry entry) {
    rows.compute(
        createKey(entry.getKey()),
        (key, previous) -> {
          if (previous != null && previous.getVersion() >= entry.getVersion()) {
            return previous;
          }
          sizeBytes.addAndGet(
              entry.getSizeBytes() - (previous == null ? 0L : previous.getSizeBytes()));
          return entry;
        });
  }

  @Nullable Entry findRow(byte[] key) {
    return rows.get(createKey(key));
  }

  long getSizeBytes() {
    return sizeBytes.get();
  }

  boolean isBacklogged() {
    return sizeBytes.get() > BACKLOG_BYTES;
  }

  void runWriteLoop(StorageThreads threads) throws IOException {
    long startNanos;
    do {
      startNanos = System.nanoTime();
      writeRows();
    } while (threads.sleepUnlessStopping(startNanos + WRITE_INTERVAL_NANOS - System.nanoTime()));
  }

  /** Returns once the database has every row added before the call, or a higher version. */
  void writeRows() throws IOException {
    if (sizeBytes.get() == 0) {
      return;
    }
    writeLock.lock();
    try {
      List<RowKey> keys = new ArrayList<>();
      List<Entry> entries = new ArrayList<>();
      rows.forEach(
          (key, entry) -> {
            keys.add(key);
            entries.add(entry);
          });
      database.writeRows(entries);
      long removedBytes = 0;
      for (int index = 0; index < keys.size(); index++) {
        if (rows.remove(keys.get(index), entries.get(index))) {
          removedBytes += entries.get(index).getSizeBytes();
        }
      }
      sizeBytes.addAndGet(-removedBytes);
    } finally {
      writeLock.unlock();
    }
  }

  private RowKey createKey(byte[] key) {
    return new RowKey(key, (int) KeyHash.hashBytes(hashSeed, key, 0, key.length));
  }

  private static final class RowKey {
    private final byte[] bytes;
    private final int hash;

    RowKey(byte[] bytes, int hash) {
      this.bytes = bytes;
      this.hash = hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof RowKey otherKey && Arrays.equals(bytes, otherKey.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
