package dev.currant.server.metrics;

import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Clock;

/**
 * The stages of one sampled read on this node. Owned by the connection's I/O thread until {@link
 * #recordSend}, and immutable afterwards. See journal/read-stages.md.
 */
public final class ReadTrace {
  final boolean tagged;
  final int weight;

  /** The estimated time in the socket while the I/O thread was outside its poll. */
  final long socketNanos;

  /** From the poll to the command's execution. */
  final long inputNanos;

  /** From the execution until the reply was complete. */
  long gateNanos;

  WaitReason gateReason = WaitReason.NONE;

  /** From the completion until the reply was encoded, after earlier replies and tasks. */
  long orderNanos;

  /** From the encoding until the socket had the reply. */
  long sendNanos;

  private final ReadStages stages;
  private final Clock clock;
  private long stageStartNanos;

  ReadTrace(
      ReadStages stages,
      Clock clock,
      boolean tagged,
      int weight,
      long socketNanos,
      long pollNanos) {
    this.stages = stages;
    this.clock = clock;
    this.tagged = tagged;
    this.weight = weight;
    this.socketNanos = socketNanos;
    stageStartNanos = pollNanos;
    inputNanos = endStage();
  }

  /** Not called for a read that was answered at once. */
  public void recordCompletion(WaitReason longestWaitReason) {
    gateReason = longestWaitReason;
    gateNanos = endStage();
  }

  public void recordEncoding() {
    orderNanos = endStage();
  }

  public void recordSend() {
    sendNanos = endStage();
    stages.addTrace(this);
  }

  long getTotalNanos() {
    return socketNanos + inputNanos + gateNanos + orderNanos + sendNanos;
  }

  private long endStage() {
    long startNanos = stageStartNanos;
    stageStartNanos = clock.getMonotonicNanos();
    return stageStartNanos - startNanos;
  }
}
