package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void waitingDataKeepsItsRateWhenTheThreadRunsLate() {
    assertThat(countSentBytes(20 * MILLISECOND)).isEqualTo(countSentBytes(MILLISECOND));
  }

  private static long countSentBytes(long pollIntervalNanos) {
    Pacer pacer = new Pacer();
    long byteCount = 0;
    for (long nowNanos = 0; nowNanos <= 60 * MILLISECOND; nowNanos += pollIntervalNanos) {
      while (pacer.trySpend(1_300, nowNanos)) {
        byteCount += 1_300;
      }
    }
    return byteCount;
  }
}
