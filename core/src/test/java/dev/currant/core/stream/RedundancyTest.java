package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedundancyTest {
  private static final int WRITES_PER_SECOND = 5_000;

  /** Enough for one copy of the writes, but not for two. */
  private static final double CAPPED_BYTES_PER_SECOND = 2.2e6;

  private final Random random = new Random(1);
  private final LinkSimulation link = new LinkSimulation(random);

  @ParameterizedTest
  @CsvSource({"0.01, 7, 1, 2", "0.01, 7, 4, 1", "0.01, 2.5, 1, 1", "0, 7, 1, 1"})
  void busyLossyLinkSendsThirdCopyOnlyDuringVoterOutage(
      double loss, double maxCopyCount, int secondsAfterOutage, int expectedRepeatCount) {
    Redundancy redundancy = new Redundancy();
    redundancy.recordVoterOutage(0);
    redundancy.chooseRepeats(loss, 150, maxCopyCount, secondsAfterOutage * SECOND);
    assertThat(redundancy.getRepeatCount()).isEqualTo(expectedRepeatCount);
  }

  @Test
  void masksIndependentLoss() {
    link.lossModel = _ -> random.nextDouble() < 0.01;
    link.measureLateShare(WRITES_PER_SECOND, 2);

    assertThat(link.measureLateShare(WRITES_PER_SECOND, 20)).isLessThan(0.005);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, WRITES_PER_SECOND})
  void recoversFromShortOutagesWithoutRetransmission(int writesPerSecond) {
    link.lossModel = nowNanos -> nowNanos % (SECOND / 2) < 6 * MILLISECOND;
    link.measureLateShare(writesPerSecond, 5);

    // Waiting one round trip for a retransmission after each outage would give 0.14.
    assertThat(link.measureLateShare(writesPerSecond, 10)).isLessThan(0.005);
  }

  @Test
  void stopsCopiesThatOverloadTheLinkAndResumesThemAfterwards() {
    double uncappedBytesPerSecond = link.bytesPerSecond;
    link.bytesPerSecond = CAPPED_BYTES_PER_SECOND;
    link.measureLateShare(WRITES_PER_SECOND, 10);

    assertThat(link.measureLateShare(WRITES_PER_SECOND, 30)).isLessThan(0.05);
    assertThat(link.pacer.getCopyCount()).isOne();

    link.bytesPerSecond = uncappedBytesPerSecond;
    link.lossModel = _ -> random.nextDouble() < 0.005;
    link.measureLateShare(WRITES_PER_SECOND, 60);

    assertThat(link.pacer.getCopyCount()).isGreaterThan(1);
  }

  @Test
  void keepsLateCopiesOffAfterOneOutage() {
    link.lossModel = nowNanos -> nowNanos >= 2 * SECOND && nowNanos < 2_300 * MILLISECOND;
    link.measureLateShare(WRITES_PER_SECOND, 10);

    assertThat(link.pacer.getCopyCount()).isOne();
  }

  @Test
  void returnsToOneCopyAfterBurstsEnd() {
    link.lossModel = nowNanos -> nowNanos < 4 * SECOND && nowNanos % SECOND < 20 * MILLISECOND;
    link.measureLateShare(WRITES_PER_SECOND, 3);

    assertThat(link.pacer.getCopyCount()).isEqualTo(4);

    link.measureLateShare(WRITES_PER_SECOND, 31);
    assertThat(link.pacer.getCopyCount()).isOne();
  }
}
