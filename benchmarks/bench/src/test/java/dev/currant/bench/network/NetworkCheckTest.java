package dev.currant.bench.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkCheckTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void timesEveryRequestAndSendsMissesToBothCopies(double hitRatio) throws IOException {
    try (Responder first = new Responder(ANY_PORT);
        Responder second = new Responder(ANY_PORT)) {
      var plan =
          new NetworkCheck.Plan(
              List.of(first.getAddress(), second.getAddress()), 1, 4000, hitRatio, 0.2, 1.1);

      NetworkCheck.Result result = NetworkCheck.runCheck(plan, new SplittableRandom(1));

      // 2,000 single reads and 100 pages a second, without the warm-up.
      assertThat(result.requestMicros().getTotalCount()).isBetween(2150L, 2470L);
      assertThat(result.roundTripMicros())
          .extracting(histogram -> histogram.getTotalCount() > 0)
          .containsExactly(hitRatio < 1, hitRatio < 1);
    }
  }

  @Test
  void refusesUnequalCopyCounts() {
    assertThatThrownBy(() -> new NetworkCheck.Plan(List.of(ANY_PORT), 2, 1, 0, 0, 1))
        .hasMessage("--shards is 2; it must divide the 1 responders");
  }
}
