package dev.currant.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next segment file. Flushing blocks that were written before needs no file-system
 * journal commit, which halves the flush time. The size follows the write rate, so an idle node
 * stays small. The log thread takes the spare; the other methods are thread-safe.
 */
final class SpareSegments {
  private static final long MIN_SIZE_BYTES = 256 << 10;
  private static final long MAX_SIZE_BYTES = 32 << 20;
  private static final long GROWTH_NANOS = 10_000_000_000L;
  private static final long SHRINK_NANOS = 300_000_000_000L;
  private static final int ZERO_BYTES_PER_FLUSH = 256 << 10;

  /** This many segments fit into the retention, and into the free space. */
  private static final int MIN_SEGMENT_COUNT = 8;

  /** If a segment of the largest size fills this fast, zeros would double the disk's load. */
  private static final long BULK_LOAD_NANOS = 1_000_000_000L;

  private final Path directory;
  private final long maxSizeBytes;
  private final AtomicReference<@Nullable Path> spare = new AtomicReference<>();
  private final AtomicReference<@Nullable Path> retired = new AtomicReference<>();
  private volatile long sizeBytes = MIN_SIZE_BYTES;
  private volatile boolean bulkLoading;
  private long lastTakeNanos = System.nanoTime();
  private long fileCount;

  SpareSegments(Path directory, long retentionBytes) throws IOException {
    this.directory = directory;
    this.maxSizeBytes =
        Math.clamp(retentionBytes / MIN_SEGMENT_COUNT, MIN_SIZE_BYTES, MAX_SIZE_BYTES);
    deleteSpares(directory);
  }

  static void deleteSpares(Path directory) throws IOException {
    for (Path leftover : DurableFiles.listFiles(directory, DurableFiles.TEMPORARY_SUFFIX)) {
      Files.delete(leftover);
    }
  }

  /** Until this returns true, a full segment of {@code segmentBytes} grows instead of ending. */
  boolean isReady(long segmentBytes) {
    return spare.get() != null || segmentBytes > 2 * maxSizeBytes;
  }

  /** Returns null if no spare is ready. */
  @Nullable Path takeSpare() {
    Path path = spare.getAndSet(null);
    long nowNanos = System.nanoTime();
    bulkLoading = sizeBytes == maxSizeBytes && nowNanos - lastTakeNanos < BULK_LOAD_NANOS;
    if (nowNanos - lastTakeNanos < GROWTH_NANOS) {
      sizeBytes = Math.min(maxSizeBytes, sizeBytes * 4);
    } else if (nowNanos - lastTakeNanos > SHRINK_NANOS) {
      sizeBytes = Math.max(MIN_SIZE_BYTES, sizeBytes / 4);
    }
    lastTakeNanos = nowNanos;
    return path;
  }

  /** Deletes a segment file that left the log, or keeps it for reuse. */
  void retireFile(Path path) throws IOException {
    if (retired.get() == null && Files.size(path) / sizeBytes == 1) {
      Path target = path.resolveSibling(path.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
      DurableFiles.renameFile(path, target);
      retired.set(target);
    } else {
      deleteSegment(path);
    }
  }

  /** Deletions must become durable in order, or recovery would find a gap. */
  static void deleteSegment(Path path) throws IOException {
    Files.delete(path);
    DurableFiles.syncParentDirectory(path);
  }

  /** One thread calls this. */
  void prepareSpare(long usableBytes) throws IOException {
    if (spare.get() == null) {
      Path recycled = retired.getAndSet(null);
      spare.set(recycled != null ? recycled : writeZeroedFile(usableBytes));
    }
  }

  /** During a bulk load, the file is sparse. */
  private Path writeZeroedFile(long usableBytes) throws IOException {
    Path path = directory.resolve("spare-" + fileCount++ + DurableFiles.TEMPORARY_SUFFIX);
    ByteBuffer zeros = ByteBuffer.allocate(ZERO_BYTES_PER_FLUSH);
    long endOffset = Math.clamp(usableBytes / MIN_SEGMENT_COUNT, MIN_SIZE_BYTES, sizeBytes);
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING)) {
      // Small flushes keep this file from delaying a batch behind one large write.
      long startOffset = bulkLoading ? Math.max(0, endOffset - ZERO_BYTES_PER_FLUSH) : 0;
      for (long offset = startOffset; offset < endOffset; offset += ZERO_BYTES_PER_FLUSH) {
        DurableFiles.writeFully(channel, zeros.clear(), offset);
        channel.force(false);
      }
    }
    return path;
  }
}
