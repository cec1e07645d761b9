package dev.currant.client.internal.topology;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.routing.Node;
import dev.currant.client.internal.topology.Topology.NodeAddress;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the topology again while some node is unreachable or not serving, since it may have been
 * replaced, and otherwise every 10 seconds, which finds a new read replica. It has its own thread,
 * so that name resolution never blocks an I/O thread.
 */
public final class TopologyRefresher implements Runnable {
  private static final System.Logger LOGGER = System.getLogger(TopologyRefresher.class.getName());
  private static final int MIN_DELAY_MILLIS = 500;
  private static final int MAX_DELAY_MILLIS = 2500;
  private static final int PERIOD_MILLIS = 10_000;
  private static final int CANDIDATE_COUNT = 3;

  private final TopologyFetcher fetcher;
  private final List<InetSocketAddress> seeds;
  private final BlockingQueue<Boolean> refreshSignal = new ArrayBlockingQueue<>(1);
  private final Set<Node> requesters = ConcurrentHashMap.newKeySet();
  private volatile Topology topology;
  private long rejectedVersion = -1;
  private long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);

  public TopologyRefresher(
      TopologyFetcher fetcher, List<InetSocketAddress> seeds, Topology topology) {
    this.fetcher = fetcher;
    this.seeds = seeds;
    this.topology = topology;
  }

  /** Thread-safe. */
  public NodeAddress getNodeAddress(int shardIndex, int regionIndex) {
    return topology.shards.get(shardIndex).get(regionIndex);
  }

  /** Thread-safe. */
  public Topology getTopology() {
    return topology;
  }

  /** Thread-safe. Requests that arrive before a refresh starts share it. */
  public void requestRefresh(Node node) {
    requesters.add(node);
    refreshSignal.offer(true);
  }

  /** Thread-safe. Among hundreds of nodes some are always suspected for a moment. */
  public void withdrawRequest(Node node) {
    requesters.remove(node);
  }

  /** Runs until interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        boolean periodic =
            refreshSignal.poll(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS) == null
                || System.nanoTime() - dueNanos >= 0;
        Set<Node> earlierRequesters = new HashSet<>(requesters);
        // The random delay limits the rate, and spreads out clients that saw the same failure.
        Thread.sleep(ThreadLocalRandom.current().nextInt(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS));
        if (periodic || !Collections.disjoint(earlierRequesters, requesters)) {
          refreshSignal.clear();
          requesters.clear();
          refreshTopology();
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void refreshTopology() {
    dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);
    Topology current = topology;
    List<InetSocketAddress> candidates = new ArrayList<>();
    current.shards.forEach(shard -> shard.forEach(node -> candidates.add(node.socketAddress())));
    Collections.shuffle(candidates);
    candidates.subList(Math.min(CANDIDATE_COUNT, candidates.size()), candidates.size()).clear();
    candidates.add(seeds.get(ThreadLocalRandom.current().nextInt(seeds.size())));
    Topology fetched;
    try {
      fetched = fetcher.fetchTopology(candidates, current.localRegion);
    } catch (CurrantException error) {
      LOGGER.log(Level.DEBUG, "topology refresh failed", error);
      return;
    }
    if (fetched.hasSameLayout(current)) {
      fetched.keepResolvedAddresses(current);
      topology = fetched.version >= current.version ? fetched : current;
    } else if (fetched.version != rejectedVersion) {
      rejectedVersion = fetched.version;
      LOGGER.log(
          Level.WARNING,
          "ignoring topology version {0}: its cluster id, regions or slot map differ from those"
              + " of version {1}; create a new client to use it",
          fetched.version,
          current.version);
    }
  }
}
