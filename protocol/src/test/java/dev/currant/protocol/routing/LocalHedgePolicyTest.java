package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LocalHedgePolicyTest {
  @Test
  void hedgesStayWithinThePacketBudgetAndTheDelayWithinItsBounds() {
    LocalHedgePolicy policy = new LocalHedgePolicy();
    int hedgePacketCount = 0;
    for (long millis = 1; millis <= 1_000; millis++) {
      policy.recordRead(millis * NANOS_PER_MILLI);
      policy.recordLateRead();
      hedgePacketCount += policy.tryHedge(millis * NANOS_PER_MILLI) ? 1 : 0;
    }
    assertThat(hedgePacketCount).isBetween(200, 200 + LocalHedgePolicy.MAX_BURST_PACKET_COUNT);
    assertThat(policy.getDelayNanos()).isEqualTo(LocalHedgePolicy.MAX_DELAY_NANOS);

    IntStream.range(0, 10_000).forEach(count -> policy.recordRead(0));
    assertThat(policy.getDelayNanos()).isEqualTo(LocalHedgePolicy.MIN_DELAY_NANOS);
  }
}
