package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Clock;
import dev.currant.server.replica.SystemClock;
import dev.currant.server.resp.RespWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  private static final Clock CLOCK = new SystemClock();
  private static final long FUTURE_NANOS = TimeUnit.HOURS.toNanos(1);

  private final List<String> flushRequests = new ArrayList<>();
  private final ForwardedValueWindow forwardedWindow =
      new ForwardedValueWindow(new MemoryBudget(8 << 20));
  private final ReplyQueue queue =
      new ReplyQueue(
          CLOCK,
          new RespWriter(),
          new MemoryBudget(64 << 20),
          new MemoryBudget(UpdateValues.MAX_TOTAL_BYTES),
          forwardedWindow,
          () -> flushRequests.add("immediate"),
          () -> flushRequests.add("deferred"),
          (_, _) -> {});

  @Test
  void slowWriteReplySharesNextImmediateReplyOfBusyConnection() {
    // A time in the future keeps the connection busy however slowly this test runs.
    long busyNanos = CLOCK.getMonotonicNanos() + FUTURE_NANOS;
    for (int count = 0; count <= ReplyCadence.MIN_SHORT_GAP_COUNT; count++) {
      queue.appendDeferredReplies(true, busyNanos);
    }
    completeRequest(false, ReplyCadence.MIN_REQUEST_NANOS);
    assertThat(flushRequests).containsExactly("deferred");
    queue.appendDeferredReplies(true, busyNanos);
    assertThat(queue.isEmpty()).isTrue();

    completeRequest(true, ReplyCadence.MIN_REQUEST_NANOS);
    completeRequest(false, -FUTURE_NANOS);
    assertThat(flushRequests).containsExactly("deferred", "immediate", "immediate");
  }

  @Test
  void slowWriteReplyLeavesAtOnceWithoutRegularReads() {
    long nowNanos = CLOCK.getMonotonicNanos() + FUTURE_NANOS;
    for (int count = 0; count <= ReplyCadence.MIN_SHORT_GAP_COUNT; count++) {
      queue.appendDeferredReplies(true, nowNanos + count * ReplyCadence.MAX_GAP_NANOS);
    }
    completeRequest(false, ReplyCadence.MIN_REQUEST_NANOS);
    assertThat(flushRequests).containsExactly("immediate");
  }

  @Test
  void manyStalledReadsPauseTheConnectionUntilTheOldestIsAnswered() {
    PendingReply oldestRead = addTaggedRequest(true);
    oldestRead.queuedNanos -= TimeUnit.SECONDS.toNanos(1);
    assertThat(oldestRead.tryChargeBytes(2 << 20)).isTrue();
    assertThat(queue.isFull(false)).as("with one page of large values").isFalse();
    for (int readCount = 1; readCount < 16; readCount++) {
      addTaggedRequest(true);
    }
    addTaggedRequest(false);
    assertThat(queue.isFull(false)).as("with a write in progress").isFalse();
    addTaggedRequest(true);
    assertThat(queue.isFull(false)).isTrue();
    assertThat(queue.isFull(true)).as("while draining after a stall").isFalse();

    oldestRead.completeReply();
    assertThat(queue.writeNextReply()).isTrue();
    assertThat(queue.isFull(false)).isFalse();
  }

  @Test
  void largeForwardedReplyDoesNotWaitForSmallOnes() {
    assertThat(startFetch(/* shardIndex= */ 1, 10_000)).isTrue();
    assertThat(startFetch(/* shardIndex= */ 1, 9 << 20)).isTrue();
    assertThat(startFetch(/* shardIndex= */ 1, 10_000)).isFalse();
    assertThat(startFetch(/* shardIndex= */ 2, 10_000)).as("of another shard").isTrue();
  }

  /** Returns whether a reply on a new connection may fetch its values. */
  private boolean startFetch(int shardIndex, long byteCount) {
    return forwardedWindow.tryReserveBytes(shardIndex, byteCount, () -> {});
  }

  private void completeRequest(boolean read, long ageNanos) {
    PendingReply reply = addTaggedRequest(read);
    reply.queuedNanos -= ageNanos;
    reply.completeReply();
  }

  private PendingReply addTaggedRequest(boolean read) {
    PendingReply reply =
        new PendingReply(queue) {
          @Override
          protected long getSizeBytes() {
            return 600 << 10;
          }

          @Override
          protected boolean isRead() {
            return read;
          }

          @Override
          protected void startRequest() {}

          @Override
          protected void writeReply(RespWriter writer) {}
        };
    queue.addPendingReply(0, true, reply);
    return reply;
  }
}
