package dev.currant.transfer;

import dev.currant.client.BatchResult;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Reads that are never stale, repeated while the cluster is overloaded or failing over. */
final class ClusterReader {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(10));
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int PAGE_ROW_COUNT = 10_000;

  /** The stored values of one batch must fit into the heap, whatever the size of the rows. */
  private static final int MAX_BATCH_KEY_COUNT = 250;

  /** What a row's key holds. {@code equalsRow} compares the values. */
  record KeyState(long version, boolean hasValue, boolean equalsRow) {}

  @FunctionalInterface
  interface PageVisitor {
    void visitPage(ScanPage page) throws IOException;
  }

  private final CurrantClient client;

  ClusterReader(CurrantClient client) {
    this.client = client;
  }

  NavigableMap<Integer, Long> fetchVersionBounds() throws IOException, InterruptedException {
    return retryCall(() -> client.fetchVersionBounds(OPTIONS));
  }

  /** Returns the current state of each row's key. */
  List<KeyState> readKeys(List<Row> rows) throws IOException, InterruptedException {
    return readBatches(rows, OPTIONS);
  }

  /** As {@link #readKeys(List)}, but also finds committed writes that were never acknowledged. */
  List<KeyState> readKeysByQuorum(List<Row> rows) throws IOException, InterruptedException {
    return readBatches(rows, OPTIONS.withQuorum(true));
  }

  private List<KeyState> readBatches(List<Row> rows, RequestOptions options)
      throws IOException, InterruptedException {
    List<KeyState> states = new ArrayList<>();
    AtomicInteger keyLimit = new AtomicInteger(MAX_BATCH_KEY_COUNT);
    while (states.size() < rows.size()) {
      List<Row> unreadRows = rows.subList(states.size(), rows.size());
      states.addAll(retryCall(() -> readFirstRows(unreadRows, keyLimit, options)));
    }
    return states;
  }

  /** Lowers {@code keyLimit} if the values may exceed the deadline or the node's memory. */
  private List<KeyState> readFirstRows(
      List<Row> rows, AtomicInteger keyLimit, RequestOptions options) {
    try {
      return readBatch(rows.subList(0, Math.min(rows.size(), keyLimit.get())), options);
    } catch (CurrantException.DeadlineException | CurrantException.BusyException exception) {
      keyLimit.set(Math.ceilDiv(keyLimit.get(), 4));
      throw exception;
    }
  }

  private List<KeyState> readBatch(List<Row> rows, RequestOptions options) {
    BatchResult batch =
        client.getBatch(rows.stream().map(Row::key).toArray(byte[][]::new), options);
    List<KeyState> states = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      ReadResult result = batch.getResult(index);
      byte[] value = result.getValue();
      states.add(
          new KeyState(
              result.getVersion(), value != null, Arrays.equals(value, rows.get(index).value())));
    }
    return states;
  }

  /** Visits every page in order. The next page travels while the visitor runs. */
  void scanCluster(PageVisitor visitor) throws IOException, InterruptedException {
    ScanPage page = readPage(0);
    while (page.nextCursor() != 0) {
      CompletableFuture<ScanPage> next =
          client.scanAsync(page.nextCursor(), PAGE_ROW_COUNT, OPTIONS);
      visitor.visitPage(page);
      try {
        page = next.get();
      } catch (ExecutionException exception) {
        page = readPage(page.nextCursor());
      }
    }
    visitor.visitPage(page);
  }

  ScanPage readPage(long cursor) throws IOException, InterruptedException {
    return retryAsyncCall(() -> client.scanAsync(cursor, PAGE_ROW_COUNT, OPTIONS));
  }

  String fetchChangeCursor() throws IOException, InterruptedException {
    return retryCall(() -> client.fetchChangeCursor(OPTIONS));
  }

  ChangePage readChanges(String cursor) throws IOException, InterruptedException {
    return retryAsyncCall(() -> client.readChangesAsync(cursor, PAGE_ROW_COUNT, OPTIONS));
  }

  private static <T> T retryAsyncCall(Supplier<CompletableFuture<T>> call)
      throws IOException, InterruptedException {
    return retryCall(
        () -> {
          try {
            return call.get().join();
          } catch (CompletionException exception) {
            throw exception.getCause() instanceof CurrantException error ? error : exception;
          }
        });
  }

  private static <T> T retryCall(Supplier<T> call) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (CurrantException.BusyException
          | CurrantException.DeadlineException
          | CurrantException.UnavailableException exception) {
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw new IOException(
              "a read failed for %d s: %s"
                  .formatted(RETRY_TIMEOUT.toSeconds(), exception.getMessage()),
              exception);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
