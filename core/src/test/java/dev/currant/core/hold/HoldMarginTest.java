package dev.currant.core.hold;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.TestReplicas;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldMarginTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "150000, 2", "300000, 32", "450000, 62", "5000000, 62"})
  void growsOnlyAtHighReadRates(double readsPerSecond, long expectedMillis) {
    assertThat(HoldMargin.computeMarginNanos(TestReplicas.createConfig(), readsPerSecond))
        .isEqualTo(expectedMillis * MILLISECOND);
  }
}
