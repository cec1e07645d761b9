package dev.currant.client.internal.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.loop.UsageCounter.Verdict;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageCounterTest {
  @Test
  void concurrentCallersGetExactlyTheLimit() {
    UsageCounter counter = new UsageCounter(10_000);
    assertThat(
            IntStream.range(0, 50_000)
                .parallel()
                .filter(index -> counter.addRequest(16) == Verdict.ADMITTED)
                .count())
        .isEqualTo(10_000);
  }

  @Test
  void limitsHoldAfterTheTotalsOverflow() {
    UsageCounter counter = new UsageCounter(2);
    int payloadBytes = (int) UsageCounter.MAX_PAYLOAD_BYTES;
    int admittedCount = 0;
    while (admittedCount < 1 << 24 && counter.addRequest(payloadBytes) == Verdict.ADMITTED) {
      counter.releaseRequest(payloadBytes);
      admittedCount++;
    }
    assertThat(admittedCount).isEqualTo(1 << 24);
    assertThat(counter.addRequest(payloadBytes)).isEqualTo(Verdict.ADMITTED);
    assertThat(counter.addRequest(1)).isEqualTo(Verdict.TOO_MANY_BYTES);
    assertThat(counter.addRequest(0)).isEqualTo(Verdict.ADMITTED);
    assertThat(counter.addRequest(0)).isEqualTo(Verdict.TOO_MANY_REQUESTS);
  }
}
