package dev.currant.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.stock.StockClient;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.Update;
import dev.currant.client.UpdateResult;
import dev.currant.history.WriteRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sells the stock of one {@code checkout} traffic entry, and checks the replies. Thread-safe. */
final class CheckoutSource {
  private static final Update<Long> DECREMENT = Update.incrementValue(-1, 0, Long.MAX_VALUE);
  private static final RequestOptions SETUP_OPTIONS =
      RequestOptions.DEFAULT.withQuorum(true).withDeadline(Duration.ofSeconds(30));

  private final Traffic traffic;
  private final RecordingClient setupClient;
  private final byte[] key;
  private final StockLedger ledger;

  /** Each decrement in flight holds one permit. */
  private final Semaphore decrementPermits = new Semaphore(Integer.MAX_VALUE);

  CheckoutSource(Traffic traffic, ClientSet clients) {
    this.traffic = traffic;
    this.setupClient = clients.getClient(clients.listRegionIndexes().getFirst());
    this.key = setupClient.createKey(traffic.computeStockKeyIndex());
    this.ledger = new StockLedger(traffic.stock());
  }

  void writeStock() {
    setupClient
        .createSession()
        .set(key, Integer.toString(traffic.stock()).getBytes(US_ASCII), SETUP_OPTIONS);
  }

  CompletableFuture<?> sendDecrement(RecordingClient client, RecordingClient.Call call) {
    long ceiling = ledger.getCeiling();
    decrementPermits.acquireUninterruptibly();
    return client
        .measureRequest(
            call,
            key,
            /* isWrite= */ true,
            () -> {
              CompletableFuture<Long> reply =
                  call.mode() == ClientMode.JAVA
                      ? call.commands()
                          .updateAsync(key, DECREMENT, call.options())
                          .thenApply(UpdateResult::value)
                      : client.getStockClient(call).decrementToZero(key);
              return reply.handle((unit, failure) -> recordDecrement(ceiling, unit, failure));
            })
        .whenComplete((_, _) -> decrementPermits.release());
  }

  CompletableFuture<?> sendRead(RecordingClient client, RecordingClient.Call call) {
    long ceiling = ledger.getCeiling();
    return client.measureRequest(
        call,
        key,
        /* isWrite= */ false,
        () ->
            call.mode() == ClientMode.JAVA
                ? call.commands()
                    .getAsync(key, call.options())
                    .thenAccept(
                        read ->
                            ledger.recordRead(
                                ceiling, parseCount(read.getValue()), read.getConfidence() == 1))
                : client
                    .getStockClient(call)
                    .readValues(new byte[][] {key}, /* timer= */ null)
                    .thenAccept(values -> ledger.recordRead(ceiling, parseCount(values[0]), true)));
  }

  /** Call it once, when no thread sends any more. */
  void waitForDecrements() {
    decrementPermits.acquireUninterruptibly(Integer.MAX_VALUE);
  }

  /** Reads the counter. Call it after the decrements of all processes have ended. */
  StockLedger.Part finishSale() {
    byte[] remaining = setupClient.createSession().get(key, SETUP_OPTIONS).getValue();
    return ledger.exportPart(traffic.name(), parseCount(remaining));
  }

  /** Returns whether a unit was sold. Rethrows any failure but {@code CONFLICT}. */
  private boolean recordDecrement(long ceiling, Long unit, @Nullable Throwable failure) {
    if (failure == null) {
      ledger.recordSale(ceiling, unit);
      return true;
    }

    Throwable cause = RecordingClient.unwrapFailure(failure);
    if (cause instanceof CurrantException.ConflictException || StockClient.isConflict(cause)) {
      ledger.recordConflict();
      return false;
    } else if (RecordingClient.classifyOutcome(cause) == WriteRecord.Outcome.UNKNOWN) {
      ledger.recordUnknownOutcome();
    }
    throw new CompletionException(cause);
  }

  /** Returns -1, which the ledger rejects, for a missing key. */
  private static long parseCount(byte @Nullable [] value) {
    return value == null ? -1 : Long.parseLong(new String(value, US_ASCII));
  }
}
