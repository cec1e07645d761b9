package dev.currant.storage.log;

import dev.currant.core.spi.PurgeState;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of verifying the records of a log. Invalid bytes are a torn tail if no valid record
 * follows them in their segment and the next segment continues from the last valid batch. Anything
 * else is damage.
 */
final class LogScan {
  private static final String FULL_SCAN_FILE = "verify-all";

  private final int skippedCount;
  private final List<Segment> segments = new ArrayList<>();
  private LogBatchHeader lastBatch = LogBatchHeader.NONE;
  private LogBatchHeader lastBatchBeforeDamage = LogBatchHeader.NONE;
  private PurgeState purgeState = PurgeState.NONE;
  private long lastClock;
  private long previousClock;
  private boolean hasCompleteBatch;
  private @Nullable String damage;

  /** Reads only the headers of the first {@code skippedCount} segments. */
  private LogScan(Path directory, int skippedCount) throws IOException {
    this.skippedCount = skippedCount;
    for (Path path : DurableFiles.listFiles(directory, Segment.FILE_SUFFIX)) {
      try (SegmentReader reader =
          new SegmentReader(
              path,
              error -> recordDamage(path + " has an unreadable block: " + error.getMessage()))) {
        Segment segment = reader.readHeader(path);
        if (segment == null) {
          recordDamage(path + " has a damaged header");
        } else {
          scanSegment(segment, reader);
        }
      }
    }
    try {
      purgeState =
          PurgeStateFile.readState(
              PurgeStateFile.resolvePath(directory), lastBatch.visibleThrough());
    } catch (IOException error) {
      recordDamage("the purge state is unreadable: " + error.getMessage());
    }
  }

  /**
   * Skips the old records that only readers of changes need, so that a long retention does not
   * delay a start. Those are verified when they are read.
   */
  static LogScan scanLog(Path directory, long checkpointClock, long verifiedBytes)
      throws IOException {
    List<Path> paths = DurableFiles.listFiles(directory, Segment.FILE_SUFFIX);
    int skippedCount = paths.size();
    for (long sizeBytes = 0; skippedCount > 0 && sizeBytes <= verifiedBytes; ) {
      sizeBytes += Files.size(paths.get(--skippedCount));
    }
    if (!Files.exists(directory.resolve(FULL_SCAN_FILE)) && skippedCount > 0) {
      LogScan scan = new LogScan(directory, skippedCount);
      if (scan.damage == null
          && scan.segments.get(skippedCount).previousClock()
              <= Math.min(checkpointClock, scan.lastBatch.oldestPendingClock() - 1)) {
        return scan;
      }
    }
    return new LogScan(directory, 0);
  }

  /** Makes the next recovery verify every record. */
  static void requestFullScan(Segment damagedSegment) throws IOException {
    Files.writeString(damagedSegment.path().resolveSibling(FULL_SCAN_FILE), "");
  }

  static void clearFullScanRequest(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FULL_SCAN_FILE));
  }

  PurgeState getPurgeState() {
    return purgeState;
  }

  /** Returns the segments whose headers are valid, oldest first. */
  List<Segment> getSegments() {
    return segments;
  }

  boolean hasCompleteBatch() {
    return hasCompleteBatch;
  }

  LogBatchHeader getLastBatch() {
    return lastBatch;
  }

  /** Returns the last batch whose claims no damage contradicts. */
  LogBatchHeader getLastBatchBeforeDamage() {
    return lastBatchBeforeDamage;
  }

  /** Returns the highest batch clock that a record or a segment header shows. */
  long getLastClock() {
    return lastClock;
  }

  /** Returns the clock of the batch before the last one. */
  long getPreviousClock() {
    return previousClock;
  }

  /** Returns the clock of the last batch that was deleted, or 0. */
  long getDeletedThrough() {
    return segments.isEmpty() ? 0 : segments.getFirst().previousClock();
  }

  /** Describes the first damage, if there is any. */
  @Nullable String getDamage() {
    return damage;
  }

  private void scanSegment(Segment segment, SegmentReader reader) throws IOException {
    if (!segments.isEmpty()
        && (segments.size() <= skippedCount
            ? segment.sequence() != segments.getLast().sequence() + 1
            : segment.previousClock() != lastClock)) {
      recordDamage("batches are missing before " + segment.path());
    }
    segments.add(segment);
    lastClock = Math.max(lastClock, segment.previousClock());
    while (segments.size() > skippedCount) {
      LogRecord record = reader.readRecord(segment.salt());
      if (record == null) {
        record = reader.searchRecord(segment.salt());
        if (record == null) {
          return;
        }
        recordDamage(segment.path() + " has a damaged record after clock " + lastClock);
      }
      lastBatch = record.getHeader();
      hasCompleteBatch |= lastBatch.diskComplete();
      previousClock = lastClock;
      lastClock = Math.max(lastClock, lastBatch.clock());
      if (damage == null) {
        lastBatchBeforeDamage = lastBatch;
      }
    }
  }

  private void recordDamage(String description) {
    if (damage == null) {
      damage = description;
    }
  }
}
