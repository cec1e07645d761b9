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
  private static final long WRITE_INTERVAL_NANOS = 100_000_000;

  private final RowDatabase database;
  private final long hashSeed = new SecureRandom().nextLong();
  private final Stripe[] stripes =
      new Stripe[Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4)];
  private final AtomicLong sizeBytes = new AtomicLong();

  UnwrittenRows(RowDatabase database) {
    this.database = database;
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  void addRow(Entry entry) {
    RowKey key = createKey(entry.getKey());
    sizeBytes.addAndGet(entry.getSizeBytes());
    getStripe(entry.getSlot())
        .rows
        .merge(
            key,
            entry,
            (previous, added) -> {
              boolean isNewer = added.getVersion() > previous.getVersion();
              sizeBytes.addAndGet(-(isNewer ? previous : added).getSizeBytes());
              return isNewer ? added : previous;
            });
  }

  @Nullable Entry findRow(int slot, byte[] key) {
    return getStripe(slot).rows.get(createKey(key));
  }

  long getSizeBytes() {
    return sizeBytes.get();
  }

  boolean isBacklogged() {
    return sizeBytes.get() > BACKLOG_BYTES;
  }

  void startWriters(StorageThreads threads) {
    for (Stripe stripe : stripes) {
      threads.startThread("row-writer", () -> runWriteLoop(stripe, threads));
    }
  }

  /** Returns once the database has every row added before the call, or a higher version. */
  void writeRows() throws IOException {
    for (Stripe stripe : stripes) {
      writeStripe(stripe);
    }
  }

  private void runWriteLoop(Stripe stripe, StorageThreads threads) throws IOException {
    long startNanos;
    do {
      startNanos = System.nanoTime();
      writeStripe(stripe);
    } while (threads.sleepUnlessStopping(startNanos + WRITE_INTERVAL_NANOS - System.nanoTime()));
  }

  private void writeStripe(Stripe stripe) throws IOException {
    stripe.writeLock.lock();
    try {
      if (sizeBytes.get() == 0) {
        return;
      }
      List<RowKey> keys = new ArrayList<>();
      List<Entry> entries = new ArrayList<>();
      stripe.rows.forEach(
          (key, entry) -> {
            keys.add(key);
            entries.add(entry);
          });
      database.writeRows(entries);
      long removedBytes = 0;
      for (int index = 0; index < keys.size(); index++) {
        if (stripe.rows.remove(keys.get(index), entries.get(index))) {
          removedBytes += entries.get(index).getSizeBytes();
        }
      }
      sizeBytes.addAndGet(-removedBytes);
    } finally {
      stripe.writeLock.unlock();
    }
  }

  /** Whole slots keep the rows of one batch adjacent in the memtable. */
  private Stripe getStripe(int slot) {
    return stripes[slot % stripes.length];
  }

  private RowKey createKey(byte[] key) {
    return new RowKey(key, (int) KeyHash.hashBytes(hashSeed, key, 0, key.length));
  }

  /** The rows of one writer thread. */
  private static final class Stripe {
    final ConcurrentHashMap<RowKey, Entry> rows = new ConcurrentHashMap<>();
    final ReentrantLock writeLock = new ReentrantLock(true);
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
