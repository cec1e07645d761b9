package dev.currant.client.internal.loop;

import dev.currant.protocol.routing.TimerWheel;

/**
 * The time until which one shard's connection sends nothing, so that a new request need not wake
 * the I/O thread. As a timer, it ensures an iteration at that time. Any thread may read it.
 */
public final class SubmissionHold extends TimerWheel.Timer {
  volatile long endNanos;

  /** The rest of this iteration takes the submissions of all callers that saw the hold. */
  @Override
  public void handleTimer(long nowNanos) {
    endNanos = 0;
  }
}
