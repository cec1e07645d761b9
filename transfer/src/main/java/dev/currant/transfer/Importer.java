package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.protocol.KeyHash;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of an import, restore or bulk deletion: resumes from the checkpoint, and keeps it
 * current. The package's documentation describes segments.
 */
public final class Importer {
  /** A checkpoint reserves whole batches. A rerun reads their keys before it writes them. */
  static final int BATCH_ROW_COUNT = 32_768;

  /** Part of a checkpoint's meaning: no row past this many of its segment has been sent. */
  private static final int MAX_SEGMENT_ROW_COUNT = 1 << 20;

  /** Keeps a segment's bounds far younger than the tombstones that are purged. */
  private static final long MAX_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The outcome of a complete run.
   *
   * @param rowCount the file's valid rows, including the other counts
   * @param resumedRowCount the rows that an earlier run had confirmed
   * @param supersededRowCount the rows not sent again because their keys hold a later write
   * @param skippedRowCount the rows that {@link PurgedKeyPolicy#SKIP} left out
   * @param undecidedRowCount the rows of all runs that may never have been applied, and whose keys
   *     were reported
   * @param startBounds by the first slot of each range, its clock before the job's first row
   */
  public record Summary(
      long rowCount,
      long resumedRowCount,
      long supersededRowCount,
      long skippedRowCount,
      long undecidedRowCount,
      NavigableMap<Integer, Long> startBounds) {}

  /**
   * The options of a run.
   *
   * @param maxRowsPerSecond 0 for no limit
   * @param trustsRemovedShards whether to continue although a reshard has removed a shard, whose
   *     generation can no longer be checked below feature level 3
   * @param undecidedKeyListener gets one line for each key whose row may never have been applied
   */
  public record Options(
      WriteMode mode,
      PurgedKeyPolicy purgedKeyPolicy,
      long maxRowsPerSecond,
      boolean trustsRemovedShards,
      Consumer<String> undecidedKeyListener) {}

  private final TransferRuntime runtime;
  private final ClusterReader cluster;
  private final RowSender sender;
  private final ImportJob job;
  private final CheckpointWriter checkpointWriter;
  private final boolean trustsRemovedShards;
  private final RateLimiter rateLimiter;
  private final int batchRowCount;

  /** Equal hashes of different keys only end a segment early, at the same row in every run. */
  private final Set<Long> segmentKeyHashes = new HashSet<>();

  /**
   * By row count, from the segment's start to the end of the read-ahead, whose thread adds them.
   */
  private final NavigableMap<Long, BatchBoundary> batchBoundaries = new ConcurrentSkipListMap<>();

  /** The last key of {@code batchBoundaries}, which is too slow to look up for every row. */
  private volatile long filteredRowCount;

  private GenerationCheck generationCheck = new GenerationCheck(List.of(), List.of(), null, null);
  private NavigableMap<Integer, Long> startBounds = new TreeMap<>();
  private long segmentStartIndex;
  private long segmentEndNanos;
  private long rowCount;

  /** The reserved count of the newest checkpoint, whose write may still be in flight. */
  private long requestedRowCount;

  private long checkpointNanos;

  public Importer(CurrantClient client, TransferRuntime runtime, ImportJob job, Options options) {
    this(client, runtime, job, options, BATCH_ROW_COUNT);
  }

  /** As above, with batches of {@code batchRowCount} rows. */
  public Importer(
      CurrantClient client,
      TransferRuntime runtime,
      ImportJob job,
      Options options,
      int batchRowCount) {
    this.runtime = runtime;
    this.cluster = new ClusterReader(client, runtime);
    this.sender =
        new RowSender(
            client,
            runtime,
            options.mode(),
            options.purgedKeyPolicy(),
            options.undecidedKeyListener());
    this.job = job;
    this.checkpointWriter = new CheckpointWriter(job.getCheckpointRow(), runtime);
    sender.setLease(checkpointWriter);
    this.trustsRemovedShards = options.trustsRemovedShards();
    this.batchRowCount = batchRowCount;
    this.rateLimiter = new RateLimiter(runtime, options.maxRowsPerSecond());
    this.segmentEndNanos = runtime.getMonotonicNanos();
  }

  /**
   * Saves all rows. The caller deletes the job's record once it needs no rerun.
   *
   * @throws IllegalStateException if the job cannot continue without a decision of the operator
   */
  public Summary importRows(RowReader source) throws IOException, InterruptedException {
    beginRun();
    Checkpoint checkpoint = job.getStartCheckpoint();
    ReadAheadReader parser = new ReadAheadReader(source, runtime, "currant-parser");
    LastRowFilter filter =
        new LastRowFilter(parser, batchRowCount, checkpoint.batchBoundaries(), this::addBoundary);
    try (parser;
        ReadAheadReader reader = new ReadAheadReader(filter, runtime, "currant-filter")) {
      Row row = job.isResumed() ? resumeImport(reader, checkpoint) : reader.readRow();
      for (; row != null; row = reader.readRow()) {
        sendRow(row);
      }
      confirmAllRows();
    } catch (IllegalArgumentException exception) {
      confirmAllRows();
      throw new IllegalArgumentException(
          exception.getMessage() + "; the valid rows before it are saved", exception);
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    } catch (IOException exception) {
      if (sender.isSegmentRefused()) {
        cancelReservation(exception);
      }
      throw exception;
    }
    return new Summary(
        filter.getInputRowCount(),
        checkpoint.confirmedRowCount(),
        sender.getSupersededRowCount(),
        sender.getSkippedRowCount(),
        countUndecidedRows(),
        startBounds);
  }

  private long countUndecidedRows() {
    return job.getStartCheckpoint().undecidedRowCount() + sender.getUndecidedRowCount();
  }

  /** Returns once the job is recorded, and no attempt of an earlier run can be accepted. */
  private void beginRun() throws IOException, InterruptedException {
    if (!tryAcquireJob(job.mayHaveAttemptsInFlight())) {
      // The last checkpoint of a killed run can arrive late. A live run keeps writing further ones.
      job.adoptLateCheckpoint();
      if (!tryAcquireJob(/* awaitsLeaseEnd= */ true)) {
        throw ImportJob.createConcurrentRunException();
      }
    }
  }

  /** Returns false if another run has changed the checkpoint since this one read it. */
  private boolean tryAcquireJob(boolean awaitsLeaseEnd) throws IOException, InterruptedException {
    checkStartGenerations();
    acceptKnownLosses();
    if (!job.tryBeginRun()) {
      return false;
    }
    if (awaitsLeaseEnd) {
      runtime.sleepNanos(BulkWriter.WRITE_DEADLINE.toNanos());
    }
    return checkpointWriter.tryWriteCheckpoint(job.getStartCheckpoint());
  }

  private void checkStartGenerations() throws IOException, InterruptedException {
    if (!job.isResumed()) {
      generationCheck = GenerationCheck.fetchInitialCheck(cluster);
      return;
    }
    Checkpoint checkpoint = job.getStartCheckpoint();
    generationCheck =
        new GenerationCheck(
            checkpoint.generations(),
            Objects.requireNonNullElse(checkpoint.formerGenerations(), List.of()),
            checkpoint.removalStep(),
            checkpoint.knownLosses());
    generationCheck.checkCluster(cluster, trustsRemovedShards);
  }

  private void addBoundary(BatchBoundary boundary) {
    batchBoundaries.put(boundary.rowCount(), boundary);
    filteredRowCount = boundary.rowCount();
  }

  /**
   * Passes the rows that the interrupted run may have sent to the sender, and returns the next row.
   * The checkpoint stays as it is until they are all settled, so this can be repeated.
   */
  private @Nullable Row resumeImport(RowReader reader, Checkpoint checkpoint)
      throws IOException, InterruptedException {
    segmentStartIndex = checkpoint.segmentStartIndex();
    rowCount = checkpoint.batchBoundaries().getFirst().rowCount();
    startBounds = Objects.requireNonNullElse(checkpoint.startBounds(), checkpoint.versionBounds());
    sender.resumeSegment(checkpoint.versionBounds());
    Row row = reader.readRow();
    while (row != null
        && rowCount < checkpoint.reservedRowCount()
        && (rowCount < segmentStartIndex || tryAddToSegment(row))) {
      if (rowCount >= checkpoint.confirmedRowCount()) {
        rateLimiter.awaitSendTime();
        sender.resendRow(row);
      }
      rowCount++;
      row = reader.readRow();
    }
    return row;
  }

  private void sendRow(Row row) throws IOException, InterruptedException {
    long nowNanos = rateLimiter.awaitSendTime();
    if (nowNanos - segmentEndNanos >= 0 || !tryAddToSegment(row)) {
      startSegment(row);
    }
    boolean isCheckpointDue =
        filteredRowCount > requestedRowCount
            || nowNanos - checkpointNanos > CHECKPOINT_INTERVAL_NANOS;
    if (rowCount >= requestedRowCount || (isCheckpointDue && !checkpointWriter.isWriteInFlight())) {
      checkpointWriter.startWrite(
          createCheckpoint(rowCount - sender.getUnconfirmedRowCount(), filteredRowCount));
    }
    if (rowCount >= checkpointWriter.getReservedRowCount()) {
      checkpointWriter.finishWrite();
    }
    sender.sendRow(row);
    rowCount++;
  }

  private void startSegment(Row firstRow) throws IOException, InterruptedException {
    sender.startSegment();
    startBounds = startBounds.isEmpty() ? sender.getVersionBounds() : startBounds;
    checkGenerations();
    segmentStartIndex = rowCount;
    segmentEndNanos = runtime.getMonotonicNanos() + MAX_SEGMENT_NANOS;
    segmentKeyHashes.clear();
    tryAddToSegment(firstRow);
    batchBoundaries.headMap(batchBoundaries.floorKey(rowCount)).clear();
    checkpointWriter.writeCheckpoint(createCheckpoint(rowCount, filteredRowCount));
  }

  private boolean tryAddToSegment(Row row) {
    return segmentKeyHashes.size() < MAX_SEGMENT_ROW_COUNT
        && segmentKeyHashes.add(KeyHash.hashKey(row.key()));
  }

  private void confirmAllRows() throws IOException, InterruptedException {
    sender.flushRows();
    checkGenerations();
    checkpointWriter.writeCheckpoint(createCheckpoint(rowCount, rowCount));
  }

  private void checkGenerations() throws IOException, InterruptedException {
    generationCheck.checkCluster(cluster, trustsRemovedShards);
    acceptKnownLosses();
  }

  /** {@link BackfillCheck#requireWholeHistory} has refused them, unless the operator agreed. */
  private void acceptKnownLosses() {
    if (generationCheck.getKnownLosses() != null && generationCheck.hasEarlierLoss()) {
      sender.allowBackfillsAfterLoss();
    }
  }

  /** Records that no row of the segment was written, so that a rerun need not read their keys. */
  private void cancelReservation(IOException refusal) throws InterruptedException {
    try {
      checkpointWriter.writeCheckpoint(createCheckpoint(segmentStartIndex, segmentStartIndex));
    } catch (IOException exception) {
      refusal.addSuppressed(exception);
    }
  }

  private Checkpoint createCheckpoint(long confirmedRowCount, long reservedRowCount) {
    requestedRowCount = reservedRowCount;
    checkpointNanos = runtime.getMonotonicNanos();
    return new Checkpoint(
        segmentStartIndex,
        confirmedRowCount,
        reservedRowCount,
        sender.getVersionBounds(),
        List.copyOf(batchBoundaries.values()),
        generationCheck.getCurrentGenerations(),
        generationCheck.listFormerGenerations(),
        generationCheck.getRemovalStep(),
        generationCheck.getKnownLosses(),
        confirmedRowCount < reservedRowCount,
        countUndecidedRows(),
        startBounds);
  }
}
