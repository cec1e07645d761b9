package dev.currant.client;

import dev.currant.client.cache.NearCache;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What all threads of one client share. Every field is immutable or thread-safe. */
final class ClientContext {
  final ClientConfig config;
  final MonotonicClock clock = new MonotonicClock();

  /** The topology at connection time. Only {@link #refresher} has current addresses. */
  final Topology topology;

  final TopologyRefresher refresher;
  final ConnectPacer connectPacer;
  final @Nullable NearCache nearCache;

  /** One permit for each {@link ReadDuplicator} that may still open connections. */
  final Semaphore duplicatorPermits;

  /** Counts the nodes whose first connection attempt has neither succeeded nor failed. */
  final CountDownLatch firstAttemptLatch;

  final LongAdder hedgedReadCount = new LongAdder();
  final LongAdder failoverCount = new LongAdder();
  final LongAdder suspicionCount = new LongAdder();
  final LongAdder openConnectionCount = new LongAdder();

  /** Blocks until a seed returns the topology. */
  ClientContext(ClientConfig config) {
    this.config = config;
    nearCache = config.nearCacheBytes == 0 ? null : new NearCache(config.nearCacheBytes);
    TopologyFetcher fetcher = new TopologyFetcher(config, clock);
    topology = fetcher.fetchTopology(config.seeds, config.region);
    refresher = new TopologyRefresher(fetcher, config.seeds, topology);
    connectPacer = new ConnectPacer(topology.regions.size());
    duplicatorPermits =
        new Semaphore(config.duplicatesFailoverReads ? ReadDuplicator.MAX_SHARD_COUNT : 0);
    firstAttemptLatch =
        new CountDownLatch(
            topology.shards.size() * topology.regions.size()
                + topology.readReplicas.stream().mapToInt(List::size).sum());
  }
}
