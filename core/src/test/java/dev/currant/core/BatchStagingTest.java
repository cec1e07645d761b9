package dev.currant.core;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Batches on a shard whose batch transport loses all rows, so that each staging times out. */
class BatchStagingTest {
  private static final byte[] KEY = {1};

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 2, new SplittableRandom(1));
  private final List<Long> versions = new ArrayList<>();

  /** Bug 520. */
  @Test
  void batchWithALongDeadlineDoesNotExpireALaterOne() {
    shard.runUntilServing();
    shard.runSteps(1000);

    submitBatch(20 * SECOND);
    shard.runSteps(10);
    submitBatch(SECOND);
    shard.runSteps(1000);

    assertThat(versions).hasSize(2).isSorted();
  }

  private void submitBatch(long timeoutNanos) {
    RowBatch rows = new RowBatch(0);
    assertThat(rows.tryAddRow(KEY, KEY, Slots.computeSlot(KEY))).isTrue();
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = timeoutNanos;
    RequestCallback<Long> callback =
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long version) {
            versions.add(version);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            throw new AssertionError(code + " " + message);
          }
        };
    shard.hosts.getFirst().replica.submitBatch(rows, options, callback);
  }
}
