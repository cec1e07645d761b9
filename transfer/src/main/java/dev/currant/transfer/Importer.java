package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.protocol.KeyHash;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of an import, restore or bulk deletion: resumes from the checkpoint, and keeps it
 * current. The package's documentation describes segments.
 */
public final class Importer {
  /** The rows that may be sent between two checkpoints. A rerun reads their keys before writing. */
  private static final int RESERVED_ROW_COUNT = 100_000;

  /** Part of a checkpoint's meaning: its row counts leave out rows replaced within a batch. */
  static final int BATCH_ROW_COUNT = 32_768;

  /** Part of a checkpoint's meaning: no row past this many of its segment has been sent. */
  private static final int MAX_SEGMENT_ROW_COUNT = 1 << 20;

  /** Keeps a segment's bounds far younger than the tombstones that are purged. */
  private static final long MAX_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * The outcome of a complete run.
   *
   * @param rowCount the file's valid rows, including the other counts
   * @param resumedRowCount the rows that an earlier run had confirmed
   * @param supersededRowCount the rows not sent again because their keys hold a later write
   * @param skippedRowCount the rows that {@link PurgedKeyPolicy#SKIP} left out
   */
  public record Summary(
      long rowCount, long resumedRowCount, long supersededRowCount, long skippedRowCount) {}

  private final RowSender sender;
  private final @Nullable CheckpointFile checkpointFile;
  private final long rowIntervalNanos;
  private final int batchRowCount;

  /** Equal hashes of different keys only end a segment early, at the same row in every run. */
  private final Set<Long> segmentKeyHashes = new HashSet<>();

  private long segmentStartIndex;
  private long segmentEndNanos = System.nanoTime();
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
      PurgedKeyPolicy purgedKeyPolicy,
      @Nullable CheckpointFile checkpointFile,
      long maxRowsPerSecond) {
    this(
        new RowSender(client, mode, purgedKeyPolicy, BulkWriter.WRITE_DEADLINE),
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
    if (checkpointFile != null) {
      checkpointFile.beginRun();
      if (checkpointFile.hasUnconfirmedRows()) {
        sender.recordUnconfirmedAttempt();
      }
    }
    ReadAheadReader parser = new ReadAheadReader(source, "currant-parser");
    LastRowFilter filter = new LastRowFilter(parser, batchRowCount);
    try (parser;
        ReadAheadReader reader = new ReadAheadReader(filter, "currant-filter")) {
      Row row = checkpoint == null ? reader.readRow() : resumeImport(reader, checkpoint);
      for (; row != null; row = reader.readRow()) {
        sendRow(row);
      }
      sender.flushRows();
    } catch (IllegalArgumentException exception) {
      sender.flushRows();
      writeCheckpoint(rowCount, rowCount);
      throw new IllegalArgumentException(
          exception.getMessage() + "; the valid rows before it are saved", exception);
    } catch (IOException exception) {
      if (sender.isSegmentRefused()) {
        writeCheckpoint(segmentStartIndex, segmentStartIndex);
      }
      throw exception;
    }
    writeCheckpoint(rowCount, rowCount);
    return new Summary(
        rowCount + filter.getReplacedRowCount(),
        checkpoint == null ? 0 : checkpoint.confirmedRowCount(),
        sender.getSupersededRowCount(),
        sender.getSkippedRowCount());
  }

  /**
   * Passes the rows that the interrupted run may have sent to the sender, and returns the next row.
   * The checkpoint stays as it is until they are all settled, so this can be repeated.
   */
  private @Nullable Row resumeImport(RowReader reader, Checkpoint checkpoint)
      throws IOException, InterruptedException {
    segmentStartIndex = checkpoint.segmentStartIndex();
    ConfirmedRowCheck check = sender.resumeSegment(checkpoint.versionBounds());
    Row row = reader.readRow();
    while (row != null
        && rowCount < checkpoint.reservedRowCount()
        && (rowCount < segmentStartIndex || tryAddToSegment(row))) {
      if (rowCount >= checkpoint.confirmedRowCount()) {
        awaitSendTime();
        sender.resendRow(row);
      } else if (check != null) {
        check.addRow(row);
        if (rowCount + 1 == checkpoint.confirmedRowCount()) {
          requireConfirmedRows(check, checkpoint);
        }
      }
      rowCount++;
      row = reader.readRow();
    }
    return row;
  }

  /**
   * No read tells an erased shard from one that has purged deletes of all sampled keys, so the
   * operator decides. A {@link PurgedKeyPolicy} is that decision only after a run without one has
   * reported the missing rows, since the interrupted command may already have had the option.
   */
  private void requireConfirmedRows(ConfirmedRowCheck check, Checkpoint checkpoint)
      throws IOException, InterruptedException {
    byte[] missingKey = check.finishCheck();
    boolean hasPolicy = sender.getPurgedKeyPolicy() != PurgedKeyPolicy.FAIL;
    if (missingKey == null || (hasPolicy && checkpoint.hasReportedMissingRows())) {
      return;
    }
    if (!hasPolicy && checkpointFile != null) {
      checkpointFile.recordMissingRows(checkpoint);
    }
    throw new IllegalStateException(
        "the checkpoint confirms the key %s, but its shard holds neither it nor any other sampled row of the interrupted run. If the shard was erased, pass --restart, which starts at the first row and overwrites later writes. If clients deleted these keys, %s"
            .formatted(
                Cells.quoteBytes(missingKey),
                hasPolicy
                    ? "confirm that: run the command once without --purged-keys, which stops here too, and then with it"
                    : "pass --purged-keys=write or skip, which applies only to the unconfirmed rows"));
  }

  private void sendRow(Row row) throws IOException, InterruptedException {
    long nowNanos = awaitSendTime();
    boolean startsSegment = nowNanos - segmentEndNanos >= 0 || !tryAddToSegment(row);
    if (startsSegment) {
      sender.startSegment();
      segmentStartIndex = rowCount;
      segmentEndNanos = System.nanoTime() + MAX_SEGMENT_NANOS;
      segmentKeyHashes.clear();
      tryAddToSegment(row);
    }
    if (startsSegment
        || rowCount >= reservedRowCount
        || nowNanos - checkpointNanos > CHECKPOINT_INTERVAL_NANOS) {
      writeCheckpoint(rowCount - sender.getUnconfirmedRowCount(), rowCount + RESERVED_ROW_COUNT);
    }
    sender.sendRow(row);
    rowCount++;
  }

  private boolean tryAddToSegment(Row row) {
    return segmentKeyHashes.size() < MAX_SEGMENT_ROW_COUNT
        && segmentKeyHashes.add(KeyHash.hashKey(row.key()));
  }

  private void writeCheckpoint(long confirmedRowCount, long newReservedRowCount)
      throws IOException {
    reservedRowCount = newReservedRowCount;
    if (checkpointFile != null) {
      checkpointFile.writeCheckpoint(
          segmentStartIndex, confirmedRowCount, reservedRowCount, sender.getVersionBounds());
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
