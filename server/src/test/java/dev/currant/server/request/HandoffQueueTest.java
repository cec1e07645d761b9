package dev.currant.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.SessionToken;
import dev.currant.server.io.AbandonmentDetector;
import dev.currant.server.replica.SystemClock;
import dev.currant.server.resp.RespWriter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each test starts with one write of a key that waits in the replica's admission queue. */
final class HandoffQueueTest {
  private static final Clock CLOCK = new SystemClock();
  private static final int SLOT = 7;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Operation> resumedWrites = new ArrayList<>();
  private final List<Operation> rejectedWrites = new ArrayList<>();
  private boolean inHandoff;
  private boolean ownsSlot = true;
  private long lastSequence;
  private final HandoffQueue queue =
      new HandoffQueue(
          0,
          () -> {},
          _ -> inHandoff,
          _ -> ownsSlot ? 0 : 1,
          (write, _) -> resumedWrites.add(write),
          CLOCK,
          channel.eventLoop());
  private final Operation first = createWrite(SLOT);
  private final Operation second = createWrite(SLOT);

  HandoffQueueTest() {
    queue.recordSubmission(first);
  }

  @Test
  void deferredWriteIsForwardedAfterAnEarlierOneThatTheReplicaRefusesLate() {
    inHandoff = true;
    Operation otherSlotWrite = createWrite(SLOT + 1);
    assertThat(queue.tryDeferWrite(second, /* refused= */ false)).isTrue();
    assertThat(queue.tryDeferWrite(otherSlotWrite, /* refused= */ false)).isTrue();
    inHandoff = false;
    ownsSlot = false;
    runChecks();
    assertThat(resumedWrites).containsExactly(otherSlotWrite);

    refuseWrite(first);
    runChecks();

    assertThat(resumedWrites).containsExactly(otherSlotWrite, first, second);
  }

  @Test
  void writeThatArrivesAfterTheReleaseWaitsToo() {
    ownsSlot = false;
    assertThat(queue.tryDeferWrite(second, /* refused= */ false)).isTrue();

    refuseWrite(first);
    runChecks();

    assertThat(resumedWrites).containsExactly(first, second);
  }

  @Test
  void refusedWriteIsNotRepeatedAfterALaterOneWasStamped() {
    queue.recordSubmission(second);
    inHandoff = true;
    refuseWrite(first);
    inHandoff = false;
    runChecks();

    queue.recordOutcome(second, /* mayHaveVersion= */ true);
    runChecks();

    assertThat(resumedWrites).isEmpty();
    assertThat(rejectedWrites).containsExactly(first);
  }

  @Test
  void writeOfAReturnedSlotWaitsForTheForwardedWritesOfItsConnection() {
    queue.recordOutcome(first, /* mayHaveVersion= */ false);
    Runnable replyListener = queue.recordForwarding(first, 1);
    Operation returnedWrite = createWrite(SLOT);
    returnedWrite.request.settings.options.clientId = 1;

    assertThat(queue.tryDeferWrite(second, /* refused= */ false)).isTrue();
    assertThat(queue.tryDeferWrite(returnedWrite, /* refused= */ false)).isTrue();
    runChecks();
    assertThat(resumedWrites).containsExactly(returnedWrite);

    replyListener.run();
    runChecks();
    assertThat(resumedWrites).containsExactly(returnedWrite, second);
  }

  @Test
  void unorderedWritesDoNotKeepASlotBlocked() {
    inHandoff = true;
    queue.recordSubmission(second);
    refuseWrite(second);
    inHandoff = false;
    Operation unordered = createWrite(SLOT);
    unordered.request.settings.local = false;
    assertThat(queue.tryDeferWrite(unordered, /* refused= */ false)).isTrue();
    runChecks();
    assertThat(resumedWrites).isEmpty();

    queue.recordOutcome(first, /* mayHaveVersion= */ true);
    runChecks();
    assertThat(resumedWrites).containsExactly(second, unordered);
  }

  private void refuseWrite(Operation write) {
    queue.recordOutcome(write, /* mayHaveVersion= */ false);
    assertThat(queue.tryDeferWrite(write, /* refused= */ true)).isTrue();
  }

  private void runChecks() {
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }

  private Operation createWrite(int slot) {
    RequestSettings settings = new RequestSettings(new SessionToken("cluster", 3));
    settings.local = true;
    KeyRequest request =
        new KeyRequest(
            null, null, new KeyOrder(null, new AbandonmentDetector(channel, CLOCK)), settings) {
          @Override
          boolean isPlainSet() {
            return false;
          }

          @Override
          boolean needsOrder() {
            return false;
          }

          @Override
          boolean deferOutcome(Operation operation, Outcome outcome) {
            return rejectedWrites.add(operation);
          }

          @Override
          protected void writeReply(RespWriter writer) {}
        };
    Operation write = new Operation(request, new byte[] {(byte) slot}, slot, true, null);
    write.sequence = ++lastSequence;
    write.deadlineNanos = CLOCK.getMonotonicNanos() + TimeUnit.HOURS.toNanos(1);
    return write;
  }
}
