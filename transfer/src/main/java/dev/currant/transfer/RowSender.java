package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.transfer.ClusterReader.KeyState;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves the rows of one segment after another through a {@link BulkWriter}, and settles those whose
 * outcome is unknown by reading their keys. A segment's keys must be distinct. Owned by the
 * importing thread.
 */
final class RowSender {
  private static final int MAX_SETTLE_ROUND_COUNT = 10;
  static final int READ_BATCH_ROW_COUNT = 2048;

  private final ClusterReader reader;
  private final TransferRuntime runtime;
  private final BulkWriter writer;
  private final UpdatedKeyWriter updatedKeyWriter;
  private final Consumer<String> undecidedKeyListener;
  private final WriteMode mode;
  private final PurgedKeyPolicy purgedKeyPolicy;
  private final List<Row> unknownRows = new ArrayList<>();
  private long unknownBytes;

  /** The attributes that {@link BulkWriter.FailureListener} does not report. */
  private final NavigableMap<Long, KeyAttributes> attributesByRowIndex = new TreeMap<>();

  private NavigableMap<Integer, Long> versionBounds = new TreeMap<>();

  /** Until then, a node may accept an attempt whose outcome is unknown. */
  private long attemptExpiryNanos;

  private @Nullable CurrantException refusal;
  private long attemptCount;

  /** The segment's attempts, also those of an interrupted run, that were not refused. */
  private long possibleWriteCount;

  private long supersededRowCount;
  private long skippedRowCount;
  private long undecidedRowCount;

  /** {@code undecidedKeyListener} gets a line for each row that may never have been applied. */
  RowSender(
      CurrantClient client,
      TransferRuntime runtime,
      WriteMode mode,
      PurgedKeyPolicy purgedKeyPolicy,
      Consumer<String> undecidedKeyListener) {
    this.reader = new ClusterReader(client, runtime);
    this.runtime = runtime;
    this.writer = client.createBulkWriter(this::recordFailure);
    this.updatedKeyWriter = new UpdatedKeyWriter(client, runtime);
    this.undecidedKeyListener = undecidedKeyListener;
    this.mode = mode;
    this.purgedKeyPolicy = purgedKeyPolicy;
    this.attemptExpiryNanos = runtime.getMonotonicNanos();
  }

  void setLease(BulkWriter.Lease lease) {
    writer.setLease(lease);
  }

  void allowBackfillsAfterLoss() {
    writer.allowBackfillsAfterLoss();
  }

  /** Settles all rows so far, and then fetches bounds that cover them. */
  void startSegment() throws IOException, InterruptedException {
    flushRows();
    awaitAttemptExpiry();
    versionBounds = reader.fetchVersionBounds();
    possibleWriteCount = 0;
  }

  /** Continues the segment of an interrupted run, whose attempts must have expired. */
  void resumeSegment(NavigableMap<Integer, Long> segmentBounds) {
    versionBounds = segmentBounds;
  }

  /** Sends a row for the first time. */
  void sendRow(Row row) throws IOException, InterruptedException {
    startAttempt(row, Versions.MAX_VERSION);
    if (!unknownRows.isEmpty() || refusal != null) {
      flushRows();
    }
  }

  /** Saves a row that an interrupted run may have sent, unless its key was written since. */
  void resendRow(Row row) throws IOException, InterruptedException {
    possibleWriteCount++;
    unknownRows.add(row);
    unknownBytes += row.getSizeBytes();
    if (unknownRows.size() >= READ_BATCH_ROW_COUNT || unknownBytes >= RowReader.MAX_BATCH_BYTES) {
      settleUnknownRows();
    }
  }

  /** Returns once every row is committed, superseded or reported as undecided. */
  void flushRows() throws IOException, InterruptedException {
    flushWriter();
    for (int round = 0; !unknownRows.isEmpty(); round++) {
      if (round == MAX_SETTLE_ROUND_COUNT) {
        throw new IOException(
            "%d rows are unconfirmed after %d attempts".formatted(unknownRows.size(), round + 1));
      }
      settleUnknownRows();
      flushWriter();
    }
  }

  NavigableMap<Integer, Long> getVersionBounds() {
    return versionBounds;
  }

  /** Returns whether the cluster refused every attempt of the segment. */
  boolean isSegmentRefused() {
    return refusal != null && possibleWriteCount == 0;
  }

  /** Returns the number of rows from the first unconfirmed one to the last one sent. */
  long getUnconfirmedRowCount() {
    return attemptCount - writer.getFirstUnfinishedRowIndex();
  }

  long getSupersededRowCount() {
    return supersededRowCount;
  }

  long getSkippedRowCount() {
    return skippedRowCount;
  }

  long getUndecidedRowCount() {
    return undecidedRowCount;
  }

  private void flushWriter() throws IOException, InterruptedException {
    writer.flushRows();
    if (refusal != null) {
      throw new IOException("the cluster refused a row: " + refusal.getMessage(), refusal);
    }
  }

  private void settleUnknownRows() throws IOException, InterruptedException {
    List<Row> rows = List.copyOf(unknownRows);
    unknownRows.clear();
    unknownBytes = 0;
    awaitAttemptExpiry();
    for (int start = 0; start < rows.size(); start += READ_BATCH_ROW_COUNT) {
      List<Row> batch = rows.subList(start, Math.min(rows.size(), start + READ_BATCH_ROW_COUNT));
      List<KeyState> results = reader.readKeysByQuorum(batch);
      for (int index = 0; index < batch.size(); index++) {
        settleRow(batch.get(index), results.get(index));
      }
      if (refusal != null) {
        flushWriter();
      }
    }
    unknownRows.addAll(updatedKeyWriter.flushRows());
  }

  /** The coordinator repeats the comparison, for the writes that follow {@code current}. */
  private void settleRow(Row row, KeyState current) throws IOException, InterruptedException {
    long bound = versionBounds.floorEntry(Slots.computeSlot(row.key())).getValue();
    if (requiresWrite(row, current, bound)) {
      long maxVersion = mode == WriteMode.BACKFILL ? Versions.computeBackfillVersion(bound) : bound;
      startAttempt(row, Math.max(maxVersion, current.version()));
    }
  }

  /**
   * Decides on a row that may have been sent in this segment. Returns true if it needs a plain
   * write, and otherwise settles it.
   */
  private boolean requiresWrite(Row row, KeyState current, long bound)
      throws IOException, InterruptedException {
    if (mode == WriteMode.FILL) {
      return requiresFill(row, current);
    }
    // An expiry is no write. But a backfill's version is too low to replace its result.
    long version =
        mode == WriteMode.BACKFILL ? current.version() : current.metadata().writeVersion();
    // A backfilled value proves that no ordinary write or delete of its key is committed.
    if (Versions.getStamp(version) <= bound
        || (Versions.isBackfill(version) && mode != WriteMode.BACKFILL)) {
      // A backfill would lose to an ordinary write or delete of any age.
      return mode != WriteMode.BACKFILL
          || !Versions.isWritten(version)
          || Versions.isBackfill(version);
    }
    if (Versions.isPurgeBound(version)) {
      return requiresWriteAfterPurge(row);
    }
    if (mode == WriteMode.DELETE ? current.hasValue() : !current.equalsRow()) {
      settleChangedRow(row, current.metadata(), bound);
    }
    return false;
  }

  private boolean requiresFill(Row row, KeyState current) {
    KeyMetadata metadata = current.metadata();
    if (current.equalsRow()) {
      if (current.mayStemFromUpdates()) {
        reportUndecidedRow(
            row, "equals its row, but may have got an atomic update while it was missing");
      }
      return false;
    } else if (Versions.isPurgeBound(metadata.writeVersion())) {
      return requiresWriteAfterPurge(row);
    } else if (Versions.isBackfill(metadata.writeVersion())) {
      // The row of an earlier restore, which a backfill cannot replace after a purge or a rewrite.
      return true;
    } else if (metadata.writeVersion() == Versions.NEVER_WRITTEN) {
      if (current.version() == Versions.NEVER_WRITTEN || purgedKeyPolicy == PurgedKeyPolicy.WRITE) {
        return true;
      }
      reportUndecidedRow(
          row,
          "was missing at an atomic update that may have deleted it; --purged-keys=write loads all such rows");
    } else if (Versions.isWritten(metadata.blindWriteVersion())) {
      settleSupersededRow(row, metadata);
    } else {
      reportUndecidedRow(
          row, "differs from its row, and may have got an atomic update while it was missing");
    }
    return false;
  }

  /** Settles a row that differs from its key, which was written or updated after {@code bound}. */
  private void settleChangedRow(Row row, KeyMetadata current, long bound)
      throws IOException, InterruptedException {
    if (mode == WriteMode.BACKFILL) {
      // No backfill can replace the key. BackfillCheck reports it if that loses the row.
      supersededRowCount++;
    } else if (current.blindWriteVersion() <= bound) {
      // Only updates followed the bound, and they built on an earlier row than this one.
      possibleWriteCount++;
      updatedKeyWriter.addRow(mode == WriteMode.DELETE ? row.toExpired() : row, bound);
    } else if (Versions.isUpperBound(current.blindWriteVersion())) {
      reportUndecidedRow(
          row,
          "has changed, and the cluster cannot tell whether that was an atomic update of its earlier value");
    } else {
      settleSupersededRow(row, current);
    }
  }

  /**
   * A write whose sequence number is not above the row's would have been refused after the row. An
   * update of the row keeps the number too, but only a restored row can be identified as its base.
   */
  private void settleSupersededRow(Row row, KeyMetadata current) {
    long sequence = current.attributes().sequence();
    long rowSequence = row.attributes().sequence();
    if (sequence == KeyAttributes.NO_SEQUENCE || sequence > rowSequence) {
      supersededRowCount++;
    } else if (sequence < rowSequence) {
      reportUndecidedRow(row, "was written with a lower sequence number than its row has");
    } else if (Versions.isBackfill(current.blindWriteVersion())) {
      supersededRowCount++;
    } else {
      reportUndecidedRow(
          row, "differs from its row, and may have been written with the same sequence number");
    }
  }

  private void reportUndecidedRow(Row row, String cause) {
    undecidedRowCount++;
    undecidedKeyListener.accept(Cells.quoteBytes(row.key()) + " " + cause);
  }

  private boolean requiresWriteAfterPurge(Row row) {
    if (mode == WriteMode.DELETE || mode == WriteMode.BACKFILL) {
      // A delete has nothing left to do, and the shard refuses a backfill with its own error.
      return mode == WriteMode.BACKFILL;
    }
    return switch (purgedKeyPolicy) {
      case WRITE -> true;
      case SKIP -> {
        skippedRowCount++;
        yield false;
      }
      case FAIL ->
          throw new IllegalStateException(
              "the key %s has no value, and tombstones were purged since its row may have been sent: either the row was never written, or a client deleted the key afterwards. To resume, run the command again with --purged-keys=write, which undoes such deletes, or --purged-keys=skip, which leaves all such rows out"
                  .formatted(Cells.quoteBytes(row.key())));
    };
  }

  private void startAttempt(Row fileRow, long maxReplacedVersion) throws InterruptedException {
    Row row = fileRow;
    if (!row.attributes().isEmpty()) {
      // A shard's clock may lead the Unix time. If either clock is in doubt, the shard decides.
      if (mode == WriteMode.REPLACE
          && row.isExpiredAt(runtime.getWallNanos())
          && row.isExpiredAt(versionBounds.floorEntry(Slots.computeSlot(row.key())).getValue())) {
        row = row.toExpired();
      }
      attributesByRowIndex.headMap(writer.getFirstUnfinishedRowIndex()).clear();
      attributesByRowIndex.put(attemptCount, row.attributes());
    }
    writer.setMaxReplacedVersion(maxReplacedVersion);
    switch (mode) {
      case REPLACE, FILL -> writer.writeRow(row.key(), row.value(), row.attributes());
      case BACKFILL -> writer.backfillRow(row.key(), row.value(), row.attributes());
      case DELETE -> writer.deleteRow(row.key());
    }
    attemptCount++;
    possibleWriteCount++;
  }

  private void recordFailure(long rowIndex, byte[] key, byte[] value, CurrantException error) {
    Row row = new Row(key, value, attributesByRowIndex.getOrDefault(rowIndex, KeyAttributes.NONE));
    if (error.getCode() == ErrorCode.UNKNOWN) {
      unknownRows.add(row);
      attemptExpiryNanos = runtime.getMonotonicNanos() + BulkWriter.WRITE_DEADLINE.toNanos();
    } else if (error.getReason() == ErrorReason.MAX_VERSION_EXCEEDED) {
      unknownRows.add(row);
      possibleWriteCount--;
    } else if (error.getReason() != ErrorReason.BACKFILL_AFTER_UPDATE) {
      // BackfillCheck lists the keys that have got that error, and the other rows go on.
      refusal = error;
      possibleWriteCount--;
    }
  }

  /** An attempt that arrives after its key was read would write its row a second time. */
  private void awaitAttemptExpiry() throws InterruptedException {
    runtime.sleepNanos(attemptExpiryNanos - runtime.getMonotonicNanos());
  }
}
