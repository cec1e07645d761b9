package dev.currant.transfer;

import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs one stage of a pipeline on its own thread. That thread owns the source; one other thread may
 * call {@link #readRow}.
 */
final class ReadAheadReader implements RowReader, AutoCloseable {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int QUEUED_BATCH_COUNT = 6;

  private record Batch(Iterator<Row> rows, boolean last, @Nullable Throwable failure) {}

  private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(QUEUED_BATCH_COUNT);
  private final RowReader source;
  private final @Nullable Thread thread;
  private Batch batch = new Batch(Collections.emptyIterator(), false, null);

  /** If {@code runtime} allows no read-ahead, {@link #readRow} calls {@code source} itself. */
  ReadAheadReader(RowReader source, TransferRuntime runtime, String threadName) {
    this.source = source;
    thread =
        runtime.allowsReadAhead()
            ? Thread.ofPlatform().name(threadName).daemon().start(this::readBatches)
            : null;
  }

  /** Throws the source's exception after the rows that preceded it. */
  @Override
  public @Nullable Row readRow() throws IOException {
    while (!batch.rows().hasNext() && !batch.last()) {
      try {
        batch = thread == null ? readBatch() : batches.take();
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for rows");
      }
    }
    if (batch.rows().hasNext()) {
      return batch.rows().next();
    }
    return switch (batch.failure()) {
      case null -> null;
      case RuntimeException failure -> throw failure;
      case Throwable failure -> throw new IOException("cannot read the file: " + failure, failure);
    };
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void readBatches() {
    try {
      Batch next;
      do {
        next = readBatch();
        batches.put(next);
      } while (!next.last());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private Batch readBatch() {
    List<Row> rows = new ArrayList<>();
    try {
      source.readRows(BATCH_ROW_COUNT, rows);
      return new Batch(rows.iterator(), rows.isEmpty(), null);
    } catch (IOException | RuntimeException | Error failure) {
      return new Batch(rows.iterator(), true, failure);
    }
  }
}
