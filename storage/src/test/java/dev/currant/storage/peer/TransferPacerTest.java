package dev.currant.storage.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1461. A sender with unlimited rows shares a link with other traffic, in virtual time. */
class TransferPacerTest {
  /** The round trip of the link. */
  private static final int SIGNAL_DELAY_MILLIS = 70;

  private final TransferPacer pacer = new TransferPacer(0);

  /** By millisecond. */
  private final List<Double> queueMillis = new ArrayList<>(List.of(0.0));

  private double linkBytesPerSecond = 1e9;
  private double otherBytesPerSecond;
  private IntPredicate unrelatedSignal = _ -> false;
  private long sendNanos;

  @ParameterizedTest
  @ValueSource(doubles = {12.5e6, 125e6, 1250e6})
  void usesMostOfTheSpareCapacityWithAShortQueue(double capacity) {
    linkBytesPerSecond = capacity;
    otherBytesPerSecond = capacity * 2 / 3;
    measureRate(10);

    assertThat(measureRate(60)).isGreaterThan(0.75 * capacity / 3);
    assertThat(queueMillis.subList(10_000, 70_000)).allMatch(millis -> millis < 15);
  }

  @Test
  void yieldsToGrowingTrafficAndRecoversAfterIt() {
    linkBytesPerSecond = 125e6;
    measureRate(10);
    otherBytesPerSecond = 100e6;
    measureRate(5);

    assertThat(measureRate(10)).isLessThan(25e6);
    assertThat(queueMillis.getLast()).isLessThan(15);

    otherBytesPerSecond = 0;
    measureRate(5);
    assertThat(measureRate(10)).isGreaterThan(90e6);
  }

  /** Bug 1700. The signal has another cause for {@code signalMillis} of each period. */
  @ParameterizedTest
  @CsvSource({
    "100, 2000",
    "50, 500",
    "100, 500",
    "100, 300",
    "100, 200",
    "2000, 4000",
    "5000, 30000"
  })
  void unrelatedCongestionLeavesATransferOfTwelveGigabytesUnderTenMinutes(
      int signalMillis, int periodMillis) {
    linkBytesPerSecond = 125e6;
    unrelatedSignal = millis -> millis % periodMillis < signalMillis;

    assertThat(600 * measureRate(600)).isGreaterThan(12e9);
  }

  @Test
  void yieldsForAsLongAsOtherTrafficFillsTheLink() {
    linkBytesPerSecond = 125e6;
    measureRate(10);
    otherBytesPerSecond = 126e6;
    measureRate(1);

    assertThat(measureRate(20)).isLessThan(1.1e6);
  }

  /** Returns the transfer's bytes per second. */
  private double measureRate(int durationSeconds) {
    long totalBytes = 0;
    for (int step = 0; step < 1000 * durationSeconds; step++) {
      long endNanos = queueMillis.size() * 1_000_000L;
      long sentBytes = 0;
      while (sendNanos < endNanos) {
        int frameBytes = Math.clamp(pacer.getBurstBytes(), 16 << 10, 128 << 10);
        long waitNanos = pacer.tryAcquireBytes(frameBytes, isCongested(), sendNanos);
        sentBytes += waitNanos == 0 ? frameBytes : 0;
        sendNanos += waitNanos;
      }
      double addedMillis = (1000.0 * sentBytes + otherBytesPerSecond) / linkBytesPerSecond;
      queueMillis.add(Math.max(0, queueMillis.getLast() + addedMillis - 1));
      totalBytes += sentBytes;
    }
    return (double) totalBytes / durationSeconds;
  }

  /** As the replica's signal: a queue of over 4 ms for 50 ms. */
  private boolean isCongested() {
    int endIndex = queueMillis.size() - SIGNAL_DELAY_MILLIS;
    return unrelatedSignal.test(queueMillis.size())
        || (endIndex >= 50
            && queueMillis.subList(endIndex - 50, endIndex).stream()
                .allMatch(millis -> millis > 4));
  }
}
