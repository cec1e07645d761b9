package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteStampingTest {
  private static final int ROUND_TRIP_MILLIS = 40;
  private static final int WRITE_COUNT = 300;

  private final MemoryShard shard =
      new MemoryShard(2, AckHold.OFF, ROUND_TRIP_MILLIS / 2, new SplittableRandom(1));
  private final long[] versions = new long[WRITE_COUNT];
  private final long[] latencyMillis = new long[WRITE_COUNT];

  @Test
  void writesOfABusyKeyKeepTheirOrderAndTakeTwoRoundTrips() {
    shard.runUntilServing();
    shard.runSteps(1_000);

    for (int index = 0; index < WRITE_COUNT; index++) {
      RequestOptions options = new RequestOptions();
      options.lostNanos = index == 1 ? Times.SECOND : 0;
      submitWrite(index, options);
      shard.runStep();
    }
    shard.runSteps(4 * ROUND_TRIP_MILLIS);

    assertThat(versions).doesNotContain(0).isSorted();
    assertThat(Arrays.stream(latencyMillis)).allMatch(millis -> millis < 2.5 * ROUND_TRIP_MILLIS);
  }

  /** Bug 701. */
  @Test
  void writesThatAreQueuedOutOfTheirSubmissionOrderGetAFloor() {
    shard.runUntilServing();
    shard.runSteps(1_000);

    submitWrite(0, new RequestOptions());
    shard.runWithOldClock(/* ageNanos= */ 100, () -> submitWrite(1, new RequestOptions()));
    shard.runSteps(4 * ROUND_TRIP_MILLIS);

    assertThat(versions[0]).isPositive().isLessThan(versions[1]);
  }

  private void submitWrite(int index, RequestOptions options) {
    long startNanos = shard.getMonotonicNanos();
    RequestCallback<Long> callback =
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long version) {
            versions[index] = version;
            latencyMillis[index] = (shard.getMonotonicNanos() - startNanos) / Times.MILLISECOND;
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            throw new AssertionError(code + " " + message);
          }
        };
    shard.hosts.getFirst().replica.submitWrite(new byte[] {1}, new byte[] {2}, options, callback);
  }
}
