package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.wire.ParityWindow;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowParityTest {
  private final Random random = new Random(1);
  private final LinkSimulation link = new LinkSimulation(random, FeatureLevel.NEWEST);

  @Test
  void threeParitiesRepairAnyThreeSegments() {
    byte[][] segments = new byte[ParityWindow.MAX_SEGMENT_COUNT][];
    for (int round = 0; round < 200; round++) {
      Map<Long, byte[]> received = new HashMap<>();
      for (int number = 0; number < segments.length; number++) {
        segments[number] = new byte[1 + random.nextInt(982)];
        random.nextBytes(segments[number]);
        received.put((long) number, segments[number]);
      }
      random.longs(3, 0, segments.length).forEach(received::remove);
      ParityDecoder decoder = new ParityDecoder(received::put);

      for (int rowIndex = 0; rowIndex < ParityWindow.ROW_COUNT; rowIndex++) {
        ParityWindow window = new ParityWindow(0, segments.length, rowIndex);
        byte[] parity = WindowParity.encodeParity(window, number -> segments[(int) number]);
        decoder.addParity(window, parity, received::get);
      }

      for (int number = 0; number < segments.length; number++) {
        assertThat(received.get((long) number)).isEqualTo(segments[number]);
      }
    }
  }

  /** A second transmission of each segment would take twice the packets of a lossless link. */
  @ParameterizedTest
  @CsvSource({"0.001, 15000, 0, 1.25", "0.01, 12000, 0, 1.4", "0.01, 5000, 400, 1.7"})
  void masksIndependentLossWithFewPackets(
      double loss, int writesPerSecond, int burstRecordCount, double maxPacketRatio) {
    LinkSimulation losslessLink = new LinkSimulation(new Random(1), FeatureLevel.NEWEST);
    link.lossModel = _ -> random.nextDouble() < loss;

    assertThat(measureLateShare(link, writesPerSecond, burstRecordCount)).isLessThan(0.001);

    var _ = measureLateShare(losslessLink, writesPerSecond, burstRecordCount);
    assertThat((double) link.getSentPacketCount() / losslessLink.getSentPacketCount())
        .isLessThan(maxPacketRatio);
  }

  @Test
  void repeatedOutagesSwitchToCopies() {
    link.lossModel = nowNanos -> nowNanos % (SECOND / 2) < 6 * MILLISECOND;
    link.measureLateShare(5_000, 5);

    assertThat(link.measureLateShare(5_000, 10)).isLessThan(0.005);
  }

  private static double measureLateShare(
      LinkSimulation link, int writesPerSecond, int burstRecordCount) {
    link.heartbeatMillis = 2;
    link.measureLateShare(writesPerSecond, 2);
    link.burstRecordCount = burstRecordCount;
    return link.measureLateShare(writesPerSecond, 60);
  }
}
