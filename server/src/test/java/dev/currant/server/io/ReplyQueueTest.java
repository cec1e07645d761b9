package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.resp.RespWriter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  private final ReplyQueue queue =
      new ReplyQueue(new RespWriter(), new MemoryBudget(64 << 20), () -> {});

  @Test
  void manyStalledReadsPauseTheConnectionUntilTheOldestIsAnswered() {
    PendingReply oldestRead = addTaggedRequest(true);
    oldestRead.queuedNanos -= TimeUnit.SECONDS.toNanos(1);
    assertThat(queue.isFull()).isFalse();
    addTaggedRequest(false);
    assertThat(queue.isFull()).as("with a write in progress").isFalse();
    addTaggedRequest(true);
    assertThat(queue.isFull()).isTrue();

    oldestRead.completeReply();
    assertThat(queue.writeNextReply()).isTrue();
    assertThat(queue.isFull()).isFalse();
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
