package dev.currant.bench.load;

import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.measure.ErrorCounter;
import dev.currant.bench.measure.Recorder;
import dev.currant.bench.measure.RequestSample;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.stages.ReadTimer;
import dev.currant.bench.stages.StageSampler;
import dev.currant.bench.stock.StockClient;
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
import dev.currant.client.internal.trace.RequestTrace;
import dev.currant.client.internal.trace.TraceableReads;
import dev.currant.history.Operation;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ReadPath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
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
      ClientMode mode,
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
  private final StageSampler stages;
  private final PlainReader plainReader;
  private final Map<ClientMode, StockClient> stockClients = new EnumMap<>(ClientMode.class);

  RecordingClient(CurrantClient client, int regionIndex, Dataset dataset, Analyzer analyzer) {
    this.client = client;
    this.regionIndex = regionIndex;
    this.dataset = dataset;
    this.recorder = analyzer.createRecorder();
    this.errors = analyzer.getErrors();
    this.stages = analyzer.getStages();
    this.plainReader = new PlainReader(regionIndex, dataset, recorder, errors, stages);
  }

  /** Takes over the client for calls in {@code mode}. Call it before any request is sent. */
  void addStockClient(ClientMode mode, StockClient stockClient) {
    stockClients.put(mode, stockClient);
  }

  ClientStatistics getStatistics() {
    return client.getStatistics();
  }

  Session createSession() {
    return client.createSession();
  }

  /** Returns a call. The Java client's default session has the region's index as its id. */
  Call createCall(ClientMode mode, RequestOptions options, int trafficIndex, long scheduledNanos) {
    return new Call(
        mode,
        client,
        mode == ClientMode.JAVA ? regionIndex : Operation.NO_SESSION,
        options,
        trafficIndex,
        scheduledNanos);
  }

  /** Returns a call without a session or a latency sample. */
  Call createUnmeasuredCall(RequestOptions options) {
    return new Call(
        ClientMode.JAVA,
        createSession(),
        Operation.NO_SESSION,
        options,
        RequestSample.UNMEASURED,
        0);
  }

  /** Reads one key or a page. */
  CompletableFuture<?> sendRead(Call call, int[] keyIndexes, ReadRecord.Mode mode) {
    return call.mode() == ClientMode.JAVA
        ? sendJavaRead(call, keyIndexes, mode)
        : plainReader.sendRead(
            getStockClient(call), keyIndexes, call.trafficIndex(), call.scheduledNanos());
  }

  /** The future holds each item's result, or null for a failed item. */
  CompletableFuture<@Nullable ReadResult[]> sendJavaRead(
      Call call, int[] keyIndexes, ReadRecord.Mode mode) {
    byte[][] keys = dataset.createKeys(keyIndexes);
    BitSet shards = dataset.findShards(keys);
    ReadTimer timer = call.trafficIndex() == RequestSample.UNMEASURED ? null : stages.sampleRead();
    Consumer<RequestTrace> traceListener = timer == null ? null : timer::recordTrace;
    TraceableReads reads = (TraceableReads) call.commands();
    long sentNanos = recorder.startRequest();
    CompletableFuture<@Nullable ReadResult[]> results =
        keys.length == 1
            ? reads.getAsync(keys[0], call.options(), traceListener).handle(this::unpackResult)
            : reads
                .getBatchAsync(keys, call.options(), traceListener)
                .handle((batch, failure) -> unpackBatch(batch, failure, keys.length));
    return results.whenComplete(
        (items, _) -> recordRead(call, keyIndexes, mode, shards, sentNanos, timer, items));
  }

  /** Writes or deletes one key. The future holds the version, or {@link #FAILED}. */
  CompletableFuture<Long> sendWrite(Call call, int keyIndex, boolean isDelete) {
    byte[] key = dataset.createKey(keyIndex);
    int writeId = dataset.allocateWriteId();
    byte[] value = isDelete ? null : dataset.createValue(keyIndex, writeId);
    long sentNanos = recorder.startRequest();
    return writeValue(call, key, value)
        .handle(
            (result, failure) -> {
              long receivedNanos = System.nanoTime();
              long version = result == null ? FAILED : result;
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
              finishRequest(call, key, /* isWrite= */ true, sentNanos, receivedNanos, failure);
              return version;
            });
  }

  byte[] createKey(int keyIndex) {
    return dataset.createKey(keyIndex);
  }

  /** Times a request on one key outside the history. The future succeeds even if that fails. */
  CompletableFuture<?> measureRequest(
      Call call, byte[] key, boolean isWrite, Supplier<CompletableFuture<?>> sender) {
    long sentNanos = recorder.startRequest();
    return sender
        .get()
        .handle(
            (_, failure) -> {
              finishRequest(call, key, isWrite, sentNanos, System.nanoTime(), failure);
              return failure == null;
            });
  }

  private void finishRequest(
      Call call,
      byte[] key,
      boolean isWrite,
      long sentNanos,
      long receivedNanos,
      @Nullable Throwable failure) {
    countFailure(failure);
    recorder.finishRequest(
        new RequestSample(
            call.trafficIndex(),
            regionIndex,
            isWrite,
            call.scheduledNanos(),
            sentNanos,
            receivedNanos,
            dataset.findShards(key),
            1,
            failure == null ? 0 : 1,
            0,
            0,
            0));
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
    stockClients.values().forEach(StockClient::close);
    client.close();
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNull(failure.getCause())
        : failure;
  }

  StockClient getStockClient(Call call) {
    return Objects.requireNonNull(stockClients.get(call.mode()));
  }

  private CompletableFuture<Long> writeValue(Call call, byte[] key, byte @Nullable [] value) {
    if (call.mode() != ClientMode.JAVA) {
      return getStockClient(call).writeValue(key, value);
    }
    CompletableFuture<WriteResult> reply =
        value == null
            ? call.commands().deleteAsync(key, call.options())
            : call.commands().setAsync(key, value, call.options());
    return reply.thenApply(WriteResult::version);
  }

  private void recordRead(
      Call call,
      int[] keyIndexes,
      ReadRecord.Mode mode,
      BitSet shards,
      long sentNanos,
      @Nullable ReadTimer timer,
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
      estimateCount +=
          item.getPath() == ReadPath.ESTIMATE || item.getPath() == ReadPath.FALLBACK ? 1 : 0;
      quorumCount += item.getPath() == ReadPath.QUORUM ? 1 : 0;
      leaseCount += item.getPath() == ReadPath.LEASE ? 1 : 0;
      var read =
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
              item.getPath());
      recorder.addRead(
          call.options().getFallbackMillis() == RequestOptions.NO_FALLBACK
              ? read
              : read.permitFallback());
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
    if (timer != null) {
      stages.addRead(
          timer,
          new StageSampler.Read(
              "java",
              regionIndex,
              items.length,
              failedCount > 0,
              call.scheduledNanos(),
              sentNanos,
              receivedNanos));
    }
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
      errors.addError(unwrapFailure(failure));
    }
  }

  static WriteRecord.Outcome classifyOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      return WriteRecord.Outcome.ACKNOWLEDGED;
    }
    Throwable cause = unwrapFailure(failure);
    boolean isRejected =
        cause instanceof CurrantException.UnavailableException
            || cause instanceof CurrantException.BusyException
            || StockClient.isRejection(cause);
    return isRejected ? WriteRecord.Outcome.REJECTED : WriteRecord.Outcome.UNKNOWN;
  }
}
