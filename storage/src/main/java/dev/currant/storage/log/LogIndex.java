package dev.currant.storage.log;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments of the log and the clocks that its threads share. Thread-safe. */
final class LogIndex {
  /** {@code sizeBytes} is the file size, or the written size of the active segment. */
  record SizedSegment(Segment segment, long sizeBytes) {}

  /** One consistent view. */
  record View(
      List<SizedSegment> segments, LogBatchHeader durableBatch, LogBatchHeader installedBatch) {
    /** Returns the segments that can hold batches after {@code clock}. */
    List<SizedSegment> getSegmentsAfter(long clock) {
      int first = segments.size() - 1;
      while (first > 0 && segments.get(first).segment().previousClock() > clock) {
        first--;
      }
      return segments.subList(first, segments.size());
    }

    long getBytesAfter(long clock) {
      return getSegmentsAfter(clock).stream().mapToLong(SizedSegment::sizeBytes).sum();
    }

    long getDeletedThrough() {
      return segments.getFirst().segment().previousClock();
    }
  }

  private final List<SizedSegment> segments = new ArrayList<>();
  private LogBatchHeader durableBatch;
  private LogBatchHeader installedBatch;

  LogIndex(List<Segment> recoveredSegments, LogBatchHeader recoveredBatch) throws IOException {
    for (Segment segment : recoveredSegments) {
      segments.add(new SizedSegment(segment, Files.size(segment.path())));
    }
    durableBatch = recoveredBatch;
    installedBatch = recoveredBatch;
  }

  synchronized View getView() {
    return new View(List.copyOf(segments), durableBatch, installedBatch);
  }

  synchronized void addSegment(Segment segment) {
    segments.add(new SizedSegment(segment, Segment.HEADER_BYTES));
  }

  /**
   * The submission of a batch shows that the committed entries of the previous one are installed.
   */
  synchronized void recordBatchSubmitted() {
    installedBatch = durableBatch;
  }

  synchronized void recordBatchDurable(LogBatchHeader batch, long activeSegmentBytes) {
    durableBatch = batch;
    segments.set(
        segments.size() - 1, new SizedSegment(segments.getLast().segment(), activeSegmentBytes));
  }

  /**
   * Removes the oldest segment if it has no batch after {@code clock} and recovery can do without
   * it: the last durable batch is in a later segment, and needs none of its pending entries.
   */
  synchronized @Nullable SizedSegment removeOldestSegment(long clock) {
    if (segments.size() < 2) {
      return null;
    }
    long lastClock = segments.get(1).segment().previousClock();
    boolean removable = lastClock <= clock && lastClock < durableBatch.oldestPendingClock();
    return removable ? segments.removeFirst() : null;
  }
}
