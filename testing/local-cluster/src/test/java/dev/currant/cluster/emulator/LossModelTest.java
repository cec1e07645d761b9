package dev.currant.cluster.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.currant.cluster.link.LinkSettings;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossModelTest {
  private static final int PACKET_COUNT = 2_000_000;

  @ParameterizedTest
  @CsvSource({"1, 1, 1.01", "1, 5, 5", "20, 3, 3", "75, 2, 4"})
  void matchesTheLossRateAndBurstLength(
      double lossPercent, double burstPackets, double expectedBurstPackets) {
    LinkSettings settings =
        Links.RTT_100_MS.withLossPercent(lossPercent).withLossBurstPackets(burstPackets);
    LossModel model = new LossModel(new SplittableRandom(1));
    double lostCount = 0;
    int burstCount = 0;
    boolean wasLost = false;
    for (int index = 0; index < PACKET_COUNT; index++) {
      boolean isLost = model.sampleLoss(settings);
      lostCount += isLost ? 1 : 0;
      burstCount += isLost && !wasLost ? 1 : 0;
      wasLost = isLost;
    }
    assertThat(100 * lostCount / PACKET_COUNT).isCloseTo(lossPercent, withinPercentage(8));
    assertThat(lostCount / burstCount).isCloseTo(expectedBurstPackets, withinPercentage(8));
  }
}
