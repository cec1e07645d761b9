package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repeats of whole segments. {@link WindowParityTest} covers the later feature levels. */
class RedundancyTest {
  private static final int WRITES_PER_SECOND = 5_000;

  /** Enough for one copy of the writes, but not for two. */
  private static final double CAPPED_BYTES_PER_SECOND = 2.2e6;

  private final Random random = new Random(1);
  private final LinkSimulation link = new LinkSimulation(random, FeatureLevel.RELEASE_0_2);

  @ParameterizedTest
  @ValueSource(ints = {1_000, WRITES_PER_SECOND, 12_000})
  void masksIndependentLossWithOneRepeat(int writesPerSecond) {
    link.lossModel = _ -> random.nextDouble() < 0.01;
    link.measureLateShare(writesPerSecond, 2);

    // One copy instead of the parity would give 0.003 to 0.018.
    assertThat(link.measureLateShare(writesPerSecond, 100)).isLessThan(0.001);
    assertThat(link.pacer.getCopyCount()).isEqualTo(2);
  }

  @Test
  void protectsBurstsThatExceedThePacingRate() {
    link.lossModel = _ -> random.nextDouble() < 0.01;
    link.measureLateShare(WRITES_PER_SECOND, 2);
    link.burstRecordCount = 400;

    // Dropping the repeats that the pacer refuses would give 0.026.
    assertThat(link.measureLateShare(WRITES_PER_SECOND, 100)).isLessThan(0.001);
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

    assertThat(link.pacer.getCopyCount()).isEqualTo(2);
  }

  /** Bug 1461. Two retransmissions stall this link for 24 ms, and copies took 30 s. */
  @Test
  void fewBurstsOnAShortLinkAddNoCopies() {
    Redundancy redundancy = new Redundancy(FeatureLevel.createFixed(FeatureLevel.NEWEST));

    assertThat(recordBursts(redundancy, /* startNanos= */ 0, 2, SECOND)).isZero();
    assertThat(recordBursts(redundancy, 2 * SECOND, 10, SECOND / 10)).isEqualTo(3);
  }

  /** Bug 1461. Another flow fills the queue twice a second, until it drops packets. */
  @Test
  void burstsFromAFullQueueAddNoCopies() {
    link.crossTraffic = nowNanos -> nowNanos % (SECOND / 2) < SECOND / 4 ? 1.15 * 125e6 : 0;
    link.lossModel = nowNanos -> (nowNanos + SECOND / 4) % (SECOND / 2) < 6 * MILLISECOND;

    for (int second = 0; second < 20; second++) {
      link.measureLateShare(WRITES_PER_SECOND, 1);
      assertThat(link.pacer.getCopyCount()).isLessThanOrEqualTo(2);
    }
  }

  /** Returns the repeats of each segment afterwards, at a round trip of 12 ms. */
  private static int recordBursts(
      Redundancy redundancy, long startNanos, int burstCount, long spacingNanos) {
    for (int index = 0; index < burstCount; index++) {
      redundancy.recordGap(20, 12 * MILLISECOND, startNanos + index * spacingNanos);
    }
    redundancy.chooseRepeats(0, 20, 10, startNanos + burstCount * spacingNanos);
    return redundancy.getRepeatCount();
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
