package dev.currant.core.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WaitingShardReadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watermarkCoversAScanOnlyWithoutQuorum(boolean quorum) {
    RequestOptions options = new RequestOptions();
    options.quorum = quorum;
    WaitingRead scan = new WaitingRead(null, options, 0, 0, false, null);

    assertThat(scan.isCovered(1_000_000, 0)).isEqualTo(!quorum);
  }
}
