package dev.currant.server;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTrafficTest {
  @ParameterizedTest
  @CsvSource({
    "20000, 0.1, 2, false",
    "30000, 0.9, 2, true",
    "3000, 0.1, 15, true",
    "3000, 0.9, 20, false"
  })
  void trafficEndsWhenTheCompilerIsIdleOrAtTheTimeout(
      long commandCount, double compilerLoad, long seconds, boolean expected) {
    assertThat(WarmUpTraffic.needsMoreTraffic(commandCount, compilerLoad, seconds * SECOND))
        .isEqualTo(expected);
  }
}
