package dev.currant.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.LogBatch;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.RowDatabase;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log of 300 segments, each with one batch whose clock is the segment's number plus 1. */
class LogRetentionTest {
  private static final int SEGMENT_COUNT = 300;

  @TempDir Path directory;

  @BeforeEach
  void writeLog() throws IOException {
    for (int clock = 1; clock <= SEGMENT_COUNT; clock++) {
      try (SegmentWriter writer = new SegmentWriter(directory, clock - 1, clock - 1, null)) {
        writer.writeBatch(new LogBatch(clock, clock, clock, true, List.of(), List.of()));
        writer.flushRecords(_ -> {});
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"300, 0, 0", "280, 0, 20", "10, 0, 44", "10, 100, 100"})
  void segmentsStayForTheRetentionAndUntilAPurge(
      long retentionNanos, long purgeBound, long expectedClock) throws IOException {
    LogScan scan = LogScan.scanLog(directory, 0, Long.MAX_VALUE);
    LogIndex index = new LogIndex(scan.getSegments(), scan.getLastBatch());
    var settings =
        new WriteAheadLog.Settings(directory, 1L << 40, retentionNanos, FileFlusher.FDATASYNC);
    StorageThreads threads = new StorageThreads(_ -> {});
    threads.requestStop();
    try (RowDatabase database =
            RowDatabase.openDatabase(directory.resolve("rows"), false, _ -> {});
        CachedRowStore store =
            new CachedRowStore(
                database, 1 << 20, false, /* cacheCompression= */ true, threads, _ -> {})) {
      new LogRetention(index, new SpareSegments(directory, 1), store, settings).trimLog(purgeBound);
    }

    assertThat(index.getView().getDeletedThrough()).isEqualTo(expectedClock);
  }

  /** Bug 1110. The sparse segments have 2.3 GiB, and the disk has no room for a compaction. */
  @ParameterizedTest
  @CsvSource({"0, 10", "-1, 11"})
  void transferKeepsItsLogWhileThatLeavesAsMuchFreeSpace(long spareBytes, long expectedClock)
      throws IOException {
    long segmentBytes = 8 << 20;
    LogScan scan = LogScan.scanLog(directory, 0, Long.MAX_VALUE);
    for (Segment segment : scan.getSegments()) {
      try (RandomAccessFile file = new RandomAccessFile(segment.path().toFile(), "rw")) {
        file.setLength(segmentBytes);
      }
    }
    LogIndex index = new LogIndex(scan.getSegments(), scan.getLastBatch());
    var settings = new WriteAheadLog.Settings(directory, 1L << 30, 0, FileFlusher.FDATASYNC);
    long usableBytes = index.getView().getBytesAfter(0) - 10 * segmentBytes + spareBytes;
    StorageThreads threads = new StorageThreads(_ -> {});
    threads.requestStop();
    try (RowDatabase database =
            RowDatabase.openDatabase(directory.resolve("rows"), () -> usableBytes, false, _ -> {});
        CachedRowStore store =
            new CachedRowStore(
                database, 1 << 20, false, /* cacheCompression= */ true, threads, _ -> {})) {
      LogRetention retention =
          new LogRetention(index, new SpareSegments(directory, 1), store, settings);
      retention.getPins().pinLog(this, 10);
      retention.trimLog(/* purgeBound= */ 0);
    }

    assertThat(index.getView().getDeletedThrough()).isEqualTo(expectedClock);
  }

  @Test
  void startSkipsOldRecordsUnlessRecoveryNeedsThemOrAReaderFoundDamage() throws IOException {
    Segment first = LogScan.scanLog(directory, 0, Long.MAX_VALUE).getSegments().getFirst();
    try (FileChannel channel = FileChannel.open(first.path(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(Long.BYTES), Segment.HEADER_BYTES);
    }

    LogScan scan = LogScan.scanLog(directory, SEGMENT_COUNT, 1000);
    assertThat(scan.getDamage()).isNull();
    assertThat(scan.getSegments()).hasSize(SEGMENT_COUNT);
    assertThat(LogScan.scanLog(directory, 1, 1000).getDamage()).isNotNull();
    LogScan.requestFullScan(first);
    assertThat(LogScan.scanLog(directory, SEGMENT_COUNT, 1000).getDamage()).isNotNull();
  }
}
