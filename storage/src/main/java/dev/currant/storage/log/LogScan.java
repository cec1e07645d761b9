package dev.currant.storage.log;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of verifying every record of a log. Invalid bytes are a torn tail if no valid record
 * follows them in their segment and the next segment continues from the last valid batch. Anything
 * else is damage.
 */
final class LogScan {
  private final List<Segment> segments = new ArrayList<>();
  private BatchHeader lastBatch = BatchHeader.NONE;
  private BatchHeader lastBatchBeforeDamage = BatchHeader.NONE;
  private long lastClock;
  private long previousClock;
  private @Nullable String damage;

  LogScan(Path directory) throws IOException {
    for (Path path : DurableFiles.listFiles(directory, Segment.FILE_SUFFIX)) {
      try (SegmentReader reader =
          new SegmentReader(
              path,
              error -> noteDamage(path + " has an unreadable block: " + error.getMessage()))) {
        Segment segment = reader.readHeader(path);
        if (segment == null) {
          noteDamage(path + " has a damaged header");
        } else {
          scanSegment(segment, reader);
        }
      }
    }
  }

  /** Returns the segments whose headers are valid, oldest first. */
  List<Segment> getSegments() {
    return segments;
  }

  BatchHeader getLastBatch() {
    return lastBatch;
  }

  /** Returns the last batch whose claims no damage contradicts. */
  BatchHeader getLastBatchBeforeDamage() {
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
    if (!segments.isEmpty() && segment.previousClock() != lastClock) {
      noteDamage("batches are missing before " + segment.path());
    }
    segments.add(segment);
    lastClock = Math.max(lastClock, segment.previousClock());
    while (true) {
      LogRecord record = reader.readRecord(segment.salt());
      if (record == null) {
        record = reader.searchRecord(segment.salt());
        if (record == null) {
          return;
        }
        noteDamage(segment.path() + " has a damaged record after clock " + lastClock);
      }
      lastBatch = record.getHeader();
      previousClock = lastClock;
      lastClock = Math.max(lastClock, lastBatch.clock());
      if (damage == null) {
        lastBatchBeforeDamage = lastBatch;
      }
    }
  }

  private void noteDamage(String description) {
    if (damage == null) {
      damage = description;
    }
  }
}
