package dev.currant.storage.log;

import dev.currant.storage.io.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** The batches that were durable at one moment, for a peer that catches up. One thread owns it. */
public final class LogReplay {
  /** Receives batches in order. */
  public interface BatchVisitor {
    /** Must not retain {@code savedEntries}, which holds encoded entries. */
    void visitBatch(long clock, ByteBuffer savedEntries) throws IOException;
  }

  private final LogIndex index;
  private final LogIndex.View view;
  private final Consumer<IOException> failureListener;

  LogReplay(LogIndex index, Consumer<IOException> failureListener) {
    this.index = index;
    this.view = index.getView();
    this.failureListener = failureListener;
  }

  /** Returns the {@code visibleThrough} of the last batch. */
  public long getVisibleThrough() {
    return view.durableBatch().visibleThrough();
  }

  /** Returns the clock of the last batch that is no longer in the log, or 0. */
  public long getDeletedThrough() {
    return view.getDeletedThrough();
  }

  /** Returns an upper bound on the size of the batches after {@code clock}. */
  public long getBytesAfter(long clock) {
    return view.getBytesAfter(clock);
  }

  /** Returns the oldest segment boundary that at most {@code sizeBytes} of log follow. */
  public long findClockWithin(long sizeBytes) {
    return view.segments().stream()
        .mapToLong(sized -> sized.segment().previousClock())
        .filter(clock -> view.getBytesAfter(clock) <= sizeBytes)
        .findFirst()
        .orElse(view.durableBatch().clock());
  }

  /** Fails if retention deletes a segment before it is read. */
  public void visitBatches(long sinceClock, BatchVisitor visitor) throws IOException {
    List<LogIndex.SizedSegment> segments = view.getSegmentsAfter(sinceClock);
    for (int position = 0; position < segments.size(); position++) {
      long lastClock =
          position + 1 < segments.size()
              ? segments.get(position + 1).segment().previousClock()
              : view.durableBatch().clock();
      visitSegment(segments.get(position).segment(), sinceClock, lastClock, visitor);
    }
  }

  private void visitSegment(Segment segment, long sinceClock, long lastClock, BatchVisitor visitor)
      throws IOException {
    try (SegmentReader reader = new SegmentReader(segment.path())) {
      for (long clock = segment.previousClock(); clock < lastClock; ) {
        LogRecord record = reader.readRecord(segment.salt());
        if (record == null) {
          throw explainInvalidRecord(segment, clock);
        }
        clock = record.getHeader().clock();
        if (clock > sinceClock) {
          visitor.visitBatch(clock, record.getSavedEntries());
        }
      }
    }
  }

  private IOException explainInvalidRecord(Segment segment, long clock) {
    if (index.getView().segments().getFirst().segment().sequence() > segment.sequence()) {
      return new IOException(segment.path() + " was recycled during the replay");
    }
    IOException error =
        new CorruptDataException(segment.path() + " has a damaged record after clock " + clock);
    failureListener.accept(error);
    return error;
  }
}
