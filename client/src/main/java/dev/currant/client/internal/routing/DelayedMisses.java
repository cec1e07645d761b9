package dev.currant.client.internal.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;

import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.request.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the near cache useful on a saturated I/O thread, whose leases arrive expired. A lease that
 * was requested after a call began proves rows current for that call, however late it arrives. So
 * misses that had to queue for the thread wait for one request, and then try the cache again. Owned
 * by the shard's I/O thread.
 */
final class DelayedMisses {
  /** A shorter delay lets no lease lapse. */
  private static final long MIN_QUEUED_NANOS = 4 * NANOS_PER_MILLI;

  /** A miss waits at most this many times as long as it has queued. */
  private static final int WAIT_TO_QUEUED_RATIO = 2;

  /** Nor does it wait beyond this fraction of the time to its deadline. */
  private static final int DEADLINE_TO_WAIT_RATIO = 4;

  private final SharedMisses.Listener listener;
  private final EventLoop loop;
  private final CacheReader cache;

  /** The read whose reply follows the next lease. */
  private @Nullable Request leadingRead;

  private long leadingStartNanos;
  private long waitEndNanos;

  /** A read that began before this time need not wait, since a later leading read has finished. */
  private long coveredNanos = Long.MIN_VALUE;

  private List<Request> waitingReads = new ArrayList<>();

  DelayedMisses(SharedMisses.Listener listener, EventLoop loop, CacheReader cache) {
    this.listener = listener;
    this.loop = loop;
    this.cache = cache;
  }

  /** Returns whether {@code read} is answered or routed here, at once or after a wait. */
  boolean tryDelayRead(Request read, long nowNanos) {
    if (read.getStartNanos() < coveredNanos) {
      countMiss(read);
      retryRead(read, loop.clock.getNanos(), loop.clock.getWallMillis());
      return true;
    }
    long queuedNanos = nowNanos - read.getStartNanos();
    if (leadingRead == null) {
      if (queuedNanos >= MIN_QUEUED_NANOS) {
        leadingRead = read;
        leadingStartNanos = nowNanos;
        waitEndNanos = nowNanos + WAIT_TO_QUEUED_RATIO * queuedNanos;
      }
      return false;
    }
    if (read.getStartNanos() >= leadingStartNanos) {
      return false;
    }
    waitingReads.add(read);
    countMiss(read);
    long limitNanos = nowNanos + (read.deadlineNanos - nowNanos) / DEADLINE_TO_WAIT_RATIO;
    loop.timers.advanceTimer(read, Math.min(limitNanos, waitEndNanos));
    return true;
  }

  /** Answers or sends the reads that have waited for {@code finishedRead}. */
  void releaseWaitingReads(Request finishedRead) {
    if (!finishedRead.equals(leadingRead)) {
      return;
    }
    List<Request> reads = waitingReads;
    leadingRead = null;
    coveredNanos = leadingStartNanos;
    waitingReads = new ArrayList<>();
    long nowNanos = loop.clock.getNanos();
    long wallMillis = loop.clock.getWallMillis();
    for (Request read : reads) {
      if (!read.finished && read.attemptMask == 0 && read.replyingBit == 0) {
        retryRead(read, nowNanos, wallMillis);
      }
    }
  }

  /** The misses of a batch are counted by its caller. */
  private void countMiss(Request read) {
    if (read instanceof ReadRequest) {
      cache.countMiss();
    }
  }

  private void retryRead(Request read, long nowNanos, long wallMillis) {
    long startNanos = read.getStartNanos();
    long startWallMillis = wallMillis - (nowNanos - startNanos) / NANOS_PER_MILLI;
    if (read.takeCachedResults(
        key -> cache.retryMiss(key, read.session, startNanos, startWallMillis))) {
      listener.finishRequest(read, null);
    } else {
      listener.routeRequest(read, nowNanos);
    }
  }
}
