package dev.currant.client.internal.topology;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.connection.Connection;
import dev.currant.client.internal.routing.Node;
import dev.currant.client.internal.routing.RouterTable;
import java.io.IOException;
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
 * Fetches the topology again when a node reports a later version, while some node is unreachable or
 * not serving, since it may have been replaced, and otherwise every 10 seconds. It has its own
 * thread, so that name resolution never blocks an I/O thread.
 */
public final class TopologyRefresher {
  private static final System.Logger LOGGER = System.getLogger(TopologyRefresher.class.getName());
  private static final int MIN_DELAY_MILLIS = 500;
  private static final int MAX_DELAY_MILLIS = 2500;
  private static final int MIN_INTERVAL_MILLIS = 100;
  private static final int PERIOD_MILLIS = 10_000;
  private static final int CANDIDATE_COUNT = 3;

  private final TopologyFetcher fetcher;
  private final List<InetSocketAddress> seeds;
  private final BlockingQueue<Boolean> refreshSignal = new ArrayBlockingQueue<>(1);
  private final Set<Node> requesters = ConcurrentHashMap.newKeySet();

  /** A node that has reported a later version. */
  private final BlockingQueue<InetSocketAddress> laterVersionSource = new ArrayBlockingQueue<>(1);

  private volatile Topology topology;
  private volatile byte[] probeCommand;
  private long rejectedVersion = -1;
  private long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);

  public TopologyRefresher(
      TopologyFetcher fetcher, List<InetSocketAddress> seeds, Topology topology) {
    this.fetcher = fetcher;
    this.seeds = seeds;
    this.topology = topology;
    this.probeCommand = Connection.encodeProbe(topology);
  }

  /** Returns a {@code HEALTH} with the version by which the client routes. Thread-safe. */
  public byte[] getProbeCommand() {
    return probeCommand;
  }

  /** Thread-safe. */
  public void reportVersion(long version, InetSocketAddress source) {
    if (version > topology.version) {
      laterVersionSource.offer(source);
      refreshSignal.offer(true);
    }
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
  public void runRefreshes(RouterTable routerTable) {
    try {
      while (true) {
        boolean periodic =
            refreshSignal.poll(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS) == null
                || System.nanoTime() - dueNanos >= 0;
        Set<Node> earlierRequesters = new HashSet<>(requesters);
        // The random delay limits the rate, and spreads out clients that saw the same failure.
        int delayMillis = ThreadLocalRandom.current().nextInt(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
        InetSocketAddress source = laterVersionSource.poll(delayMillis, TimeUnit.MILLISECONDS);
        if (source != null) {
          refreshTopology(List.of(source), routerTable);
          Thread.sleep(MIN_INTERVAL_MILLIS);
        } else if (periodic || !Collections.disjoint(earlierRequesters, requesters)) {
          refreshSignal.clear();
          requesters.clear();
          refreshTopology(selectCandidates(), routerTable);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private List<InetSocketAddress> selectCandidates() {
    List<InetSocketAddress> candidates = new ArrayList<>();
    topology.shards.forEach(shard -> shard.forEach(node -> candidates.add(node.socketAddress())));
    Collections.shuffle(candidates);
    candidates.subList(Math.min(CANDIDATE_COUNT, candidates.size()), candidates.size()).clear();
    candidates.add(seeds.get(ThreadLocalRandom.current().nextInt(seeds.size())));
    return candidates;
  }

  private void refreshTopology(List<InetSocketAddress> candidates, RouterTable routerTable)
      throws InterruptedException {
    dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);
    Topology current = topology;
    Topology fetched;
    try {
      fetched = fetcher.fetchTopology(candidates, current.localRegion);
    } catch (CurrantException error) {
      LOGGER.log(Level.DEBUG, "topology refresh failed", error);
      return;
    }
    if (fetched.isSameCluster(current)) {
      fetched.keepResolvedAddresses(current);
      topology = fetched.version >= current.version ? fetched : current;
      try {
        routerTable.applyTopology(topology);
        probeCommand = Connection.encodeProbe(topology);
      } catch (IOException exception) {
        LOGGER.log(Level.WARNING, "cannot open a selector for an added shard", exception);
      }
    } else if (fetched.version != rejectedVersion) {
      rejectedVersion = fetched.version;
      LOGGER.log(
          Level.WARNING,
          "ignoring topology version {0}: its cluster id or regions differ from those"
              + " of version {1}; create a new client to use it",
          fetched.version,
          current.version);
    }
  }
}
