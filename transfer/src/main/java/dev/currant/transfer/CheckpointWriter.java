package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a job's checkpoints one at a time, if possible while rows are being sent. Each is also the
 * run's lease: another run takes over only if the checkpoint has not changed for {@link
 * BulkWriter#WRITE_DEADLINE}. Owned by the importing thread, except for {@link #getRemainingNanos}.
 */
final class CheckpointWriter implements BulkWriter.Lease {
  private static final long LEASE_NANOS = BulkWriter.WRITE_DEADLINE.toNanos();

  /** Leaves an attempt most of its usual deadline. */
  private static final long MIN_REMAINING_NANOS = LEASE_NANOS - TimeUnit.SECONDS.toNanos(5);

  /** A checkpoint, and the clocks before its first attempt. */
  private record TimedCheckpoint(Checkpoint checkpoint, long monotonicNanos, long wallNanos) {}

  private record PendingWrite(TimedCheckpoint content, CheckpointRow.Write write) {}

  private final CheckpointRow row;
  private final TransferRuntime runtime;
  private @Nullable PendingWrite pendingWrite;
  private volatile @Nullable TimedCheckpoint stored;

  CheckpointWriter(CheckpointRow row, TransferRuntime runtime) {
    this.row = row;
    this.runtime = runtime;
  }

  /** Returns the index of the first row that no acknowledged checkpoint allows to be sent. */
  long getReservedRowCount() {
    return Objects.requireNonNull(stored).checkpoint().reservedRowCount();
  }

  /** Only the wall clock counts the time for which the whole machine was suspended. */
  @Override
  public long getRemainingNanos() {
    TimedCheckpoint last = Objects.requireNonNull(stored);
    return LEASE_NANOS
        - Math.max(
            runtime.getMonotonicNanos() - last.monotonicNanos(),
            runtime.getWallNanos() - last.wallNanos());
  }

  @Override
  public void renewIfDue() throws InterruptedException {
    try {
      if (getRemainingNanos() < MIN_REMAINING_NANOS) {
        finishWrite();
        writeCheckpoint(Objects.requireNonNull(stored).checkpoint());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  boolean isWriteInFlight() {
    return pendingWrite != null && !pendingWrite.write().firstAttempt().isDone();
  }

  void startWrite(Checkpoint checkpoint) throws IOException, InterruptedException {
    finishWrite();
    TimedCheckpoint content =
        new TimedCheckpoint(checkpoint, runtime.getMonotonicNanos(), runtime.getWallNanos());
    pendingWrite = new PendingWrite(content, row.startWrite(checkpoint));
  }

  /**
   * Waits for the write that {@link #startWrite} began, and repeats it if it failed.
   *
   * @throws IllegalStateException if another run has changed the checkpoint
   */
  void finishWrite() throws IOException, InterruptedException {
    if (!tryFinishWrite()) {
      throw new IllegalStateException(
          "another run has taken this job over, or a shard has lost its checkpoint, so this run has stopped. If no other run is in progress or has finished, run the same command again");
    }
  }

  void writeCheckpoint(Checkpoint checkpoint) throws IOException, InterruptedException {
    startWrite(checkpoint);
    finishWrite();
  }

  /** Returns false if another run has changed the checkpoint since this one read it. */
  boolean tryWriteCheckpoint(Checkpoint checkpoint) throws IOException, InterruptedException {
    startWrite(checkpoint);
    return tryFinishWrite();
  }

  private boolean tryFinishWrite() throws IOException, InterruptedException {
    PendingWrite pending = pendingWrite;
    pendingWrite = null;
    if (pending != null) {
      if (!row.tryFinishWrite(pending.write())) {
        return false;
      }
      stored = pending.content();
    }
    return true;
  }
}
