package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.DeadlinePage;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.KeyDeadline;
import dev.currant.core.spi.RowAttributes;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

class DeadlineIndexTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  @TempDir private Path directory;
  private RowDatabase database;
  private int removedCount;

  @BeforeEach
  void openDatabase() throws IOException {
    database = RowDatabase.openDatabase(directory, false, _ -> {});
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void listsEveryDeadlineByItsTimeAlsoAfterARestart() throws IOException {
    RowBuffer rows = new RowBuffer();
    for (int index = 1; index <= 1000; index++) {
      rows.addRow(createRow(index, START_MILLIS, START_MILLIS + 1000L * index), index);
    }
    new RowWriter(database).writeRows(rows, /* asFile= */ true);
    for (int seconds : List.of(0, 30, 61, 400, 1000)) {
      assertThat(listDeadlines(START_MILLIS + 1000L * seconds)).hasSize(seconds);
      database.flushMemtables();
      closeDatabase();
      openDatabase();
    }
  }

  @Test
  void writesOfOneKeyWithALongTtlShareEntries() throws IOException {
    for (long stampMillis = START_MILLIS; stampMillis < START_MILLIS + 200; stampMillis++) {
      writeRow(createRow(1, stampMillis, stampMillis + DAY_MILLIS));
    }
    assertThat(listDeadlines(START_MILLIS + 2 * DAY_MILLIS))
        .containsExactly(START_MILLIS + 199 + DAY_MILLIS);
    assertThat(removedCount).isBetween(1, 2);
  }

  @Test
  void entryOfAReplacedRowIsRemovedAndALaterPastDeadlineIsFound() throws IOException {
    writeRow(createRow(1, START_MILLIS, START_MILLIS + 10));
    writeRow(createRow(1, START_MILLIS + 1, RowAttributes.NO_DEADLINE));
    assertThat(listDeadlines(START_MILLIS + 10)).isEmpty();
    assertThat(listDeadlines(START_MILLIS + 10)).isEmpty();
    assertThat(removedCount).isOne();
    assertThat(database.getDeadlineIndex().getLowestMillis()).isEqualTo(Long.MAX_VALUE);

    writeRow(createRow(2, START_MILLIS, 1));
    assertThat(listDeadlines(START_MILLIS)).containsExactly(1L);
  }

  @Test
  void findsAnOverdueRowOfASlotBehindAPageOfReplacedRows() throws IOException {
    for (int index = 0; index < 300; index++) {
      writeRow(createRow(index, START_MILLIS, START_MILLIS + 10));
      writeRow(createRow(index, START_MILLIS + 1, RowAttributes.NO_DEADLINE));
    }
    Entry overdueRow = createRow(300, START_MILLIS, START_MILLIS + 20);
    writeRow(overdueRow);
    DeadlineIndex index = database.getDeadlineIndex();

    assertThat(index.hasDeadlineThrough(START_MILLIS + 20, _ -> true)).isTrue();
    assertThat(index.hasDeadlineThrough(START_MILLIS + 19, _ -> true)).isFalse();
    assertThat(index.hasDeadlineThrough(START_MILLIS + 20, slot -> slot != overdueRow.getSlot()))
        .isFalse();
  }

  /** Bug 1804. A page that took the lock of the rows would keep their writers out. */
  @Test
  void pageIsLookedUpWithoutTheLockOfTheRows() throws Exception {
    writeRow(createRow(1, START_MILLIS, START_MILLIS + 10));
    DeadlineIndex index = database.getDeadlineIndex();
    byte[] cursor = index.readPage(new byte[0], START_MILLIS).nextCursor();
    FutureTask<DeadlinePage> page =
        new FutureTask<>(() -> index.readPage(cursor, START_MILLIS + 10));

    database.getDeletionLock().lock();
    try {
      Thread.ofPlatform().start(page);
      assertThat(page.get(20, TimeUnit.SECONDS).deadlines()).hasSize(1);
    } finally {
      database.getDeletionLock().unlock();
    }
  }

  /** The page finds the entry outdated while a write with the same entry is in progress. */
  @Test
  void entryThatIsAddedAgainDuringAPageStays() throws Exception {
    Entry row = createRow(1, START_MILLIS + 2, START_MILLIS + 10);
    writeRow(createRow(1, START_MILLIS, START_MILLIS + 10));
    writeRow(createRow(1, START_MILLIS + 1, RowAttributes.NO_DEADLINE));
    DeadlineIndex index = database.getDeadlineIndex();
    byte[] cursor = index.readPage(new byte[0], START_MILLIS).nextCursor();
    FutureTask<DeadlinePage> page =
        new FutureTask<>(() -> index.readPage(cursor, START_MILLIS + 10));

    index.addEntries(
        List.of(),
        () -> {
          Thread thread = Thread.ofPlatform().start(page);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          writeRow(row);
        });
    page.get();

    assertThat(listDeadlines(START_MILLIS + 10)).containsExactly(START_MILLIS + 10);
  }

  /**
   * An expected failure of bug 1521: the overdue row should be found. The store has no purge
   * thread, so it stays as it is until that thread has scanned the imported slots.
   */
  @Test
  void knownIssueImportedRowIsNotOverdueUntilItIsIndexed(@TempDir Path receiverDirectory)
      throws Exception {
    Entry row = createRow(1, START_MILLIS, START_MILLIS + 10);
    writeRow(row);
    Path file = receiverDirectory.resolve("snapshot.sst");
    writeTableFile(file, row);
    StorageThreads threads = new StorageThreads(_ -> {});
    try (RowDatabase receiver =
            RowDatabase.openDatabase(receiverDirectory.resolve("rows"), false, _ -> {});
        CachedRowStore store =
            new CachedRowStore(receiver, 1 << 20, false, false, threads, _ -> {})) {
      try {
        BitSet slots = new BitSet();
        slots.set(row.getSlot());
        store.importFiles(List.of(file), slots, row.getVersion());

        assertThat(store.peekRow(row.getKey()).getVersion()).isEqualTo(row.getVersion());
        assertThat(store.hasDeadlineThrough(START_MILLIS + 10, slots::get)).isFalse();
      } finally {
        threads.requestStop();
        receiver.beginClose();
        threads.awaitThreads();
      }
    }
  }

  /** Copies {@code row} from the database to a file, as a snapshot does. */
  private void writeTableFile(Path file, Entry row) throws IOException, RocksDBException {
    byte[] storedKey =
        database
            .listKeys(
                RowCodec.encodePosition(RowCodec.getSlotPosition(row.getSlot())),
                RowCodec.encodePosition(RowCodec.END_POSITION),
                1)
            .getFirst();
    byte[] storedValue = new byte[256];
    int valueLength = database.readValuePrefix(storedKey, storedValue);
    try (EnvOptions environment = new EnvOptions();
        Options options = new Options();
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      writer.open(file.toString());
      writer.merge(storedKey, Arrays.copyOf(storedValue, valueLength));
      writer.finish();
    }
  }

  private static Entry createRow(int keyIndex, long stampMillis, long deadlineMillis) {
    return new Entry(
        ByteBuffer.allocate(Integer.BYTES).putInt(keyIndex).array(),
        new byte[1],
        TimeUnit.MILLISECONDS.toNanos(stampMillis),
        RowAttributes.NONE.withDeadline(deadlineMillis));
  }

  private void writeRow(Entry row) throws IOException {
    RowBuffer rows = new RowBuffer();
    rows.addRow(row, 0);
    new RowWriter(database).writeRows(rows, /* asFile= */ false);
  }

  private List<Long> listDeadlines(long throughMillis) throws IOException {
    TreeSet<KeyDeadline> deadlines = new TreeSet<>();
    DeadlinePage page = new DeadlinePage(List.of(), new byte[0], false, 0);
    while (!page.isLast()) {
      page = database.getDeadlineIndex().readPage(page.nextCursor(), throughMillis);
      deadlines.addAll(page.deadlines());
      removedCount += page.removedCount();
    }
    return deadlines.stream().map(KeyDeadline::deadlineMillis).toList();
  }
}
