package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.history.HistoryChecker;
import dev.currant.history.HistoryReport;
import dev.currant.history.Operation;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Reads and writes a few keys from one session per region, and checks the whole history. */
final class RecordedTraffic implements AutoCloseable {
  private static final int KEY_COUNT = 200;
  private static final int THREADS_PER_REGION = 4;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(30));

  final List<String> readFailures = Collections.synchronizedList(new ArrayList<>());
  final AtomicLong committedWriteCount = new AtomicLong();

  private final List<CurrantClient> clients;
  private final double deleteProbability;
  private final AtomicInteger nextWriteId = new AtomicInteger();
  private final OperationBuffer operations = new OperationBuffer();
  private final ScheduledExecutorService executor;

  /** Takes ownership of {@code clients}, one per region. */
  RecordedTraffic(List<CurrantClient> clients) {
    this(clients, 0);
  }

  RecordedTraffic(List<CurrantClient> clients, double deleteProbability) {
    this.deleteProbability = deleteProbability;
    this.clients = clients;
    executor = Executors.newScheduledThreadPool(clients.size() * THREADS_PER_REGION);
    for (int index = 0; index < clients.size() * THREADS_PER_REGION; index++) {
      int regionIndex = index % clients.size();
      Random random = new Random(index);
      var _ =
          executor.scheduleWithFixedDelay(
              () -> sendRequest(regionIndex, random), 0, 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Ends the traffic, and reads every key once more. */
  HistoryReport checkHistory() {
    executor.close();
    IntStream.range(0, KEY_COUNT).forEach(keyIndex -> readKey(0, keyIndex, ReadRecord.Mode.FINAL));
    HistoryChecker checker = new HistoryChecker(_ -> false);
    checker.addOperations(operations);
    return checker.finishCheck(0);
  }

  @Override
  public void close() {
    clients.forEach(CurrantClient::close);
    executor.close();
  }

  private void sendRequest(int regionIndex, Random random) {
    int keyIndex = random.nextInt(1 + random.nextInt(KEY_COUNT));
    if (random.nextInt(5) == 0) {
      writeKey(regionIndex, keyIndex, random.nextDouble() < deleteProbability);
    } else {
      readKey(regionIndex, keyIndex, ReadRecord.Mode.DYNAMIC);
    }
  }

  private void writeKey(int regionIndex, int keyIndex, boolean isDelete) {
    int writeId = nextWriteId.getAndIncrement();
    long sentNanos = System.nanoTime();
    long version = 0;
    WriteRecord.Outcome outcome = WriteRecord.Outcome.ACKNOWLEDGED;
    try {
      CurrantClient client = clients.get(regionIndex);
      String key = "key" + keyIndex;
      version =
          (isDelete
                  ? client.delete(key, OPTIONS)
                  : client.set(key, Integer.toString(writeId), OPTIONS))
              .version();
      committedWriteCount.incrementAndGet();
    } catch (CurrantException error) {
      outcome =
          error.getCode() == ErrorCode.UNKNOWN
              ? WriteRecord.Outcome.UNKNOWN
              : WriteRecord.Outcome.REJECTED;
    }
    recordOperation(
        new WriteRecord(
            sentNanos,
            System.nanoTime(),
            keyIndex,
            regionIndex,
            writeId,
            isDelete,
            outcome,
            version));
  }

  private void readKey(int regionIndex, int keyIndex, ReadRecord.Mode mode) {
    long sentNanos = System.nanoTime();
    try {
      ReadResult result =
          clients
              .get(regionIndex)
              .get("key" + keyIndex, OPTIONS.withQuorum(mode == ReadRecord.Mode.FINAL));
      int writeId =
          result.getValue() == null
              ? ReadRecord.MISSING_VALUE
              : Integer.parseInt(result.getValueAsString());
      recordOperation(
          new ReadRecord(
              sentNanos,
              System.nanoTime(),
              keyIndex,
              regionIndex,
              regionIndex,
              mode,
              1,
              writeId,
              result.getVersion(),
              result.getConfidence(),
              result.getPath()));
    } catch (RuntimeException exception) {
      readFailures.add(exception.toString());
    }
  }

  private synchronized void recordOperation(Operation operation) {
    switch (operation) {
      case ReadRecord read -> operations.addRead(read);
      case WriteRecord write -> operations.addWrite(write);
    }
  }
}
