package dev.currant.storage.rows;

import dev.currant.core.spi.Row;
import dev.currant.storage.cache.KeySource;
import dev.currant.storage.cache.RowCache;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Copies rows from the database into the cache, in the background. */
final class CacheWarmer {
  /** A write or eviction during a page keeps some of its rows out, so pages are short. */
  private static final int PAGE_ROW_COUNT = 8192;

  private static final int PAGE_BYTES = 4 << 20;

  /** Half of the loader's threads, which leaves the others to reads. */
  private static final int MAX_CONCURRENT_LOADS = 8;

  /** In a full cache, more than this share would push the first rows out of probation again. */
  private static final int HOT_BYTES_DIVISOR = 32;

  private static final int ROW_OVERHEAD_BYTES = 40;

  private final RowCache cache;
  private final long maxHotBytes;
  private final RowLoader loader;
  private final RowScanner scanner;
  private final StorageThreads threads;
  private final AtomicInteger latestPass = new AtomicInteger();
  private final AtomicInteger runningThreadCount = new AtomicInteger();
  private volatile long passStartNanos;

  CacheWarmer(
      RowCache cache,
      long cacheBytes,
      RowLoader loader,
      RowScanner scanner,
      StorageThreads threads) {
    this.cache = cache;
    this.maxHotBytes = cacheBytes / HOT_BYTES_DIVISOR;
    this.loader = loader;
    this.scanner = scanner;
    this.threads = threads;
  }

  /** Starts a pass over the rows for which the cache has room, and ends any earlier one. */
  void startPass(long firstPosition, long limitPosition) {
    int pass = latestPass.incrementAndGet();
    passStartNanos = System.nanoTime();
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 1, 12);
    runningThreadCount.addAndGet(threadCount);
    for (int index = 0; index < threadCount; index++) {
      long startPosition = firstPosition + (limitPosition - firstPosition) * index / threadCount;
      long endPosition =
          firstPosition + (limitPosition - firstPosition) * (index + 1) / threadCount;
      threads.startThread("cache-warmer", () -> warmRange(pass, startPosition, endPosition));
    }
  }

  /** Starts to load the rows of the first keys of {@code source}, even into a full cache. */
  void startLoadingRows(KeySource source) {
    runningThreadCount.incrementAndGet();
    threads.startThread("cache-warmer", () -> loadRows(source));
  }

  void stopPass() {
    latestPass.incrementAndGet();
  }

  boolean isWarming() {
    return runningThreadCount.get() > 0;
  }

  long getPassStartNanos() {
    return passStartNanos;
  }

  boolean isWarmingWithin(long maxAgeNanos) {
    return isWarming() && System.nanoTime() - passStartNanos < maxAgeNanos;
  }

  private void loadRows(KeySource source) throws IOException {
    Semaphore permits = new Semaphore(MAX_CONCURRENT_LOADS);
    AtomicLong loadedBytes = new AtomicLong();
    source.visitKeys(
        key -> {
          permits.acquireUninterruptibly();
          loader.loadRow(
              key,
              new Row(),
              Long.MAX_VALUE,
              row -> {
                int valueLength = row == null ? 0 : row.valueLength;
                loadedBytes.addAndGet(ROW_OVERHEAD_BYTES + key.length + valueLength);
                permits.release();
              });
          return loadedBytes.get() < maxHotBytes && !threads.isStopping();
        });
    permits.acquireUninterruptibly(MAX_CONCURRENT_LOADS);
    runningThreadCount.decrementAndGet();
  }

  private void warmRange(int pass, long startPosition, long endPosition) throws IOException {
    long position = startPosition;
    while (position < endPosition
        && pass == latestPass.get()
        && !threads.isStopping()
        && cache.hasRoom()) {
      cache.populateUpcomingPages();
      long sequence = cache.getChangeSequence();
      position =
          scanner.visitPage(
              position,
              endPosition,
              PAGE_ROW_COUNT,
              PAGE_BYTES,
              row -> cache.fillRow(row.toEntry(), sequence));
    }
    runningThreadCount.decrementAndGet();
  }
}
