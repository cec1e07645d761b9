package dev.currant.storage.rows;

import dev.currant.storage.cache.RowCache;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Copies rows from the database into the cache, in the background, while the cache has room. */
final class CacheWarmer {
  /** A write or eviction during a page keeps some of its rows out, so pages are short. */
  private static final int PAGE_ROW_COUNT = 8192;

  private static final int PAGE_BYTES = 4 << 20;

  private final RowCache cache;
  private final RowScanner scanner;
  private final StorageThreads threads;
  private final AtomicInteger latestPass = new AtomicInteger();
  private final AtomicInteger runningThreadCount = new AtomicInteger();
  private volatile long passStartNanos;

  CacheWarmer(RowCache cache, RowScanner scanner, StorageThreads threads) {
    this.cache = cache;
    this.scanner = scanner;
    this.threads = threads;
  }

  /** Starts a pass over all rows, and ends any earlier one. */
  void startPass() {
    int pass = latestPass.incrementAndGet();
    passStartNanos = System.nanoTime();
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    runningThreadCount.addAndGet(threadCount);
    for (int index = 0; index < threadCount; index++) {
      long startPosition = RowCodec.END_POSITION * index / threadCount;
      long endPosition = RowCodec.END_POSITION * (index + 1) / threadCount;
      threads.startThread("cache-warmer", () -> warmRange(pass, startPosition, endPosition));
    }
  }

  void stopPass() {
    latestPass.incrementAndGet();
  }

  boolean isWarming() {
    return runningThreadCount.get() > 0;
  }

  boolean isWarmingWithin(long maxAgeNanos) {
    return isWarming() && System.nanoTime() - passStartNanos < maxAgeNanos;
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
