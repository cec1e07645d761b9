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

/** The rows of batches, which travel ahead of their stamps. */
class BatchStagingTest {
  private static final byte[] KEY = {1};

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 2, new SplittableRandom(1));
  private final List<Long> versions = new ArrayList<>();

  /** Bug 520. The batch transport loses all rows, so each staging times out. */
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

  /** Bug 1110. Each peer sends 32 MiB ahead, and more as soon as it has stamped some. */
  @Test
  void keepsTheRowsThatAllPeersMaySendAhead() {
    shard.runUntilServing();
    shard.runSteps(1000);
    MemoryHost receiver = shard.hosts.getLast();
    receiver.fetchStalled = true;
    shard.hosts.getFirst().batchTransport =
        (peerIndex, stagingId, rows) ->
            shard.hosts.get(peerIndex).replica.stageBatch(stagingId, rows);
    submitBatch(20 * SECOND);
    shard.runSteps(6);

    shard.isLinkCut = (_, receiverIndex) -> receiverIndex == 2;
    RowBatch otherRows = new RowBatch(0);
    assertThat(otherRows.tryAddRow(KEY, new byte[64 << 10], Slots.computeSlot(KEY))).isTrue();
    for (int stagingId = 0; stagingId < (80 << 20) / otherRows.getSizeBytes(); stagingId++) {
      receiver.replica.stageBatch(stagingId, otherRows);
    }
    shard.runSteps(1200);
    shard.isLinkCut = (_, _) -> false;
    shard.runSteps(2000);

    assertThat(versions).hasSize(1);
    assertThat(receiver.replica.describeStatus()).containsEntry("catch_up_donor_index", "-1");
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
