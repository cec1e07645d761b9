package dev.currant.client;

import dev.currant.protocol.KeyAttributes;
import java.time.Duration;

/**
 * Writes many rows with a bounded number in flight. One thread at a time may call it. Every row is
 * either committed or passed to the {@link FailureListener}.
 */
public interface BulkWriter extends AutoCloseable {
  /** The deadline of each attempt. No node accepts an attempt later than this after sending. */
  Duration WRITE_DEADLINE = Duration.ofSeconds(20);

  /**
   * Receives the rows that were not confirmed, on the thread that calls the writer. It may call the
   * writer; further failures are then reported after it returns. Adding a row there throws {@link
   * CurrantException} once the client is closed.
   *
   * <p>If the listener throws, the writer's method first completes its work, and then throws the
   * same exception. So the row of a {@link #writeRow} that throws it has been added.
   */
  @FunctionalInterface
  interface FailureListener {
    /** Reports one row. {@code rowIndex} counts the writer's rows from zero. */
    void handleFailure(long rowIndex, byte[] key, byte[] value, CurrantException error);
  }

  /** A time-limited right to write, which another process may take over once it has ended. */
  interface Lease {
    /** Returns how long the lease lasts from now on. Called on any thread; must not block. */
    long getRemainingNanos();

    /**
     * Runs before each attempt of a row, on the thread that calls the writer, and should extend the
     * lease well before it ends. After an exception, the writer must not be used again.
     */
    void renewIfDue() throws InterruptedException;
  }

  /**
   * Starts a write, and blocks while the window is full. The writer keeps both arrays.
   *
   * @throws IllegalArgumentException if {@code key} or {@code value} is null
   * @throws InterruptedException if the wait is interrupted; the row has then not been added
   */
  void writeRow(byte[] key, byte[] value) throws InterruptedException;

  /**
   * As {@link #writeRow}, but the row loses to every write and delete of its key, earlier or later,
   * that is not a backfill too. If an atomic update has found the key missing, the row is reported
   * with {@code ERR} instead; see docs/migration.md.
   */
  void backfillRow(byte[] key, byte[] value) throws InterruptedException;

  /**
   * As {@link #writeRow(byte[], byte[])}, for a row that a scan has returned. It replaces the key's
   * type, deadline and sequence number without any condition.
   */
  void writeRow(byte[] key, byte[] value, KeyAttributes attributes) throws InterruptedException;

  /** As {@link #backfillRow(byte[], byte[])}, with attributes. */
  void backfillRow(byte[] key, byte[] value, KeyAttributes attributes) throws InterruptedException;

  /**
   * Sends the backfills that follow with {@code IGNORELOSSES}. Without it, a slot that was erased
   * or recovered by force refuses them with {@code ERR}, since they replace restored rows. Call it
   * only for a dump that was taken after the last such loss. Nodes of release 0.3.0 refuse the
   * option.
   */
  default void allowBackfillsAfterLoss() {
    throw new UnsupportedOperationException(
        getClass() + " does not implement allowBackfillsAfterLoss");
  }

  /** As {@link #writeRow}, but deletes the key. A failure is reported with an empty value. */
  void deleteRow(byte[] key) throws InterruptedException;

  /**
   * Sends the rows that follow with {@code MAXVERSION}: one whose key has a higher version than
   * {@code version} is reported with {@code ERR}. Each takes a second longer. {@link
   * Long#MAX_VALUE}, the default, sets no condition. See docs/client-protocol.md.
   */
  void setMaxReplacedVersion(long version);

  /**
   * Ends the deadline of every attempt within {@code lease}, so that a process that was suspended
   * writes nothing afterwards. Call it before the first row.
   */
  default void setLease(Lease lease) {
    throw new UnsupportedOperationException(getClass() + " does not implement setLease");
  }

  /** Blocks until every row so far is committed or reported. */
  void flushRows() throws InterruptedException;

  long getSavedRowCount();

  long getFailedRowCount();

  /** Returns the index below which every row is committed or reported. */
  long getFirstUnfinishedRowIndex();

  /** Returns the highest version among the committed rows, or 0 if there is none. */
  long getHighestSavedVersion();

  /** Like {@link #flushRows()}, but keeps waiting after an interrupt and then restores it. */
  @Override
  void close();
}
