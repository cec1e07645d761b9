package dev.currant.client.internal.routing;

import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.CachedRow;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.session.ShardState;
import dev.currant.client.internal.topology.Topology;
import dev.currant.protocol.ReadPath;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one shard's reads from the near cache. Thread-safe. */
public final class CacheReader {
  private final ShardState shard;
  private final EventLoop loop;
  private final NearCache cache;
  private final VersionTracker tracker;
  private final Consumer<byte[]> refresher;

  CacheReader(
      Request.Owner owner,
      EventLoop loop,
      Topology topology,
      NearCache cache,
      VersionTracker tracker) {
    this.shard = owner.getShard();
    this.loop = loop;
    this.cache = cache;
    this.tracker = tracker;
    SessionTokens noSession = new SessionTokens(topology, 0);
    this.refresher =
        key ->
            owner.submitRequest(
                new ReadRequest(
                    owner, noSession, RequestOptions.DEFAULT, key, /* isCacheMiss= */ false));
  }

  /**
   * A client whose clocks both stopped cannot know it, so reads that demand certainty skip the
   * cache.
   */
  public static boolean allowsHit(RequestOptions options) {
    return options.getConfidence() < 1 && !options.isQuorum() && !options.fetchesWriteVersion();
  }

  /** Returns null for a miss, which the caller must count. */
  public @Nullable ReadResult findResult(byte[] key, SessionTokens session) {
    return findResult(key, session, shard.clock.getNanos(), shard.clock.getWallMillis());
  }

  /** Both times must be read after the call began. */
  public @Nullable ReadResult findResult(
      byte[] key, SessionTokens session, long nowNanos, long wallMillis) {
    if (loop.isStopping()) {
      return null;
    }
    CachedRow row =
        cache.findRow(key, tracker, session.getFloorClock(shard), nowNanos, wallMillis, refresher);
    if (row == null) {
      return null;
    }
    session.getShardToken(shard).recordCacheHit();
    return new ReadResult(row.copyValue(), row.isHash(), row.getVersion(), 1, ReadPath.LEASE);
  }

  /** As {@link #findResult}, for a miss that was counted. */
  @Nullable ReadResult retryMiss(
      byte[] key, SessionTokens session, long nowNanos, long wallMillis) {
    ReadResult hit = findResult(key, session, nowNanos, wallMillis);
    if (hit != null) {
      cache.discountMiss();
    }
    return hit;
  }

  public void countMiss() {
    cache.countMiss();
  }
}
