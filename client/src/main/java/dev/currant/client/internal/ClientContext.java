package dev.currant.client.internal;

import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.connection.ConnectPacer;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.routing.ReadDuplicator;
import dev.currant.client.internal.topology.Topology;
import dev.currant.client.internal.topology.TopologyFetcher;
import dev.currant.client.internal.topology.TopologyRefresher;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What all threads of one client share. Every field is immutable or thread-safe. */
public final class ClientContext {
  public final ClientSettings settings;
  public final MonotonicClock clock = new MonotonicClock();

  /** The topology at connection time. Only {@link #refresher} has the current one. */
  public final Topology topology;

  public final TopologyRefresher refresher;
  public final ConnectPacer connectPacer;
  public final @Nullable NearCache nearCache;

  /** One permit for each {@link ReadDuplicator} that may still open connections. */
  public final Semaphore duplicatorPermits;

  public final LongAdder hedgedReadCount = new LongAdder();
  public final LongAdder failoverCount = new LongAdder();
  public final LongAdder suspicionCount = new LongAdder();
  public final LongAdder openConnectionCount = new LongAdder();

  /** Blocks until a seed returns the topology. */
  ClientContext(ClientSettings settings) {
    this.settings = settings;
    nearCache = settings.nearCacheBytes() == 0 ? null : new NearCache(settings.nearCacheBytes());
    TopologyFetcher fetcher = new TopologyFetcher(settings, clock);
    topology = fetcher.fetchTopology(settings.seeds(), settings.region());
    refresher = new TopologyRefresher(fetcher, settings.seeds(), topology);
    connectPacer = new ConnectPacer(topology.regions.size());
    duplicatorPermits =
        new Semaphore(settings.duplicatesFailoverReads() ? ReadDuplicator.MAX_SHARD_COUNT : 0);
  }
}
