package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Saves rows in order through a {@link BulkWriter}, and settles those whose outcome is unknown by
 * reading their keys. See journal/import.md. Owned by the importing thread.
 */
final class RowSender {
  private static final int MAX_SETTLE_ROUND_COUNT = 10;
  static final int READ_BATCH_ROW_COUNT = 512;

  private final ClusterReader reader;
  private final BulkWriter writer;
  private final WriteMode mode;
  private final Duration writeDeadline;
  private final List<Row> unknownRows = new ArrayList<>();

  /** For each key with an unconfirmed attempt, until when a node may accept it. In time order. */
  private final LinkedHashMap<ByteBuffer, Long> attemptDeadlinesNanos = new LinkedHashMap<>();

  private final long initialVersionBound;
  private @Nullable CurrantException refusal;
  private long attemptCount;
  private long supersededRowCount;

  RowSender(CurrantClient client, WriteMode mode, Duration writeDeadline)
      throws IOException, InterruptedException {
    this.reader = new ClusterReader(client);
    this.initialVersionBound = reader.fetchVersionBound();
    this.writer = client.createBulkWriter(this::recordFailure);
    this.mode = mode;
    this.writeDeadline = writeDeadline;
  }

  void sendRow(Row row) throws IOException, InterruptedException {
    awaitEarlierAttempt(row);
    startAttempt(row);
    if (unknownRows.isEmpty() && refusal == null) {
      return;
    }
    // The writer held this row back only until the earlier row of its key was reported.
    boolean overtookAttempt =
        unknownRows.stream().anyMatch(other -> Arrays.equals(other.key(), row.key()));
    flushRows();
    if (overtookAttempt) {
      awaitEarlierAttempt(row);
      startAttempt(row);
      flushRows();
    }
  }

  /** Returns once every row is committed or superseded. */
  void flushRows() throws IOException, InterruptedException {
    long versionBound = getVersionBound();
    for (int round = 0; ; round++) {
      writer.flushRows();
      if (refusal != null) {
        throw new IOException("the cluster refused a row: " + refusal.getMessage(), refusal);
      }
      if (unknownRows.isEmpty()) {
        return;
      }
      if (round == MAX_SETTLE_ROUND_COUNT) {
        throw new IOException(
            "%d rows are unconfirmed after %d attempts".formatted(unknownRows.size(), round + 1));
      }
      settleUnknownRows(versionBound);
    }
  }

  /**
   * Saves rows that an interrupted run may have sent, unless their keys were written since.
   *
   * @param versionBound covers every write of that run before these rows
   * @param importedKeys the keys whose current value is an earlier one of these rows; updated
   */
  void resendRows(List<Row> rows, long versionBound, Set<ByteBuffer> importedKeys)
      throws IOException, InterruptedException {
    List<ReadResult> results = reader.readKeys(rows);
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      ReadResult current = results.get(index);
      ByteBuffer key = ByteBuffer.wrap(row.key());
      if (importedKeys.contains(key) || requiresWrite(row, current, versionBound)) {
        sendRow(row);
        importedKeys.add(key);
      } else if (isApplied(row, current)) {
        importedKeys.add(key);
      }
      recordUnconfirmedAttempt(row);
    }
  }

  /** Returns an upper bound on the versions of the confirmed rows and of all data before them. */
  long getVersionBound() {
    return Math.max(initialVersionBound, writer.getHighestSavedVersion());
  }

  /** Returns the number of rows from the first unconfirmed one to the last one sent. */
  long getUnconfirmedRowCount() {
    return attemptCount - writer.getFirstUnfinishedRowIndex();
  }

  long getSupersededRowCount() {
    return supersededRowCount;
  }

  private void settleUnknownRows(long versionBound) throws IOException, InterruptedException {
    List<Row> rows = List.copyOf(unknownRows);
    unknownRows.clear();
    for (int start = 0; start < rows.size(); start += READ_BATCH_ROW_COUNT) {
      List<Row> batch = rows.subList(start, Math.min(rows.size(), start + READ_BATCH_ROW_COUNT));
      List<ReadResult> results = reader.readKeys(batch);
      for (int index = 0; index < batch.size(); index++) {
        if (requiresWrite(batch.get(index), results.get(index), versionBound)) {
          startAttempt(batch.get(index));
        }
      }
    }
  }

  /**
   * Decides on a row that may have been sent before, and counts it if a later write replaced it.
   */
  private boolean requiresWrite(Row row, ReadResult current, long versionBound) {
    if (isApplied(row, current)) {
      return false;
    }
    boolean superseded =
        Versions.isWritten(current.getVersion()) && current.getVersion() > versionBound;
    supersededRowCount += superseded ? 1 : 0;
    return !superseded;
  }

  private boolean isApplied(Row row, ReadResult current) {
    return current.getVersion() != Versions.NEVER_WRITTEN
        && Arrays.equals(current.getValue(), mode == WriteMode.DELETE ? null : row.value());
  }

  private void startAttempt(Row row) throws InterruptedException {
    switch (mode) {
      case REPLACE -> writer.writeRow(row.key(), row.value());
      case BACKFILL -> writer.backfillRow(row.key(), row.value());
      case DELETE -> writer.deleteRow(row.key());
    }
    attemptCount++;
  }

  private void recordFailure(
      long unusedRowIndex, byte[] key, byte[] value, CurrantException error) {
    if (error.getCode() == ErrorCode.UNKNOWN) {
      unknownRows.add(new Row(key, value));
      recordUnconfirmedAttempt(unknownRows.getLast());
    } else {
      refusal = error;
    }
  }

  private void recordUnconfirmedAttempt(Row row) {
    attemptDeadlinesNanos.putLast(
        ByteBuffer.wrap(row.key()), System.nanoTime() + writeDeadline.toNanos());
  }

  /** An unconfirmed attempt that arrives late would overwrite a later row of the same key. */
  private void awaitEarlierAttempt(Row row) throws InterruptedException {
    if (attemptDeadlinesNanos.isEmpty()) {
      return;
    }
    Long deadlineNanos = attemptDeadlinesNanos.get(ByteBuffer.wrap(row.key()));
    if (deadlineNanos != null) {
      TimeUnit.NANOSECONDS.sleep(deadlineNanos - System.nanoTime());
    }
    long nowNanos = System.nanoTime();
    while (!attemptDeadlinesNanos.isEmpty()
        && attemptDeadlinesNanos.firstEntry().getValue() - nowNanos <= 0) {
      attemptDeadlinesNanos.pollFirstEntry();
    }
  }
}
