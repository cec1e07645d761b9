package dev.currant.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.replica.SystemClock;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RequestMetricsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void weightedSamplesEstimateAPeriodicShareOfBurstyTraffic() {
    RequestSampler sampler = new RequestSampler(new SplittableRandom(1), 0);
    int commandCount = 50_000_000;
    long[] estimates = new long[2];
    int sampleCount = 0;
    for (int index = 0; index < commandCount; index++) {
      if (sampler.isSampleDue()) {
        // Batches of 256 commands at 500,000 commands/s; every fourth command is in class 0.
        estimates[Math.min(1, index % 4)] += sampler.takeSample(index / 256 * 512_000L);
        sampleCount++;
      }
    }
    assertThat((double) estimates[0] / commandCount).isBetween(0.24, 0.26);
    assertThat((double) estimates[1] / commandCount).isBetween(0.73, 0.77);
    assertThat(sampleCount / 100).as("samples per second").isBetween(500, 3000);
  }

  @Test
  void sparseTrafficIsCountedExactly() {
    RequestSampler sampler = new RequestSampler(new SplittableRandom(1), 0);
    for (long index = 1; index <= 100; index++) {
      assertThat(sampler.isSampleDue()).isTrue();
      assertThat(sampler.takeSample(index * 2_000_000)).isOne();
    }
  }

  @Test
  void slowLogKeepsTheNewestEntriesAndLimitsTheirRate() {
    SlowLog log = new SlowLog(1000, new SystemClock());
    assertThat(log.shouldLog(999, 0)).isFalse();
    for (long nowNanos = 0; nowNanos < SECOND_NANOS; nowNanos += 10_000) {
      if (log.shouldLog(1000, nowNanos)) {
        log.addEntry(1000, nowNanos, List.of("GET"), "", "");
      }
    }
    assertThat(log.listEntries()).hasSize(128).map(SlowLog.Entry::id).startsWith(1279L, 1278L);
  }

  @Test
  void hotKeyIsFoundAmongManyAndExpires() {
    FrequentKeys keys = new FrequentKeys(0);
    for (int index = 0; index < 100_000; index++) {
      keys.recordKey(("cold" + index).getBytes(UTF_8), 1, SECOND_NANOS);
      if (index % 20 == 0) {
        keys.recordKey("\033[2J\r\n\\ é,key=".getBytes(UTF_8), 1, SECOND_NANOS);
      }
    }
    FrequentKeys.KeyRate first = keys.listKeys(5 * SECOND_NANOS).getFirst();
    assertThat(first.keyText()).isEqualTo("\\x1b[2J\\x0d\\x0a\\x5c\\x20\\xc3\\xa9,key=");
    assertThat(first.perSecond()).isBetween(900.0, 1000.0);
    assertThat(InfoValues.parsePairs("per_second=1,key=" + first.keyText()))
        .containsEntry("key", first.keyText());
    assertThat(keys.listKeys(10 * SECOND_NANOS)).isEmpty();
  }
}
