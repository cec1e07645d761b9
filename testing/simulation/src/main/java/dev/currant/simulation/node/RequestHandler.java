package dev.currant.simulation.node;

import dev.currant.core.api.ClientClockTracker;
import dev.currant.core.api.LeaseCursor;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One reader thread of a process. It calls the replica as the server does, except that it never
 * looks at the replica's state first: a replica that does not serve must refuse by itself.
 */
public final class RequestHandler {
  private static final double BULK_PROBABILITY = 0.1;

  private final SimulationContext context;
  private final RowStore rowStore;
  private final KeySpace keySpace;
  private final ProcessScheduler scheduler;
  private final Replica replica;
  private final double scanProbability;
  private final double quorumScanProbability;

  private final SimulatedThread thread;
  private final ReplicaReader reader;
  private final List<Exchange> batch = new ArrayList<>();
  private final List<Runnable> leaseRequests = new ArrayList<>();
  private final Set<Exchange> openExchanges = new LinkedHashSet<>();
  private final RequestOptions options = new RequestOptions();
  private final ReadResult result = new ReadResult();
  private final List<Exchange> batchedWrites = new ArrayList<>();
  private RowBatch batchedRows = new RowBatch(0);

  RequestHandler(Shard shard, ProcessScheduler scheduler, Replica replica, RowStore rowStore) {
    this.context = shard.getContext();
    this.rowStore = rowStore;
    this.keySpace = shard.getKeySpace();
    this.scheduler = scheduler;
    this.replica = replica;
    this.scanProbability = shard.getScenario().scanProbability;
    this.quorumScanProbability = shard.getScenario().quorumScanProbability;
    // TCP delays what a socket buffer cannot take, and drops nothing.
    this.thread = scheduler.createThread(Integer.MAX_VALUE, this::handleBatch);
    this.reader = replica.createReader(thread);
  }

  /** Returns the state that the node keeps for a new connection. */
  public ClientClockTracker acceptConnection() {
    return reader.createClientClockTracker();
  }

  public boolean isClosed() {
    return scheduler.isKilled();
  }

  /**
   * Puts a request into the socket buffer of the connection that {@code clockTracker} belongs to.
   */
  public void receiveRequest(Request request, ClientClockTracker clockTracker) {
    Exchange exchange = new Exchange(request, clockTracker);
    if (isClosed()) {
      exchange.resetConnection();
    } else {
      thread.offerInput(() -> batch.add(exchange));
      openExchanges.add(exchange);
    }
  }

  /** As {@link #receiveRequest}. {@code lostNanos} measures the request's client clock. */
  public void receiveLeaseRequest(
      LeaseCursor cursor, Consumer<RequestOptions> clockApplier, Consumer<LeaseGrant> onGrant) {
    Runnable answer =
        () -> {
          clockApplier.accept(options);
          onGrant.accept(reader.grantLease(cursor, options));
        };
    thread.execute(() -> leaseRequests.add(answer));
  }

  public void receiveClock(long clientClockNanos, ClientClockTracker clockTracker) {
    thread.execute(
        () -> {
          reader.beginPipeline();
          clockTracker.applyClientClock(clientClockNanos, options);
        });
  }

  void resetConnections() {
    openExchanges.forEach(Exchange::resetConnection);
    openExchanges.clear();
  }

  SimulatedThread getThread() {
    return thread;
  }

  private void handleBatch() {
    if (batch.isEmpty() && leaseRequests.isEmpty()) {
      return;
    }
    reader.beginPipeline();
    leaseRequests.forEach(Runnable::run);
    leaseRequests.clear();
    for (Exchange exchange : batch) {
      scheduler.passPreemptionPoint();
      if (!batchedWrites.isEmpty()
          && batchedWrites.getFirst().request.getBatchId() != exchange.request.getBatchId()) {
        submitBatchedRows();
      }
      handleExchange(exchange);
    }
    submitBatchedRows();
    batch.clear();
  }

  private void handleExchange(Exchange exchange) {
    Request request = exchange.request;
    options.tokenless = false;
    options.ttlMillis = 0;
    options.fallbackNanos = RequestOptions.NO_FALLBACK;
    request.copyOptionsTo(options);
    request.observeUnixMillis(replica.getUnixMillis());
    long clientClockNanos = request.getClientClockNanos();
    options.lostNanos = 0;
    options.provenByEcho = false;
    if (clientClockNanos != Request.NO_CLIENT_CLOCK) {
      exchange.clockTracker.applyClientClock(clientClockNanos, options);
    }
    byte[] key = keySpace.getKey(request.getKeyIndex());
    int slot = keySpace.getSlot(request.getKeyIndex());
    if (request.isWrite() && !replica.getSlotAccess().canWrite(slot)) {
      exchange.closeExchange();
      request.replyWithError(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
    } else if (request.getUpdate() != null) {
      batchedWrites.add(exchange);
      if (request.getBatchId() == Request.NO_BATCH) {
        submitBatchedRows();
      }
    } else if (request.getBatchId() != Request.NO_BATCH) {
      while (!batchedRows.tryAddRow(key, request.getValue(), slot)) {
        submitBatchedRows();
      }
      batchedWrites.add(exchange);
    } else if (request.isWrite()) {
      options.bulk = context.drawBoolean(BULK_PROBABILITY);
      replica.submitWrite(
          key, request.getValue(), options, exchange.createCallback(request::replyToWrite));
    } else if (!options.tokenless && !options.hasFallback() && drawScan()) {
      scanKey(key, exchange.createCallback(request::replyToRead));
    } else if (!reader.tryRead(key, 0, key.length, slot, options, result)) {
      reader.readAsync(key, slot, options, exchange.createCallback(request::replyToRead));
    } else {
      exchange.sendReply(result, request::replyToRead);
    }
  }

  private boolean drawScan() {
    return options.quorum
        ? quorumScanProbability > 0 && context.drawBoolean(quorumScanProbability)
        : options.confidence == 1 && context.drawBoolean(scanProbability);
  }

  private void submitBatchedRows() {
    if (batchedWrites.isEmpty()) {
      return;
    }
    List<RequestCallback<Long>> callbacks =
        batchedWrites.stream()
            .map(write -> write.<Long>createCallback(write.request::replyToWrite))
            .toList();
    if (batchedWrites.getFirst().request.getUpdate() != null) {
      UpdateGroup group =
          new UpdateGroup(batchedWrites.stream().map(write -> write.request).toList(), callbacks);
      replica.submitUpdates(
          keySpace.getKey(group.getKeyIndex()), group.listUpdates(), options, group);
      batchedWrites.clear();
      return;
    }
    replica.submitBatch(
        batchedRows,
        options,
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long batchVersion) {
            for (int index = 0; index < callbacks.size(); index++) {
              callbacks.get(index).onSuccess(EntryBatch.computeRowVersion(batchVersion, index));
            }
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            callbacks.forEach(callback -> callback.onFailure(code, message));
          }
        });
    batchedRows = new RowBatch(0);
    batchedWrites.clear();
  }

  /** Reads a key as a scan does: straight from the store, once the whole shard is current. */
  private void scanKey(byte[] key, RequestCallback<ReadResult> callback) {
    RequestOptions scanOptions = options.copyOptions();
    Consumer<@Nullable Row> rowConsumer =
        row -> {
          if (row == null) {
            callback.onFailure(ErrorCode.BUSY, "the row store refused the load");
            return;
          }
          boolean mayBePurged =
              row.valueLength == Row.NO_VALUE
                  && (row.version < replica.getPurgeBound()
                      || replica.getSlotAccess().getInheritedReaderClock(Slots.computeSlot(key))
                          > 0);
          if (mayBePurged
              || (row.hasDeadline() && reader.mayHaveExpired(row.toEntry(key), scanOptions))) {
            // A scan reports no version for a purged key, and reads an overdue row again.
            thread.execute(
                () -> {
                  reader.beginPipeline();
                  reader.readAsync(key, Slots.computeSlot(key), scanOptions, callback);
                });
            return;
          }
          ReadResult scanResult = new ReadResult();
          scanResult.row = row;
          scanResult.confidence = 1;
          scanResult.path = scanOptions.quorum ? ReadPath.QUORUM : ReadPath.WATERMARK;
          callback.onSuccess(scanResult);
        };
    reader.awaitCurrentShard(
        options,
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long sessionClock) {
            SlotAccess access = replica.getSlotAccess();
            int slot = Slots.computeSlot(key);
            int epoch = access.getEpoch(slot);
            boolean wasReadable = access.canRead(slot);
            rowStore.loadRow(
                key,
                row -> {
                  if (wasReadable && access.canRead(slot) && access.getEpoch(slot) == epoch) {
                    rowConsumer.accept(row);
                  } else {
                    callback.onFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
                  }
                });
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            callback.onFailure(code, "scan: " + message);
          }
        });
  }

  private interface ReplyFunction<T> {
    void sendReply(T outcome, long sessionClock);
  }

  /** A request that has arrived and awaits its only reply. */
  private final class Exchange {
    private final Request request;
    private final ClientClockTracker clockTracker;

    Exchange(Request request, ClientClockTracker clockTracker) {
      this.request = request;
      this.clockTracker = clockTracker;
    }

    <T> RequestCallback<T> createCallback(ReplyFunction<T> replyFunction) {
      return new RequestCallback<>() {
        @Override
        public void onSuccess(T outcome) {
          sendReply(outcome, replyFunction);
        }

        @Override
        public void onFailure(ErrorCode code, String message) {
          closeExchange();
          request.replyWithError(code, message);
        }
      };
    }

    <T> void sendReply(T outcome, ReplyFunction<T> replyFunction) {
      long sessionClock = replica.getSessionClock();
      closeExchange();
      request.receiveFenceClock(replica.getSlotAccess().getFenceClock());
      replyFunction.sendReply(outcome, sessionClock);
    }

    void resetConnection() {
      request.replyWithError(
          request.isWrite() ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE,
          "the connection was reset");
    }

    private void closeExchange() {
      if (!openExchanges.remove(this)) {
        throw new IllegalStateException("the replica gave one request two outcomes");
      }
    }
  }
}
