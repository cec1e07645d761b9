package dev.currant.bench.load;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.client.RequestOptions;
import dev.currant.history.ReadRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Closed-loop passes over a range of keys: loading and the final reads. They have their own clients
 * so that measured requests never queue behind them.
 */
public final class BulkOperations {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(5)).withBulk(true);
  private static final int PAGE_SIZE = 50;

  private static final int CATALOG_CHUNK_KEY_COUNT = 1 << 21;
  private static final int MAX_CATALOG_ATTEMPT_COUNT = 5;

  private static final long RETRY_DELAY_NANOS = 100_000;

  /** A pass gives up when it has no success for this long. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private final ClientSet clients;
  private final TaskGroup tasks;
  private final int maxKeysInFlight;
  private final AtomicLong committedKeyCount = new AtomicLong();

  public BulkOperations(ClientSet clients, TaskGroup tasks, int maxKeysInFlight) {
    this.maxKeysInFlight = maxKeysInFlight;
    this.clients = clients;
    this.tasks = tasks;
  }

  /** Returns how many keys {@link #writeKeys} has committed so far. */
  public long getCommittedKeyCount() {
    return committedKeyCount.get();
  }

  /** Writes each key until one write of it is acknowledged, taking turns among the regions. */
  public void writeKeys(int firstKeyIndex, int keyCount, List<Integer> regionIndexes)
      throws InterruptedException {
    saveKeys(
        keyCount,
        offset -> {
          RecordingClient client = selectClient(regionIndexes, offset);
          return client
              .sendWrite(client.createUnmeasuredCall(OPTIONS), firstKeyIndex + offset, false)
              .thenApply(version -> version != RecordingClient.FAILED);
        });
  }

  /** Like {@link #writeKeys} from the first region, but in batches and outside the history. */
  public void writeCatalogKeys(int firstKeyIndex, int keyCount) throws InterruptedException {
    RecordingClient client = selectClient(clients.listRegionIndexes(), 0);
    for (int offset = 0; offset < keyCount; offset += CATALOG_CHUNK_KEY_COUNT) {
      tasks.throwIfFailed();
      int chunkStartIndex = firstKeyIndex + offset;
      IntList failedKeyIndexes =
          client.writeCatalogKeys(
              Math.min(CATALOG_CHUNK_KEY_COUNT, keyCount - offset),
              index -> chunkStartIndex + index);
      for (int attemptCount = 1; !failedKeyIndexes.isEmpty(); attemptCount++) {
        if (attemptCount == MAX_CATALOG_ATTEMPT_COUNT) {
          throw new IllegalStateException(
              "%d catalog keys are not saved after %d attempts"
                  .formatted(failedKeyIndexes.size(), attemptCount));
        }
        failedKeyIndexes =
            client.writeCatalogKeys(failedKeyIndexes.size(), failedKeyIndexes::getInt);
      }
    }
  }

  /**
   * Reads {@code keyCount} keys by quorum, and returns how many pages of them could not be read.
   *
   * @param keyIndexes maps 0 to {@code keyCount - 1} to the keys' indexes
   */
  public int sendFinalReads(int keyCount, IntUnaryOperator keyIndexes) throws InterruptedException {
    RequestOptions options = OPTIONS.withQuorum(true);
    List<Integer> regionIndexes = clients.listRegionIndexes();
    return runSteps(
        Math.ceilDiv(keyCount, PAGE_SIZE),
        maxKeysInFlight / PAGE_SIZE,
        pageIndex -> {
          int[] page =
              IntStream.range(
                      pageIndex * PAGE_SIZE, Math.min(keyCount, (pageIndex + 1) * PAGE_SIZE))
                  .map(keyIndexes)
                  .toArray();
          RecordingClient client = selectClient(regionIndexes, pageIndex);
          return client
              .sendJavaRead(client.createUnmeasuredCall(options), page, ReadRecord.Mode.FINAL)
              .thenApply(items -> Arrays.stream(items).allMatch(Objects::nonNull));
        });
  }

  private RecordingClient selectClient(List<Integer> regionIndexes, int stepIndex) {
    return clients.getClient(regionIndexes.get(stepIndex % regionIndexes.size()));
  }

  private void saveKeys(int keyCount, IntFunction<CompletableFuture<Boolean>> write)
      throws InterruptedException {
    int failedCount =
        runSteps(
            keyCount,
            maxKeysInFlight,
            offset ->
                write
                    .apply(offset)
                    .thenApply(
                        isCommitted -> isCommitted && committedKeyCount.incrementAndGet() > 0));
    if (failedCount > 0) {
      throw new IllegalStateException(
          "no bulk write succeeded for 30 s; %d of %d keys are not saved"
              .formatted(failedCount, keyCount));
    }
  }

  /** Repeats each step until it succeeds or the pass stalls. Returns how many did not succeed. */
  private int runSteps(int stepCount, int maxInFlight, IntFunction<CompletableFuture<Boolean>> step)
      throws InterruptedException {
    ConcurrencyWindow window = new ConcurrencyWindow(maxInFlight);
    Queue<Integer> failedSteps = new ConcurrentLinkedQueue<>();
    AtomicInteger successCount = new AtomicInteger();
    AtomicLong lastSuccessNanos = new AtomicLong(System.nanoTime());
    int nextStep = 0;
    while (successCount.get() < stepCount
        && System.nanoTime() - lastSuccessNanos.get() < STALL_TIMEOUT_NANOS) {
      tasks.throwIfFailed();
      Integer failedStep = failedSteps.poll();
      if (failedStep == null ? nextStep == stepCount : window.isAtMinimum()) {
        TimeUnit.NANOSECONDS.sleep(RETRY_DELAY_NANOS);
      }
      if (failedStep == null && nextStep == stepCount) {
        continue;
      }
      int stepIndex = failedStep != null ? failedStep : nextStep++;
      window.startStep();
      tasks.watchFuture(
          step.apply(stepIndex)
              .whenComplete(
                  (isSuccess, _) -> {
                    if (Objects.equals(isSuccess, true)) {
                      lastSuccessNanos.set(System.nanoTime());
                      successCount.incrementAndGet();
                    } else {
                      failedSteps.add(stepIndex);
                    }
                    window.finishStep(Objects.equals(isSuccess, true));
                  }));
    }
    window.waitUntilIdle();
    return stepCount - successCount.get();
  }
}
