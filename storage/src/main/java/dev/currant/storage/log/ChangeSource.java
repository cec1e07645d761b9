package dev.currant.storage.log;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.PurgeState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/** The log and the rows from which a {@link ChangeReader} reads. Thread-safe. */
public interface ChangeSource {
  /** The batches that were durable at one moment. One thread owns it. */
  interface Replay {
    /** Returns the {@code visibleThrough} of the last batch. */
    long getVisibleThrough();

    /** Returns the clock of the last batch that is no longer in the log, or 0. */
    long getDeletedThrough();

    /** Returns whether the retention has deleted a part of this log. */
    boolean isTrimmed();

    /**
     * Visits the batches from {@code firstClock} on. {@code offsetHint} is the offset that a
     * visitor got with the batch of that clock, or 0.
     */
    void visitBatchesFrom(long firstClock, long offsetHint, BatchVisitor visitor)
        throws IOException;
  }

  /** Receives batches in order. */
  interface BatchVisitor {
    /** Returns whether to continue. {@code sizeBytes} is the size of the batch's whole record. */
    boolean visitBatch(
        LogBatchHeader header, ByteBuffer committedEntries, int sizeBytes, long offset)
        throws IOException;
  }

  Replay openReplay();

  /** Returns the clock up to which rows may have come from a snapshot, and not through the log. */
  long getImportedThrough();

  /** Returns a durable {@code visibleThrough} all of whose rows are installed. */
  long getInstalledThrough();

  PurgeState getPurgeState();

  /** Returns a time before which no row has a deadline. Never waits for the disk. */
  long getEarliestDeadlineMillis();

  /** Returns whether a row in {@code slots} has a deadline up to {@code throughMillis}. */
  boolean hasDeadlineThrough(long throughMillis, IntPredicate slots) throws IOException;

  /** Returns the current row or tombstone of a key, with version 0 if it has neither. */
  Entry peekRow(byte[] key) throws IOException;
}
