package dev.currant.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers in closed loop, on a shard whose round trips take 40 ms. */
class WriteOverloadTest {
  /** A peer gets each write twice, in records of 144 bytes, and so takes 35,000 per second. */
  private static final int PACKETS_PER_MILLI = 10;

  private static final int MIN_WRITES_PER_SECOND = 35_000 * 9 / 10;
  private static final int SATURATING_WINDOW_SIZE = 8_000;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 20, new SplittableRandom(1));

  @BeforeEach
  void startShard() {
    shard.runUntilServing();
    shard.runSteps(600);
  }

  @ParameterizedTest
  @CsvSource({"4, 1000", "10, 1000", "10, 300"})
  void excessWritesAreRefusedAndGoodputStays(int overloadFactor, int timeoutMillis) {
    assertThat(checkOverload(SATURATING_WINDOW_SIZE, overloadFactor, timeoutMillis))
        .as("writes per second")
        .isGreaterThan(MIN_WRITES_PER_SECOND);
  }

  @Test
  void suddenOverloadRefusesWritesWithAShortDeadline() {
    assertThat(checkOverload(SATURATING_WINDOW_SIZE / 2, 10, 300))
        .as("writes per second")
        .isGreaterThan(MIN_WRITES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void overloadMakesNoReadWait(int coordinatorCount) {
    shard.maxPacketsPerStep = PACKETS_PER_MILLI;
    Writer[] writers = new Writer[coordinatorCount];
    Arrays.setAll(
        writers, index -> new Writer(index, 4 * SATURATING_WINDOW_SIZE / coordinatorCount, 100));
    var _ = measureWaitingReadShare(2_000, writers);

    assertThat(measureWaitingReadShare(4_000, writers)).isLessThan(0.01);
    assertThat(Arrays.stream(writers).mapToInt(writer -> writer.successCount).sum() / 4)
        .as("writes per second")
        .isGreaterThan(MIN_WRITES_PER_SECOND);
    for (Writer writer : writers) {
      assertThat(writer.failureCounts).containsOnlyKeys(ErrorCode.BUSY);
    }
  }

  @Test
  void largeValuesOnLossyLinksMakeNoReadWait() {
    SplittableRandom random = new SplittableRandom(1);
    shard.isLinkCut = (_, _) -> random.nextInt(100) == 0;
    Writer[] writers = {new Writer(0, 600, 4096)};
    var _ = measureWaitingReadShare(2_000, writers);

    assertThat(measureWaitingReadShare(2_000, writers)).isLessThan(0.01);
    assertThat(writers[0].successCount / 2).as("writes per second").isGreaterThan(4_000);
  }

  private double measureWaitingReadShare(int durationMillis, Writer[] writers) {
    int waitingCount = 0;
    runWriters(0, writers);
    for (int millis = 0; millis < durationMillis; millis++) {
      Arrays.stream(writers).forEach(Writer::fillWindow);
      shard.runStep();
      for (MemoryHost host : shard.hosts) {
        waitingCount += host.tryRead(new byte[1]) == null ? 1 : 0;
      }
    }
    return (double) waitingCount / durationMillis / shard.hosts.size();
  }

  /** Returns the successful writes per second under the overload. */
  private int checkOverload(int windowSize, int overloadFactor, int timeoutMillis) {
    shard.maxPacketsPerStep = PACKETS_PER_MILLI;
    Writer writer = new Writer(0, windowSize, 100);
    Writer otherWriter = new Writer(1, 20, 100);
    runWriters(2_000, writer, otherWriter);
    runWriters(2_000, writer, otherWriter);
    int peakCount = writer.successCount;

    writer.windowSize *= overloadFactor;
    writer.options.timeoutNanos = timeoutMillis * Times.MILLISECOND;
    runWriters(1_000, writer, otherWriter);
    runWriters(2_000, writer, otherWriter);

    assertThat(writer.successCount).isGreaterThan(peakCount * 8 / 10);
    assertThat(writer.failureCounts).doesNotContainKey(ErrorCode.UNAVAILABLE);
    assertThat(writer.failureCounts.getOrDefault(ErrorCode.UNKNOWN, 0))
        .isLessThanOrEqualTo(
            Math.min(writer.successCount, writer.failureCounts.getOrDefault(ErrorCode.BUSY, 0))
                / 100);
    assertThat(2_000 * otherWriter.windowSize / (2 * otherWriter.successCount))
        .as("milliseconds for each of the two round trips of another coordinator's write")
        .isLessThan(109);
    assertThat(otherWriter.failureCounts).isEmpty();
    return writer.successCount / 2;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 110, 220, 550})
  void deadReplicaCausesNoRefusal(int failureMillis) {
    Writer writer = new Writer(0, 500, 4096);
    writer.batchSize = writer.windowSize;
    runWriters(failureMillis, writer);

    shard.hosts.get(2).threadStalled = true;
    runWriters(800, writer);

    assertThat(writer.failureCounts).isEmpty();
    assertThat(writer.successCount).isGreaterThan(3 * writer.batchSize);
  }

  @Test
  void writesAreNotStampedWhileNoQuorumReceivesThem() {
    Writer writer = new Writer(0, 4_000, 4096);
    shard.hosts.get(1).threadStalled = true;
    shard.hosts.get(2).threadStalled = true;

    writer.fillWindow();
    shard.runUntil(() -> writer.inFlightCount == 0);

    assertThat(writer.failureCounts).isNotEmpty().doesNotContainKey(ErrorCode.UNKNOWN);
  }

  @Test
  void bulkWritesBeyondTheLogsBandwidthFailNoOrdinaryWrite() {
    shard.hosts.forEach(host -> host.logBytesPerPoll = 8_000);
    Writer bulkWriter = new Writer(0, 1_000, 20_000);
    bulkWriter.options.bulk = true;
    bulkWriter.options.timeoutNanos = 20 * Times.SECOND;
    Writer writer = new Writer(0, 10, 100);

    runWriters(4_000, bulkWriter, writer);

    assertThat(writer.failureCounts).isEmpty();
    // The coordinator logs each entry twice, so its log has room for 800.
    assertThat(bulkWriter.successCount).isGreaterThan(500);
  }

  /** Success counts restart with each call. */
  private void runWriters(int durationMillis, Writer... writers) {
    for (Writer writer : writers) {
      writer.successCount = 0;
    }
    for (int millis = 0; millis < durationMillis; millis++) {
      for (Writer writer : writers) {
        writer.fillWindow();
      }
      shard.runStep();
    }
  }

  private final class Writer implements RequestCallback<Long> {
    final RequestOptions options = new RequestOptions();
    final Map<ErrorCode, Integer> failureCounts = new EnumMap<>(ErrorCode.class);
    int windowSize;

    /** How many outcomes must arrive before further writes are sent. */
    int batchSize = 1;

    int inFlightCount;
    int successCount;

    private final int hostIndex;
    private final int valueBytes;
    private int sentCount;

    Writer(int hostIndex, int windowSize, int valueBytes) {
      this.hostIndex = hostIndex;
      this.windowSize = windowSize;
      this.valueBytes = valueBytes;
    }

    void fillWindow() {
      int freeCount = windowSize - inFlightCount;
      for (int index = 0; freeCount >= batchSize && index < freeCount; index++) {
        inFlightCount++;
        byte[] key = ("key" + sentCount++ % 10_000).getBytes(US_ASCII);
        shard
            .hosts
            .get(hostIndex)
            .replica
            .submitWrite(key, shard.createValue(valueBytes), options, this);
      }
    }

    @Override
    public void onSuccess(Long version) {
      inFlightCount--;
      successCount++;
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      inFlightCount--;
      failureCounts.merge(code, 1, Integer::sum);
    }
  }
}
