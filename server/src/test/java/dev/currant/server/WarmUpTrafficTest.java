package dev.currant.server;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTrafficTest {
  @ParameterizedTest
  @CsvSource({"30000, 1, true", "20000, 2, false", "3000, 15, true", "3000, 20, false"})
  void slowMachineWarmsUpLongerButNotForever(long commandCount, long seconds, boolean expected) {
    assertThat(WarmUpTraffic.needsMoreTraffic(commandCount, seconds * SECOND)).isEqualTo(expected);
  }
}
