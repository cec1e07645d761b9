package dev.currant.client.internal.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.loop.NetworkDelay;
import dev.currant.protocol.routing.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendCoalescerTest {
  private static final long SEND_NANOS = (1 << 30) - 1;

  private final SendCoalescer coalescer = createCoalescer(1, 2_000_000);

  @ParameterizedTest
  @CsvSource({"100000, 262144", "1500000, 2097152"})
  void holdsForIntervalOfShortestRoundTrip(long roundTripNanos, long expectedHoldNanos) {
    coalescer.recordSend(roundTripNanos, 0, SEND_NANOS);
    assertThat(coalescer.holdRequests(SEND_NANOS + expectedHoldNanos - 1)).isTrue();
    assertThat(coalescer.getHoldEndNanos()).isEqualTo(SEND_NANOS + expectedHoldNanos);
    assertThat(coalescer.holdRequests(SEND_NANOS + expectedHoldNanos)).isFalse();
    assertThat(coalescer.getHoldEndNanos()).isEqualTo(Times.NEVER);
  }

  @ParameterizedTest
  @CsvSource({"50000, 131072", "300000, 1048576", "1000000, 2097152", "2000000, 3145728"})
  void intervalOnALongRoundTripFollowsTheNetworkDelay(long delayNanos, long expectedIntervalNanos) {
    SendCoalescer eightShards = createCoalescer(8, delayNanos);
    eightShards.recordSend(1_500_000, 0, 0);
    assertThat(eightShards.getNextSendNanos()).isEqualTo(expectedIntervalNanos - 1);
  }

  @Test
  void doublesIntervalForManyShards() {
    SendCoalescer wideBatcher =
        createCoalescer(SendCoalescer.MAX_SHORT_INTERVAL_SHARD_COUNT + 1, 2_000_000);
    wideBatcher.recordSend(800_000, 0, SEND_NANOS);
    assertThat(wideBatcher.holdRequests(SEND_NANOS)).isTrue();
    assertThat(wideBatcher.getHoldEndNanos())
        .isEqualTo(SEND_NANOS + 2 * SendCoalescer.MAX_INTERVAL_NANOS);
  }

  @Test
  void lengthensOnlyTheLongestIntervalForEightShards() {
    SendCoalescer eightShards = createCoalescer(8, 2_000_000);
    eightShards.recordSend(800_000, 0, 0);
    assertThat(eightShards.holdRequests(0)).isTrue();
    assertThat(eightShards.getHoldEndNanos()).isEqualTo((3 << 20) - 1);
    eightShards.recordSend(100_000, 0, 0);
    assertThat(eightShards.getHoldEndNanos()).isEqualTo((1 << 18) - 1);
  }

  @Test
  void endsHoldsOfAllConnectionsTogether() {
    SendCoalescer other = createCoalescer(1, 2_000_000);
    coalescer.recordSend(800_000, 0, SEND_NANOS + 100_000);
    other.recordSend(1_300_000, 0, SEND_NANOS + 900_000);
    assertThat(coalescer.holdRequests(SEND_NANOS + 1_000_000)).isTrue();
    assertThat(other.holdRequests(SEND_NANOS + 1_000_000)).isTrue();
    assertThat(other.getHoldEndNanos()).isEqualTo(coalescer.getHoldEndNanos());
  }

  @Test
  void standingDelayKeepsTheIntervalWithFewShards() {
    coalescer.recordSend(1_500_000, 20_000_000, 0);
    assertThat(coalescer.holdRequests(0)).isTrue();
    assertThat(coalescer.getHoldEndNanos()).isEqualTo(SendCoalescer.MAX_INTERVAL_NANOS - 1);
  }

  @ParameterizedTest
  @CsvSource({"3000000, 3194303", "5000000, 16000000", "20000000, 33554432"})
  void longQueueWithManyShardsEndsTheAlignment(long standingDelayNanos, long expectedHoldNanos) {
    SendCoalescer wideBatcher = createCoalescer(313, 2_000_000);
    wideBatcher.recordSend(1_500_000, standingDelayNanos, 1_000_000);
    assertThat(wideBatcher.holdRequests(1_000_000)).isTrue();
    assertThat(wideBatcher.getHoldEndNanos()).isEqualTo(1_000_000 + expectedHoldNanos);
  }

  @Test
  void holdsForOneMillisecondOnDistantLink() {
    coalescer.recordSend(SendCoalescer.MAX_ROUND_TRIP_NANOS, 0, SEND_NANOS);
    assertThat(coalescer.holdRequests(SEND_NANOS)).isTrue();
    assertThat(coalescer.getHoldEndNanos()).isEqualTo(SEND_NANOS + (1 << 20));
  }

  private static SendCoalescer createCoalescer(int shardCount, long meanDelayNanos) {
    SendCoalescer created = new SendCoalescer(shardCount, new NetworkDelay());
    for (int count = 0; count < 100; count++) {
      created.recordProbeReply(1_000_000, meanDelayNanos);
    }
    return created;
  }
}
