package dev.currant.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConfidenceOptionTest {
  @ParameterizedTest
  @CsvSource({"1e-70, 0.000000001", "0, 0.0", "0.99, 0.99", "1, 1.0"})
  void confidenceIsRoundedUpToNineDecimals(double confidence, String expectedText)
      throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      var unused =
          cluster
              .connectClient()
              .getAsync("key", FakeCluster.LONG_DEADLINE.withConfidence(confidence));

      assertThat(cluster.getNode(0).takeCommand().getOption("CONFIDENCE")).isEqualTo(expectedText);
    }
  }
}
