package dev.currant.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendBatcherTest {
  private static final long SEND_NANOS = (1 << 30) - 1;

  private final SendBatcher batcher = new SendBatcher();

  @ParameterizedTest
  @CsvSource({"100000, 262144", "1500000, 2097152"})
  void holdsForIntervalOfShortestRoundTripEvenUnderCongestion(
      long roundTripNanos, long expectedHoldNanos) {
    batcher.recordRoundTrip(roundTripNanos);
    batcher.recordRoundTrip(10 * SendBatcher.MAX_ROUND_TRIP_NANOS);
    batcher.recordSend(SEND_NANOS);
    assertThat(batcher.holdRequests(SEND_NANOS + expectedHoldNanos - 1)).isTrue();
    assertThat(batcher.getHoldEndNanos()).isEqualTo(SEND_NANOS + expectedHoldNanos);
    assertThat(batcher.holdRequests(SEND_NANOS + expectedHoldNanos)).isFalse();
    assertThat(batcher.getHoldEndNanos()).isEqualTo(MonotonicClock.NEVER);
  }

  @Test
  void endsHoldsOfAllConnectionsTogether() {
    SendBatcher other = new SendBatcher();
    batcher.recordRoundTrip(800_000);
    other.recordRoundTrip(1_300_000);
    batcher.recordSend(SEND_NANOS + 100_000);
    other.recordSend(SEND_NANOS + 900_000);
    assertThat(batcher.holdRequests(SEND_NANOS + 1_000_000)).isTrue();
    assertThat(other.holdRequests(SEND_NANOS + 1_000_000)).isTrue();
    assertThat(other.getHoldEndNanos()).isEqualTo(batcher.getHoldEndNanos());
  }

  @Test
  void holdsNothingOnDistantLink() {
    batcher.recordRoundTrip(SendBatcher.MAX_ROUND_TRIP_NANOS);
    batcher.recordSend(SEND_NANOS);
    assertThat(batcher.holdRequests(SEND_NANOS)).isFalse();
  }
}
