package dev.currant.core;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The order of writes while bulk writes wait for the bulk rate, at W = 2 and on virtual time. */
class BulkAdmissionOrderTest {
  private static final int BULK_WRITE_COUNT = 10;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 2, new SplittableRandom(1));
  private final long[] versionsByKey = new long[BULK_WRITE_COUNT + 1];

  @Test
  void ordinaryWriteOvertakesPacedBulkWritesThatKeepTheirOrder() {
    shard.runUntilServing();
    shard.runSteps(1000);
    for (int keyIndex = 0; keyIndex < BULK_WRITE_COUNT; keyIndex++) {
      submitWrite(keyIndex, new byte[200_000], /* bulk= */ true);
    }
    shard.runSteps(1);
    submitWrite(BULK_WRITE_COUNT, new byte[1], /* bulk= */ false);
    shard.runSteps(3000);

    long[] bulkVersions = Arrays.copyOf(versionsByKey, BULK_WRITE_COUNT);
    assertThat(versionsByKey).doesNotContain(0);
    assertThat(bulkVersions).isSorted();
    assertThat(bulkVersions[1] - bulkVersions[0])
        .as("nanoseconds that the second bulk write waited")
        .isGreaterThan(5 * MILLISECOND);
    assertThat(versionsByKey[BULK_WRITE_COUNT]).isStrictlyBetween(bulkVersions[0], bulkVersions[1]);
  }

  private void submitWrite(int keyIndex, byte[] value, boolean bulk) {
    RequestOptions options = new RequestOptions();
    options.bulk = bulk;
    options.timeoutNanos = 30 * SECOND;
    RequestCallback<Long> callback =
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long version) {
            versionsByKey[keyIndex] = version;
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            throw new AssertionError(code + " " + message);
          }
        };
    shard
        .hosts
        .getFirst()
        .replica
        .submitWrite(new byte[] {(byte) keyIndex}, value, options, callback);
  }
}
