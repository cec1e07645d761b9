package dev.currant.client.internal.topology;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;

import dev.currant.client.internal.platform.Platform;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.routing.TimerWheel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the topology again when a node reports a later version, while some node is unreachable or
 * not serving, since it may have been replaced, and otherwise every 10 seconds. It has its own
 * thread, so that name resolution never delays a request.
 */
public final class TopologyRefresher extends TimerWheel.Timer {
  /** Receives each refreshed topology, on the topology thread. */
  public interface Listener {
    /** Runs {@code completion} on the same thread, once requests are routed by {@code topology}. */
    void applyTopology(Topology topology, Runnable completion) throws IOException;
  }

  /**
   * Each state leads to the next, and COOLING_DOWN to IDLE. A delay that finds no need also leads
   * to IDLE.
   */
  private enum State {
    NEW,
    IDLE,
    DELAYING,
    REFRESHING,
    COOLING_DOWN
  }

  public static final long PROBE_TAG = 0;

  private static final System.Logger LOGGER = System.getLogger(TopologyRefresher.class.getName());
  private static final long MIN_DELAY_NANOS = 500 * NANOS_PER_MILLI;
  private static final long MAX_DELAY_NANOS = 2500 * NANOS_PER_MILLI;
  private static final long MIN_INTERVAL_NANOS = 100 * NANOS_PER_MILLI;
  private static final long PERIOD_NANOS = 10_000 * NANOS_PER_MILLI;
  private static final int CANDIDATE_COUNT = 3;

  private final Platform platform;
  private final TaskLoop loop;
  private final TopologyFetcher fetcher;
  private final List<InetSocketAddress> seeds;
  private final AtomicBoolean refreshRequested = new AtomicBoolean();
  private final Map<Object, String> hostsByRequester = new ConcurrentHashMap<>();

  /** A node that has reported a later version. */
  private final AtomicReference<@Nullable InetSocketAddress> laterVersionSource =
      new AtomicReference<>();

  private volatile Topology topology;
  private volatile byte[] probeCommand;
  private @Nullable Listener listener;
  private State state = State.NEW;

  /** When DELAYING or COOLING_DOWN ends. */
  private long stateEndNanos;

  private Set<Object> requestersBeforeDelay = Set.of();
  private long periodEndNanos;
  private long rejectedVersion = -1;

  public TopologyRefresher(
      Platform platform,
      TaskLoop loop,
      TopologyFetcher fetcher,
      List<InetSocketAddress> seeds,
      Topology topology) {
    this.platform = platform;
    this.loop = loop;
    this.fetcher = fetcher;
    this.seeds = seeds;
    this.topology = topology;
    this.probeCommand = encodeProbe(topology);
  }

  /** Only the topology thread may call this method. */
  public void startRefreshes(Listener topologyListener) {
    listener = topologyListener;
    periodEndNanos = platform.getClock().getNanos() + PERIOD_NANOS;
    startCooldown(0);
  }

  /** Returns a {@code HEALTH} with the version by which the client routes. Thread-safe. */
  public byte[] getProbeCommand() {
    return probeCommand;
  }

  /** Thread-safe. */
  public void reportVersion(long version, InetSocketAddress source) {
    if (version > topology.version && laterVersionSource.compareAndSet(null, source)) {
      loop.submitTask(this::advanceState);
    }
  }

  /** Thread-safe. */
  public Topology getTopology() {
    return topology;
  }

  /**
   * Thread-safe. Requests that arrive before a refresh starts share it. It looks up the requester's
   * {@code host} again.
   */
  public void requestRefresh(Object requester, String host) {
    hostsByRequester.put(requester, host);
    if (!refreshRequested.getAndSet(true)) {
      loop.submitTask(this::advanceState);
    }
  }

  /** Thread-safe. Among hundreds of nodes some are always suspected for a moment. */
  public void withdrawRequest(Object requester) {
    hostsByRequester.remove(requester);
  }

  @Override
  public void handleTimer(long nowNanos) {
    advanceState();
  }

  private void advanceState() {
    long nowNanos = platform.getClock().getNanos();
    if (state == State.COOLING_DOWN && nowNanos >= stateEndNanos) {
      state = State.IDLE;
    }
    if (state != State.IDLE && state != State.DELAYING) {
      return;
    }
    InetSocketAddress source = laterVersionSource.getAndSet(null);
    if (source != null) {
      refreshTopology(List.of(source), MIN_INTERVAL_NANOS);
      return;
    }
    if (state == State.DELAYING && nowNanos >= stateEndNanos) {
      if (nowNanos >= periodEndNanos
          || !Collections.disjoint(requestersBeforeDelay, hostsByRequester.keySet())) {
        refreshRequested.set(false);
        new HashSet<>(hostsByRequester.values()).forEach(platform::expireAddress);
        hostsByRequester.clear();
        refreshTopology(selectCandidates(), 0);
        return;
      }
      state = State.IDLE;
    }
    if (state == State.IDLE && (refreshRequested.getAndSet(false) || nowNanos >= periodEndNanos)) {
      state = State.DELAYING;
      requestersBeforeDelay = new HashSet<>(hostsByRequester.keySet());
      // The random delay limits the rate, and spreads out clients that saw the same failure.
      stateEndNanos = nowNanos + platform.getRandom().nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }
    loop.timers.scheduleTimer(this, state == State.IDLE ? periodEndNanos : stateEndNanos);
  }

  private List<InetSocketAddress> selectCandidates() {
    List<InetSocketAddress> candidates = new ArrayList<>();
    topology.shards.forEach(shard -> shard.forEach(node -> candidates.add(node.socketAddress())));
    Collections.shuffle(candidates, platform.getRandom());
    candidates.subList(Math.min(CANDIDATE_COUNT, candidates.size()), candidates.size()).clear();
    candidates.add(seeds.get(platform.getRandom().nextInt(seeds.size())));
    return candidates;
  }

  private void refreshTopology(List<InetSocketAddress> candidates, long cooldownNanos) {
    state = State.REFRESHING;
    periodEndNanos = platform.getClock().getNanos() + PERIOD_NANOS;
    fetcher.fetchTopology(
        candidates,
        topology.localRegion,
        fetched -> adoptTopology(fetched, cooldownNanos),
        error -> {
          LOGGER.log(Level.DEBUG, "topology refresh failed", error);
          startCooldown(cooldownNanos);
        });
  }

  private void adoptTopology(Topology fetched, long cooldownNanos) {
    Topology current = topology;
    if (fetched.isSameCluster(current)) {
      fetched.keepResolvedAddresses(current);
      topology = fetched.version >= current.version ? fetched : current;
      try {
        Objects.requireNonNull(listener)
            .applyTopology(
                topology,
                () -> {
                  probeCommand = encodeProbe(topology);
                  startCooldown(cooldownNanos);
                });
        return;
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
    startCooldown(cooldownNanos);
  }

  private void startCooldown(long cooldownNanos) {
    state = State.COOLING_DOWN;
    stateEndNanos = platform.getClock().getNanos() + cooldownNanos;
    loop.timers.scheduleTimer(this, stateEndNanos);
  }

  private static byte[] encodeProbe(Topology topology) {
    return RespEncoder.encodeCommand(
        "TAG",
        Long.toString(PROBE_TAG),
        "HEALTH",
        topology.clusterId,
        Long.toString(topology.version));
  }
}
