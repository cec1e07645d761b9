package dev.currant.bench.load;

import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.measure.ErrorCounter;
import dev.currant.bench.measure.Recorder;
import dev.currant.bench.measure.RequestSample;
import dev.currant.client.BatchResult;
import dev.currant.client.BulkWriter;
import dev.currant.client.ClientStatistics;
import dev.currant.client.Commands;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.client.WriteResult;
import dev.currant.history.Operation;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ReadPath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A client in one region that records all that it sends and receives. Thread-safe. */
final class RecordingClient implements AutoCloseable {
  /** The version that a failed write completes with. */
  static final long FAILED = -1;

  /**
   * The context of one request.
   *
   * @param trafficIndex the entry that its latency counts for, or {@link RequestSample#UNMEASURED}
   */
  record Call(
      Commands commands,
      int sessionId,
      RequestOptions options,
      int trafficIndex,
      long scheduledNanos) {}

  private final CurrantClient client;
  private final int regionIndex;
  private final Dataset dataset;
  private final Recorder recorder;
  private final ErrorCounter errors;

  RecordingClient(CurrantClient client, int regionIndex, Dataset dataset, Analyzer analyzer) {
    this.client = client;
    this.regionIndex = regionIndex;
    this.dataset = dataset;
    this.recorder = analyzer.createRecorder();
    this.errors = analyzer.getErrors();
  }

  ClientStatistics getStatistics() {
    return client.getStatistics();
  }

  Session createSession() {
    return client.createSession();
  }

  /** Returns a call in the client's default session, whose id is the region's index. */
  Call createCall(RequestOptions options, int trafficIndex, long scheduledNanos) {
    return new Call(client, regionIndex, options, trafficIndex, scheduledNanos);
  }

  /** Returns a call without a session or a latency sample. */
  Call createUnmeasuredCall(RequestOptions options) {
    return new Call(createSession(), Operation.NO_SESSION, options, RequestSample.UNMEASURED, 0);
  }

  /** Reads one key or a page. The future holds each item's result, or null for a failed item. */
  CompletableFuture<@Nullable ReadResult[]> sendRead(
      Call call, int[] keyIndexes, ReadRecord.Mode mode) {
    byte[][] keys = new byte[keyIndexes.length][];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = dataset.createKey(keyIndexes[index]);
    }
    BitSet shards = dataset.findShards(keys);
    long sentNanos = recorder.startRequest();
    CompletableFuture<@Nullable ReadResult[]> results =
        keys.length == 1
            ? call.commands().getAsync(keys[0], call.options()).handle(this::unpackResult)
            : call.commands()
                .getBatchAsync(keys, call.options())
                .handle((batch, failure) -> unpackBatch(batch, failure, keys.length));
    return results.whenComplete(
        (items, _) -> recordRead(call, keyIndexes, mode, shards, sentNanos, items));
  }

  /** Writes or deletes one key. The future holds the version, or {@link #FAILED}. */
  CompletableFuture<Long> sendWrite(Call call, int keyIndex, boolean isDelete) {
    byte[] key = dataset.createKey(keyIndex);
    int writeId = dataset.allocateWriteId();
    long sentNanos = recorder.startRequest();
    CompletableFuture<WriteResult> reply =
        isDelete
            ? call.commands().deleteAsync(key, call.options())
            : call.commands().setAsync(key, dataset.createValue(keyIndex, writeId), call.options());
    return reply.handle(
        (result, failure) -> {
          long receivedNanos = System.nanoTime();
          long version = result == null ? FAILED : result.version();
          var write =
              new WriteRecord(
                  sentNanos,
                  receivedNanos,
                  keyIndex,
                  call.sessionId(),
                  writeId,
                  isDelete,
                  classifyOutcome(failure),
                  version);
          recorder.addWrite(write);
          countFailure(failure);
          recorder.finishRequest(
              new RequestSample(
                  call.trafficIndex(),
                  regionIndex,
                  true,
                  call.scheduledNanos(),
                  sentNanos,
                  receivedNanos,
                  dataset.findShards(key),
                  1,
                  result == null ? 1 : 0,
                  0,
                  0,
                  0));
          return version;
        });
  }

  /**
   * Writes catalog values in batches, outside the history. Returns the keys that are not committed.
   */
  IntList writeCatalogKeys(int keyCount, IntUnaryOperator keyIndexes) throws InterruptedException {
    IntList failedKeyIndexes = new IntArrayList();
    BulkWriter writer =
        client.createBulkWriter(
            (rowIndex, _, _, error) -> {
              countFailure(error);
              failedKeyIndexes.add(keyIndexes.applyAsInt((int) rowIndex));
            });
    for (int index = 0; index < keyCount; index++) {
      int keyIndex = keyIndexes.applyAsInt(index);
      writer.writeRow(dataset.createKey(keyIndex), dataset.createCatalogValue(keyIndex));
    }
    writer.flushRows();
    return failedKeyIndexes;
  }

  @Override
  public void close() {
    client.close();
  }

  private void recordRead(
      Call call,
      int[] keyIndexes,
      ReadRecord.Mode mode,
      BitSet shards,
      long sentNanos,
      @Nullable ReadResult[] items) {
    long receivedNanos = System.nanoTime();
    int failedCount = 0;
    int estimateCount = 0;
    int quorumCount = 0;
    int leaseCount = 0;
    for (int index = 0; index < items.length; index++) {
      ReadResult item = items[index];
      if (item == null) {
        failedCount++;
        continue;
      }
      estimateCount += item.getPath() == ReadPath.ESTIMATE ? 1 : 0;
      quorumCount += item.getPath() == ReadPath.QUORUM ? 1 : 0;
      leaseCount += item.getPath() == ReadPath.LEASE ? 1 : 0;
      recorder.addRead(
          new ReadRecord(
              sentNanos,
              receivedNanos,
              keyIndexes[index],
              call.sessionId(),
              regionIndex,
              mode,
              call.options().getConfidence(),
              dataset.identifyValue(keyIndexes[index], item.getValue()),
              item.getVersion(),
              item.getConfidence(),
              item.getPath()));
    }
    recorder.finishRequest(
        new RequestSample(
            call.trafficIndex(),
            regionIndex,
            false,
            call.scheduledNanos(),
            sentNanos,
            receivedNanos,
            shards,
            items.length,
            failedCount,
            estimateCount,
            quorumCount,
            leaseCount));
  }

  private @Nullable ReadResult[] unpackResult(
      @Nullable ReadResult result, @Nullable Throwable failure) {
    countFailure(failure);
    return new @Nullable ReadResult[] {result};
  }

  private @Nullable ReadResult[] unpackBatch(
      @Nullable BatchResult batch, @Nullable Throwable failure, int itemCount) {
    @Nullable ReadResult[] items = new ReadResult[itemCount];
    for (int index = 0; index < itemCount; index++) {
      Throwable error = batch == null ? failure : batch.getError(index);
      countFailure(error);
      items[index] = batch == null || error != null ? null : batch.getResult(index);
    }
    return items;
  }

  private void countFailure(@Nullable Throwable failure) {
    if (failure != null) {
      errors.addError(failure);
    }
  }

  private static WriteRecord.Outcome classifyOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      return WriteRecord.Outcome.ACKNOWLEDGED;
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    boolean isRejected =
        cause instanceof CurrantException.UnavailableException
            || cause instanceof CurrantException.BusyException;
    return isRejected ? WriteRecord.Outcome.REJECTED : WriteRecord.Outcome.UNKNOWN;
  }
}
