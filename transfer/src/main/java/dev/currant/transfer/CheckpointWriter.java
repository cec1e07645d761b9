package dev.currant.transfer;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a job's checkpoints one at a time, if possible while rows are being sent. Owned by the
 * importing thread.
 */
final class CheckpointWriter {
  private record PendingWrite(Checkpoint checkpoint, CompletableFuture<Boolean> succeeded) {}

  private final ImportJob job;
  private final TransferRuntime runtime;
  private @Nullable PendingWrite pendingWrite;
  private long reservedRowCount;

  CheckpointWriter(ImportJob job, TransferRuntime runtime) {
    this.job = job;
    this.runtime = runtime;
  }

  /** Returns the index of the first row that no acknowledged checkpoint allows to be sent. */
  long getReservedRowCount() {
    return reservedRowCount;
  }

  boolean isWriteInFlight() {
    return pendingWrite != null && !pendingWrite.succeeded().isDone();
  }

  void startWrite(Checkpoint checkpoint) throws IOException, InterruptedException {
    finishWrite();
    pendingWrite =
        new PendingWrite(
            checkpoint, job.writeCheckpointAsync(checkpoint).handle((_, error) -> error == null));
  }

  /** Waits for the write that {@link #startWrite} began, and repeats it if it failed. */
  void finishWrite() throws IOException, InterruptedException {
    PendingWrite write = pendingWrite;
    if (write != null) {
      pendingWrite = null;
      runtime.awaitCompletion(write.succeeded());
      if (!write.succeeded().join()) {
        job.writeCheckpoint(write.checkpoint());
      }
      reservedRowCount = write.checkpoint().reservedRowCount();
    }
  }

  void writeCheckpoint(Checkpoint checkpoint) throws IOException, InterruptedException {
    startWrite(checkpoint);
    finishWrite();
  }
}
