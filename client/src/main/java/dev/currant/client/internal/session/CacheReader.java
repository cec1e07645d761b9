package dev.currant.client.internal.session;

import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.CachedRow;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.protocol.ReadPath;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one shard's reads from the near cache. Thread-safe. */
public final class CacheReader {
  private final ShardRouter router;
  private final NearCache cache;
  private final VersionTracker tracker;
  private final Consumer<byte[]> refresher;

  public CacheReader(ShardRouter router, NearCache cache, VersionTracker tracker) {
    this.router = router;
    this.cache = cache;
    this.tracker = tracker;
    SessionTokens noSession = new SessionTokens(router.context.topology, 0);
    this.refresher =
        key ->
            router.loop.submitRequest(
                new ReadRequest(
                    router, noSession, RequestOptions.DEFAULT, key, /* isCacheMiss= */ false));
  }

  /**
   * A client whose clocks both stopped cannot know it, so reads that demand certainty skip the
   * cache.
   */
  public static boolean allowsHit(RequestOptions options) {
    return options.getConfidence() < 1 && !options.isQuorum();
  }

  /** Returns null for a miss, which the caller must count. */
  @Nullable ReadResult findResult(byte[] key, SessionTokens session) {
    return findResult(key, session, router.context.clock.getNanos(), System.currentTimeMillis());
  }

  /** Both times must be read after the call began. */
  @Nullable ReadResult findResult(
      byte[] key, SessionTokens session, long nowNanos, long wallMillis) {
    if (router.loop.isStopping()) {
      return null;
    }
    CachedRow row =
        cache.findRow(key, tracker, session.getFloorClock(router), nowNanos, wallMillis, refresher);
    return row == null
        ? null
        : new ReadResult(row.copyValue(), row.getVersion(), 1, ReadPath.LEASE);
  }

  void countMiss() {
    cache.countMiss();
  }
}
