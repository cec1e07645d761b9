package dev.currant.server.io;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Coalesces the requests to flush one connection's replies. Owned by its I/O thread. */
final class FlushScheduler {
  private final Channel channel;
  private final Runnable flushAction;
  private @Nullable Future<?> deferredFlush;
  private boolean flushScheduled;

  FlushScheduler(Channel channel, Runnable flushAction) {
    this.channel = channel;
    this.flushAction = flushAction;
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      channel.eventLoop().execute(this::runFlush);
    }
  }

  /** Bounds the wait of deferred replies, in case no immediate reply follows. */
  void scheduleDeferredFlush() {
    if (deferredFlush == null) {
      deferredFlush =
          channel
              .eventLoop()
              .schedule(this::runFlush, ReplyCadence.MAX_GAP_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  void cancelDeferredFlush() {
    if (deferredFlush != null) {
      deferredFlush.cancel(false);
      deferredFlush = null;
    }
  }

  private void runFlush() {
    flushScheduled = false;
    cancelDeferredFlush();
    flushAction.run();
  }
}
