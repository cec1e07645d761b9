package dev.currant.storage.log;

import dev.currant.storage.io.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The batches that were durable at one moment, for a catch-up or a reader of changes. One thread
 * owns it.
 */
public final class LogReplay implements ChangeSource.Replay {
  /**
   * Every snapshot covers this clock, which precedes all entries. A peer at clock 0 thus gets the
   * rows of a disk whose replaced log vouches for none.
   */
  public static final long MIN_SNAPSHOT_CLOCK = 1;

  /** Receives batches in order. */
  public interface LogBatchVisitor {
    /** Must not retain {@code committedEntries}, which holds encoded entries. */
    void visitBatch(long clock, ByteBuffer committedEntries) throws IOException;
  }

  /** As {@link LogBatchVisitor}, with the offset of each batch in its segment. */
  public interface OffsetVisitor {
    void visitBatch(long clock, long offset, ByteBuffer committedEntries) throws IOException;
  }

  /** Receives records in order. */
  interface RecordVisitor {
    /** Returns whether to continue. {@code offset} is the record's in its segment. */
    boolean visitRecord(LogRecord record, long offset) throws IOException;
  }

  private final LogIndex index;
  private final LogIndex.View view;
  private final Consumer<IOException> failureListener;

  LogReplay(LogIndex index, Consumer<IOException> failureListener) {
    this.index = index;
    this.view = index.getView();
    this.failureListener = failureListener;
  }

  @Override
  public long getVisibleThrough() {
    return view.durableBatch().visibleThrough();
  }

  @Override
  public long getDeletedThrough() {
    return view.getDeletedThrough();
  }

  /** Returns the clock after which the log has every committed entry that this disk may claim. */
  public long getFloorClock() {
    // A log that was replaced after damage starts later than any snapshot of this disk reaches.
    return isTrimmed()
        ? getDeletedThrough()
        : Math.min(getDeletedThrough(), Math.max(MIN_SNAPSHOT_CLOCK, getVisibleThrough()));
  }

  @Override
  public boolean isTrimmed() {
    return view.segments().getFirst().segment().sequence() > 0;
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
  public void visitBatches(long sinceClock, LogBatchVisitor visitor) throws IOException {
    visitBatchesAfter(sinceClock, 0, (clock, _, entries) -> visitor.visitBatch(clock, entries));
  }

  /**
   * As {@link #visitBatches}. {@code offsetHint} is the offset of the batch of {@code sinceClock},
   * or 0.
   */
  public void visitBatchesAfter(long sinceClock, long offsetHint, OffsetVisitor visitor)
      throws IOException {
    visitRecords(
        offsetHint == 0 ? sinceClock + 1 : sinceClock,
        offsetHint,
        (record, offset) -> {
          if (record.getHeader().clock() > sinceClock) {
            visitor.visitBatch(record.getHeader().clock(), offset, record.getCommittedEntries());
          }
          return true;
        });
  }

  @Override
  public void visitBatchesFrom(long firstClock, long offsetHint, ChangeSource.BatchVisitor visitor)
      throws IOException {
    visitRecords(
        firstClock,
        offsetHint,
        (record, offset) ->
            visitor.visitBatch(
                record.getHeader(), record.getCommittedEntries(), record.bytes().limit(), offset));
  }

  /**
   * {@code offsetHint} saves reading a segment's start, if the batch of {@code firstClock} is
   * there.
   */
  void visitRecords(long firstClock, long offsetHint, RecordVisitor visitor) throws IOException {
    List<LogIndex.SizedSegment> segments = view.getSegmentsAfter(firstClock - 1);
    for (int position = 0; position < segments.size(); position++) {
      long lastClock =
          position + 1 < segments.size()
              ? segments.get(position + 1).segment().previousClock()
              : view.durableBatch().clock();
      if (!visitSegment(
          segments.get(position).segment(), firstClock, offsetHint, lastClock, visitor)) {
        return;
      }
    }
  }

  private boolean visitSegment(
      Segment segment, long firstClock, long offsetHint, long lastClock, RecordVisitor visitor)
      throws IOException {
    // An unreadable block reads as zeros, and so is reported as a damaged record.
    try (SegmentReader reader = new SegmentReader(segment.path(), _ -> {})) {
      reader.trySeekRecord(segment.salt(), offsetHint, firstClock);
      for (long clock = segment.previousClock(); clock < lastClock; ) {
        long offset = reader.getOffset();
        LogRecord record = reader.readRecord(segment.salt());
        if (record == null) {
          throw explainInvalidRecord(segment, clock);
        }
        clock = record.getHeader().clock();
        if (clock >= firstClock && !visitor.visitRecord(record, offset)) {
          return false;
        }
      }
    }
    return true;
  }

  private IOException explainInvalidRecord(Segment segment, long clock) {
    if (index.getView().segments().getFirst().segment().sequence() > segment.sequence()) {
      return new IOException(segment.path() + " was recycled during the replay");
    }
    IOException error =
        new CorruptDataException(segment.path() + " has a damaged record after clock " + clock);
    try {
      LogScan.requestFullScan(segment);
    } catch (IOException requestError) {
      error.addSuppressed(requestError);
    }
    failureListener.accept(error);
    return error;
  }
}
