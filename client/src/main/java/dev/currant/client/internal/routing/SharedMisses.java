package dev.currant.client.internal.routing;

import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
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

  /** On a slower network the wait would time out, and the read would have missed a send. */
  private static final long MAX_ROUND_TRIP_NANOS = MAX_WAIT_NANOS / 4;

  private record Group(long waitEndNanos, List<ReadRequest> waitingReads) {}

  private final Listener listener;
  private final EventLoop loop;
  private final CacheReader cache;
  private final Map<ByteBuffer, Group> groupsByKey = new HashMap<>();

  SharedMisses(Listener listener, EventLoop loop, CacheReader cache) {
    this.listener = listener;
    this.loop = loop;
    this.cache = cache;
  }

  /** Returns whether {@code read} waits for an earlier request, or else for its own timer. */
  boolean tryShareRequest(ReadRequest read, long roundTripNanos, long nowNanos) {
    if (roundTripNanos > MAX_ROUND_TRIP_NANOS) {
      cache.countMiss();
      return false;
    }
    ByteBuffer key = ByteBuffer.wrap(read.key);
    Group group = groupsByKey.get(key);
    if (group != null && nowNanos < group.waitEndNanos()) {
      read.awaitedRenewal = null;
      group.waitingReads().add(read);
      loop.timers.advanceTimer(read, Math.min(read.deadlineNanos, group.waitEndNanos()));
      return true;
    }
    if (group == null) {
      read.sharedKey = key;
      groupsByKey.put(key, new Group(nowNanos + MAX_WAIT_NANOS, new ArrayList<>()));
    }
    cache.countMiss();
    return false;
  }

  /** Answers or sends the reads that have waited for {@code finishedRead}. */
  void releaseWaitingReads(ReadRequest finishedRead) {
    Group group =
        finishedRead.sharedKey == null ? null : groupsByKey.remove(finishedRead.sharedKey);
    if (group == null) {
      return;
    }
    for (ReadRequest read : group.waitingReads()) {
      ReadResult hit = read.finished ? null : cache.findResult(read.key, read.session);
      if (hit != null) {
        read.result = hit;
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
