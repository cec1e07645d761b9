package dev.currant.client.internal.routing;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.request.Request;
import dev.currant.protocol.routing.Times;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent cache misses of one key share a request. The others take its row only from the
 * cache, and so under its lease; without one they send their own. Owned by the shard's I/O thread.
 */
final class SharedMisses {
  /** Continues a read that has waited. */
  interface Listener {
    void routeRequest(Request request, long nowNanos);

    void finishRequest(Request request, @Nullable CurrantException error);
  }

  /** Bounds what a slow request adds to the reads that wait for it. */
  private static final long MAX_WAIT_NANOS = 2 * Times.NANOS_PER_MILLI;

  /** On a slower network that wait would time out, and the read would have missed a send. */
  private static final long MAX_ROUND_TRIP_NANOS = MAX_WAIT_NANOS / 4;

  /** On a slower network, the lease of a request's row covers the calls up to this much later. */
  private static final long MAX_CALL_LAG_NANOS = 4 * Times.NANOS_PER_MILLI;

  /** There, a read waits for at most this fraction of the time to its deadline. */
  private static final int DEADLINE_TO_WAIT_RATIO = 4;

  private final Listener listener;
  private final EventLoop loop;
  private final CacheReader cache;
  private final Map<ByteBuffer, ReadRequest> leadersByKey = new HashMap<>();

  SharedMisses(Listener listener, EventLoop loop, CacheReader cache) {
    this.listener = listener;
    this.loop = loop;
    this.cache = cache;
  }

  /**
   * Returns whether {@code read} waits for an earlier request, or else for its own timer. On a slow
   * network a vain wait costs a round trip, so only a key that the cache has admitted is shared,
   * and no read with a fallback, whose time the wait could exceed.
   */
  boolean tryShareRequest(ReadRequest read, long roundTripNanos, long nowNanos) {
    boolean isSlow = roundTripNanos > MAX_ROUND_TRIP_NANOS;
    boolean hasFallback = read.fallbackNanos != Long.MAX_VALUE;
    if (read.awaitedRenewal != null || (isSlow && (hasFallback || !cache.hasRow(read.key)))) {
      cache.countMiss();
      return false;
    }
    ByteBuffer key = ByteBuffer.wrap(read.key);
    ReadRequest leader = leadersByKey.get(key);
    if (leader != null && leader.waitingReads != null) {
      long waitEndNanos = leader.sharedNanos + MAX_WAIT_NANOS;
      if (isSlow
          ? read.getStartNanos() < leader.sharedNanos + MAX_CALL_LAG_NANOS
          : nowNanos < waitEndNanos) {
        leader.waitingReads.add(read);
        loop.timers.advanceTimer(
            read,
            isSlow
                ? nowNanos + (read.deadlineNanos - nowNanos) / DEADLINE_TO_WAIT_RATIO
                : Math.min(read.deadlineNanos, waitEndNanos));
        return true;
      }
    }
    read.waitingReads = new ArrayList<>();
    read.sharedNanos = nowNanos;
    leadersByKey.put(key, read);
    cache.countMiss();
    return false;
  }

  /** Answers or sends the reads that have waited for {@code finishedRead}. */
  void releaseWaitingReads(ReadRequest finishedRead) {
    List<ReadRequest> waitingReads = finishedRead.waitingReads;
    if (waitingReads == null) {
      return;
    }
    finishedRead.waitingReads = null;
    leadersByKey.remove(ByteBuffer.wrap(finishedRead.key), finishedRead);
    for (ReadRequest read : waitingReads) {
      if (!read.finished && cache.retryRead(read, /* isCounted= */ false)) {
        listener.finishRequest(read, null);
        continue;
      }
      cache.countMiss();
      if (!read.finished) {
        listener.routeRequest(read, loop.clock.getNanos());
      }
    }
  }
}
