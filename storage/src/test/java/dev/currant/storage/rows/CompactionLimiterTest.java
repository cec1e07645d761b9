package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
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
        var _ =
            new CachedRowStore(
                database, 1 << 20, false, /* cacheCompression= */ true, threads, _ -> {})) {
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

  @Test
  void abortedCompactionOfReleasedSlotsIsRepeated() throws Exception {
    List<IOException> failures = new CopyOnWriteArrayList<>();
    StorageThreads threads = new StorageThreads(failures::add);
    BitSet slots = new BitSet();
    slots.set(0);
    MoveState released =
        MoveState.createInitial(slots).beginAttempt(new SlotMove(1, 0, 1, slots), 1).releaseSlots();
    database = RowDatabase.openDatabase(directory, false, failures::add);
    try (var _ = database;
        var store =
            new CachedRowStore(
                database, 1 << 20, false, /* cacheCompression= */ true, threads, _ -> {})) {
      try {
        writeRows();
        database.flushMemtables();
        database.runWithoutCompactions(
            () -> {
              store
                  .getSlotCopies()
                  .installControlRow(Entry.createControl(released.encodeValue(), 1));
              store.getSlotCopies().flushManifest();
              // The first compaction starts within this time.
              threads.sleepUnlessStopping(500_000_000);
            });
        for (int index = 0;
            index < MAX_ATTEMPT_COUNT && database.estimateSizeBytes(slots) > ROW_COUNT;
            index++) {
          Thread.sleep(50);
        }
        assertThat(database.estimateSizeBytes(slots)).isLessThanOrEqualTo(ROW_COUNT);
        assertThat(failures).isEmpty();
      } finally {
        threads.requestStop();
        threads.awaitThreads();
      }
    }
  }

  private void writeRows() throws IOException {
    database.writeBatch(
        batch -> {
          for (int position = 0; position < ROW_COUNT; position++) {
            byte[] value = new byte[100];
            new SplittableRandom(position).nextBytes(value);
            batch.put(RowCodec.encodePosition(position), value);
          }
        });
  }

  /** A compaction can end between two checks, and the next is refused during the backoff. */
  private void compactUntilResultIs(boolean expectedResult) throws Exception {
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      if (!expectedResult) {
        writeRows();
      }
      if (database.compactAllFiles() == expectedResult) {
        return;
      }
      Thread.sleep(50);
    }
    throw new AssertionError("compactAllFiles never returned " + expectedResult);
  }
}
