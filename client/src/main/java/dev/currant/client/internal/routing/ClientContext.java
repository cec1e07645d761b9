package dev.currant.client.internal.routing;

import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.connection.ConnectPacer;
import dev.currant.client.internal.loop.RequestListeners;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.topology.Topology;
import dev.currant.client.internal.topology.TopologyRefresher;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What all threads of one client share. Every field is immutable or thread-safe. */
public final class ClientContext {
  /** The shards of one client that may have extra connections at the same time. */
  private static final int MAX_DUPLICATING_SHARD_COUNT = 4;

  public final ClientSettings settings;
  public final Platform platform;
  public final ClientClock clock;

  /** The topology at connection time. Only {@link #refresher} has the current one. */
  public final Topology topology;

  public final TopologyRefresher refresher;
  public final ConnectPacer connectPacer;
  public final @Nullable NearCache nearCache;

  /** One permit for each {@link ReadDuplicator} that may still open connections. */
  public final Semaphore duplicatorPermits;

  public final RequestListeners requestListeners = new RequestListeners();
  public final LongAdder hedgedReadCount = new LongAdder();
  public final LongAdder failoverCount = new LongAdder();
  public final LongAdder suspicionCount = new LongAdder();
  public final LongAdder openConnectionCount = new LongAdder();

  public ClientContext(ClientSettings settings, Platform platform, TopologyRefresher refresher) {
    this.settings = settings;
    this.platform = platform;
    this.refresher = refresher;
    clock = platform.getClock();
    topology = refresher.getTopology();
    nearCache =
        settings.nearCacheBytes() == 0
            ? null
            : new NearCache(settings.nearCacheBytes(), platform.getRandom().nextLong());
    connectPacer =
        new ConnectPacer(Math.max(topology.regions.size(), topology.getLocalRegionIndex() + 1));
    duplicatorPermits =
        new Semaphore(settings.duplicatesFailoverReads() ? MAX_DUPLICATING_SHARD_COUNT : 0);
  }
}
