package dev.currant.client.internal.trace;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * When one request reached each stage, on the client's clock, or 0 if it did not. Owned by the
 * request's I/O thread, and unchanged once the listener has it.
 */
public final class RequestTrace {
  public long startNanos;

  /** When the first attempt was queued at a connection. */
  public long enqueueNanos;

  public long firstSendNanos;

  /** When the attempt that was answered last was sent. */
  public long sendNanos;

  /**
   * When the I/O thread should have polled, at the latest, for the iteration that read the reply.
   */
  public long plannedPollNanos;

  public long replyNanos;
  public long finishNanos;
  public int attemptCount;

  /** Whether an attempt waited for a {@code LEASE} instead of being sent. */
  public boolean hasAwaitedLease;

  /** The node of the last reply. */
  public String nodeId = "";

  private final long[] sendNanosByAttempt = new long[Integer.SIZE];
  private final Consumer<RequestTrace> listener;

  private RequestTrace(Consumer<RequestTrace> listener) {
    this.listener = listener;
  }

  /** Returns null if {@code listener} is null. */
  public static @Nullable RequestTrace createTrace(@Nullable Consumer<RequestTrace> listener) {
    return listener == null ? null : new RequestTrace(listener);
  }

  public void recordEnqueue(long nowNanos) {
    if (attemptCount++ == 0) {
      enqueueNanos = nowNanos;
    }
  }

  public void recordSend(int attemptBit, boolean awaitsLease, long nowNanos) {
    hasAwaitedLease |= awaitsLease;
    sendNanosByAttempt[Integer.numberOfTrailingZeros(attemptBit)] = nowNanos;
    if (firstSendNanos == 0) {
      firstSendNanos = nowNanos;
    }
  }

  public void recordReply(int attemptBit, String replyingNodeId, long plannedNanos, long nowNanos) {
    sendNanos = sendNanosByAttempt[Integer.numberOfTrailingZeros(attemptBit)];
    nodeId = replyingNodeId;
    plannedPollNanos = plannedNanos;
    replyNanos = nowNanos;
  }

  public void finishTrace(long nowNanos) {
    finishNanos = nowNanos;
    listener.accept(this);
  }
}
