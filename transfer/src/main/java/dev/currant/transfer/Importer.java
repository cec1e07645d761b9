package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of an import, restore or bulk deletion: resumes from the checkpoint, and keeps it
 * current.
 */
public final class Importer {
  /** The rows that may be sent between two checkpoints. A rerun reads their keys before writing. */
  private static final int RESERVED_ROW_COUNT = 100_000;

  /** Part of a checkpoint's meaning: its row counts leave out rows replaced within a batch. */
  static final int BATCH_ROW_COUNT = 32_768;

  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * The outcome of a complete run.
   *
   * @param rowCount the file's valid rows, including the two other counts
   * @param resumedRowCount the rows that an earlier run had confirmed
   * @param supersededRowCount the rows not sent again because their keys hold a later write
   */
  public record Summary(long rowCount, long resumedRowCount, long supersededRowCount) {}

  private final RowSender sender;
  private final @Nullable CheckpointFile checkpointFile;
  private final long rowIntervalNanos;
  private final int batchRowCount;
  private long rowCount;
  private long reservedRowCount;
  private long checkpointNanos;
  private long nextSendNanos = System.nanoTime();

  /**
   * Prepares a run.
   *
   * @param checkpointFile null if the input cannot be read again
   * @param maxRowsPerSecond 0 for no limit
   */
  public Importer(
      CurrantClient client,
      WriteMode mode,
      @Nullable CheckpointFile checkpointFile,
      long maxRowsPerSecond)
      throws IOException, InterruptedException {
    this(
        new RowSender(client, mode, BulkWriter.WRITE_DEADLINE),
        checkpointFile,
        maxRowsPerSecond,
        BATCH_ROW_COUNT);
  }

  Importer(
      RowSender sender,
      @Nullable CheckpointFile checkpointFile,
      long maxRowsPerSecond,
      int batchRowCount) {
    this.sender = sender;
    this.batchRowCount = batchRowCount;
    this.checkpointFile = checkpointFile;
    this.rowIntervalNanos =
        maxRowsPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / maxRowsPerSecond;
  }

  /** Saves all rows. The caller deletes the checkpoint once it needs no rerun. */
  public Summary importRows(RowReader source) throws IOException, InterruptedException {
    Checkpoint checkpoint = checkpointFile == null ? null : checkpointFile.readCheckpoint();
    ReadAheadReader parser = new ReadAheadReader(source, "currant-parser");
    LastRowFilter filter = new LastRowFilter(parser, batchRowCount);
    try (parser;
        ReadAheadReader reader = new ReadAheadReader(filter, "currant-filter")) {
      if (checkpoint != null) {
        resumeImport(reader, checkpoint);
      }
      for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
        long nowNanos = awaitSendTime();
        if (rowCount >= reservedRowCount
            || nowNanos - checkpointNanos > CHECKPOINT_INTERVAL_NANOS) {
          writeCheckpoint();
        }
        sender.sendRow(row);
        rowCount++;
      }
    } catch (IllegalArgumentException exception) {
      sender.flushRows();
      throw new IllegalArgumentException(
          exception.getMessage() + "; the valid rows before it are saved", exception);
    }
    sender.flushRows();
    writeCheckpoint();
    return new Summary(
        rowCount + filter.getReplacedRowCount(),
        checkpoint == null ? 0 : checkpoint.confirmedRowCount(),
        sender.getSupersededRowCount());
  }

  /** The checkpoint stays as it is until all reserved rows are settled, so this can be repeated. */
  private void resumeImport(RowReader reader, Checkpoint checkpoint)
      throws IOException, InterruptedException {
    while (rowCount < checkpoint.confirmedRowCount() && reader.readRow() != null) {
      rowCount++;
    }
    RowReader reservedRows =
        () -> {
          Row row = rowCount < checkpoint.reservedRowCount() ? reader.readRow() : null;
          rowCount += row == null ? 0 : 1;
          return row;
        };
    Set<ByteBuffer> importedKeys = new HashSet<>();
    while (true) {
      List<Row> rows = new ArrayList<>();
      reservedRows.readRows(RowSender.READ_BATCH_ROW_COUNT, rows);
      if (rows.isEmpty()) {
        break;
      }
      sender.resendRows(rows, checkpoint.versionBound(), importedKeys);
      awaitSendTime();
      nextSendNanos += (rows.size() - 1) * rowIntervalNanos;
    }
    sender.flushRows();
  }

  private void writeCheckpoint() throws IOException {
    reservedRowCount = rowCount + RESERVED_ROW_COUNT;
    if (checkpointFile != null) {
      checkpointFile.writeCheckpoint(
          rowCount - sender.getUnconfirmedRowCount(), reservedRowCount, sender.getVersionBound());
    }
    checkpointNanos = System.nanoTime();
  }

  /** Applies the rate limit to one row, and returns the time before the wait. */
  private long awaitSendTime() throws InterruptedException {
    long nowNanos = System.nanoTime();
    nextSendNanos = Math.max(nextSendNanos, nowNanos - MAX_BURST_NANOS) + rowIntervalNanos;
    TimeUnit.NANOSECONDS.sleep(nextSendNanos - nowNanos);
    return nowNanos;
  }
}
