package dev.currant.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineResourcesTest {
  @ParameterizedTest
  @CsvSource({"32, 48, true", "48, 48, false", "2, 18, true", "2, 15, false"})
  void onlyLargeClusterWithFewerCoresThanNodesOversubscribes(
      int coreCount, int nodeCount, boolean expected) {
    assertThat(new MachineResources(coreCount, 65_536).isOversubscribed(nodeCount))
        .isEqualTo(expected);
  }
}
