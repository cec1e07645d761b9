package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionLimiterTest {
  private static final int ROW_COUNT = 20_000;
  private static final int MAX_ATTEMPT_COUNT = 500;

  @TempDir Path directory;
  private final CountDownLatch firstCheck = new CountDownLatch(1);
  private volatile boolean compactionFillsDisk = true;
  private RowDatabase database;

  @Test
  void compactionThatWouldFillTheDiskIsAbortedWithoutAFailure() throws Exception {
    List<IOException> failures = new CopyOnWriteArrayList<>();
    StorageThreads threads = new StorageThreads(failures::add);
    DiskSpace diskSpace =
        () -> {
          boolean isFull = compactionFillsDisk && database.isCompacting();
          firstCheck.countDown();
          return isFull ? 0 : 1 << 20;
        };
    database = RowDatabase.openDatabase(directory, diskSpace, false, failures::add);
    try (var _ = database;
        var _ = new CachedRowStore(database, 1 << 20, false, threads, _ -> {})) {
      try {
        firstCheck.await();
        compactUntilResultIs(false);
        compactionFillsDisk = false;
        compactUntilResultIs(true);

        assertThat(database.estimateRowCount()).isEqualTo(ROW_COUNT);
        assertThat(failures).isEmpty();
      } finally {
        threads.requestStop();
        threads.awaitThreads();
      }
    }
  }

  /** A compaction can end between two checks, and the next is refused during the backoff. */
  private void compactUntilResultIs(boolean expectedResult) throws Exception {
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      if (!expectedResult) {
        database.writeBatch(
            batch -> {
              for (int position = 0; position < ROW_COUNT; position++) {
                batch.put(RowCodec.encodePosition(position), new byte[100]);
              }
            });
      }
      if (database.compactAllFiles() == expectedResult) {
        return;
      }
      Thread.sleep(50);
    }
    throw new AssertionError("compactAllFiles never returned " + expectedResult);
  }
}
