package dev.currant.transfer;

import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps only the last row of each key within a batch. Rows of one key cannot be in flight together,
 * so each repeated key would otherwise cost a round trip.
 *
 * <p>For a rerun it starts at the first recorded boundary, and repeats the interrupted run's
 * batches. It returns no row of a batch until the input up to the batch's end is known to be
 * unchanged. Not thread-safe.
 */
final class LastRowFilter implements RowReader {
  private final RowReader source;
  private final int batchRowCount;
  private final Iterator<BatchBoundary> recordedBoundaries;
  private final Consumer<BatchBoundary> boundaryListener;
  private final MessageDigest digest = Digests.createDigest();
  private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
  private Iterator<Row> rows = Collections.emptyIterator();
  private @Nullable IllegalArgumentException inputError;
  private boolean started;
  private long inputRowCount;
  private long keptRowCount;

  /**
   * Creates a filter.
   *
   * @param recordedBoundaries those of the interrupted run, or none
   * @param boundaryListener gets the first batch's start, and each batch's end before its rows
   */
  LastRowFilter(
      RowReader source,
      int batchRowCount,
      List<BatchBoundary> recordedBoundaries,
      Consumer<BatchBoundary> boundaryListener) {
    this.source = source;
    this.batchRowCount = batchRowCount;
    this.recordedBoundaries = recordedBoundaries.iterator();
    this.boundaryListener = boundaryListener;
  }

  /**
   * Throws the source's {@link IllegalArgumentException} after the rows that preceded it, and
   * {@link IllegalStateException} if the input differs from that of the interrupted run.
   */
  @Override
  public @Nullable Row readRow() throws IOException {
    if (!started) {
      started = true;
      skipToFirstBoundary();
    }
    if (!rows.hasNext() && inputError == null) {
      readBatch();
    }
    if (!rows.hasNext() && inputError != null) {
      throw inputError;
    }
    return rows.hasNext() ? rows.next() : null;
  }

  long getInputRowCount() {
    return inputRowCount;
  }

  private void skipToFirstBoundary() throws IOException {
    BatchBoundary recorded = recordedBoundaries.hasNext() ? recordedBoundaries.next() : null;
    if (recorded != null) {
      boolean hasRows = true;
      while (hasRows && inputError == null) {
        hasRows =
            !readInputRows(Math.min(batchRowCount, recorded.inputRowCount() - inputRowCount))
                .isEmpty();
      }
      keptRowCount = recorded.rowCount();
    }
    publishBoundary(recorded);
  }

  private void readBatch() throws IOException {
    BatchBoundary recorded = recordedBoundaries.hasNext() ? recordedBoundaries.next() : null;
    List<Row> batch =
        readInputRows(recorded == null ? batchRowCount : recorded.inputRowCount() - inputRowCount);
    if (batch.isEmpty() && recorded == null) {
      return;
    }
    Set<ByteBuffer> keys = HashSet.newHashSet(batch.size());
    List<Row> lastRows = new ArrayList<>(batch.size());
    for (Row row : batch.reversed()) {
      if (keys.add(ByteBuffer.wrap(row.key()))) {
        lastRows.add(row);
      }
    }
    keptRowCount += lastRows.size();
    publishBoundary(recorded);
    rows = lastRows.reversed().iterator();
  }

  private List<Row> readInputRows(long rowLimit) throws IOException {
    List<Row> batch = new ArrayList<>();
    try {
      source.readRows(Math.toIntExact(rowLimit), batch);
    } catch (IllegalArgumentException exception) {
      inputError = exception;
    }
    for (Row row : batch) {
      digest.update(lengths.clear().putInt(row.key().length).putInt(row.value().length).array());
      digest.update(row.key());
      digest.update(row.value());
      if (!row.attributes().isEmpty()) {
        digest.update(row.attributes().formatText().getBytes(StandardCharsets.US_ASCII));
      }
    }
    inputRowCount += batch.size();
    return batch;
  }

  private void publishBoundary(@Nullable BatchBoundary recorded) {
    BatchBoundary boundary =
        new BatchBoundary(inputRowCount, keptRowCount, Digests.formatCurrentDigest(digest));
    if (recorded != null && !recorded.equals(boundary)) {
      throw new IllegalStateException(
          "this input starts with the same key as that of an interrupted run, but differs from it within the first %d rows%s. To resume that run, supply the same rows in the same order. Otherwise pass %s"
              .formatted(
                  recorded.inputRowCount(),
                  inputError == null ? "" : " (" + inputError.getMessage() + ")",
                  ImportJob.RESTART_REMEDY));
    }
    boundaryListener.accept(boundary);
  }
}
