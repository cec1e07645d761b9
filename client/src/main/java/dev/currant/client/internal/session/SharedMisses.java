package dev.currant.client.internal.session;

import dev.currant.client.ReadResult;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.routing.ShardRouter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets concurrent cache misses of one key share a request. The others take its row only from the
 * cache, and so under its lease; without one they send their own. Owned by the shard's I/O thread.
 */
public final class SharedMisses {
  /** Bounds what a slow request adds to the reads that wait for it. */
  private static final long MAX_WAIT_NANOS = 2 * MonotonicClock.NANOS_PER_MILLI;

  private record Group(long waitEndNanos, List<ReadRequest> waitingReads) {}

  private final ShardRouter router;
  private final CacheReader cache;
  private final Map<ByteBuffer, Group> groupsByKey = new HashMap<>();

  public SharedMisses(ShardRouter router, CacheReader cache) {
    this.router = router;
    this.cache = cache;
  }

  /** Returns whether {@code read} waits for an earlier request, or else for its own timer. */
  public boolean tryShareRequest(ReadRequest read, long nowNanos) {
    ByteBuffer key = ByteBuffer.wrap(read.key);
    Group group = groupsByKey.get(key);
    if (group != null && nowNanos < group.waitEndNanos()) {
      group.waitingReads().add(read);
      router.loop.timers.advanceTimer(read, Math.min(read.deadlineNanos, group.waitEndNanos()));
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
  public void releaseWaitingReads(ReadRequest finishedRead) {
    Group group =
        finishedRead.sharedKey == null ? null : groupsByKey.remove(finishedRead.sharedKey);
    if (group == null) {
      return;
    }
    for (ReadRequest read : group.waitingReads()) {
      ReadResult hit = read.finished ? null : cache.findResult(read.key, read.session);
      if (hit != null) {
        read.result = hit;
        router.finishRequest(read, null);
        continue;
      }
      cache.countMiss();
      if (!read.finished) {
        router.routeRequest(read, router.context.clock.getNanos());
      }
    }
  }
}
