package dev.currant.server.forward;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.Slots;
import dev.currant.protocol.WriteFence;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.io.Connector;
import dev.currant.server.security.PeerTls;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Forwards requests to other nodes. Each shard has one router on one I/O thread, so this node has
 * at most one connection to any other. Thread-safe.
 */
public final class Forwarder {
  /** After this silence of a region's voter, other nodes answer its monotonic reads by quorum. */
  public static final long TAKEOVER_SILENCE_NANOS = 200_000_000;

  /** A removed shard keeps its router, without targets. */
  private final List<ShardForwarder> routers = new CopyOnWriteArrayList<>();

  private final AtomicLongArray afterClocksBySlot = new AtomicLongArray(Slots.SLOT_COUNT);
  private final long epochOffsetNanos;
  private final LongSupplier clock;
  private final Connector connector;
  private final List<EventLoop> eventLoops;

  /** By the index in {@link #eventLoops}. */
  private final List<RelayedWrites> relayedWrites;

  private final @Nullable PeerTls tls;
  private volatile SlotRouting routing;

  /** Without {@code tls}, the connections are plaintext. */
  public Forwarder(
      NodeConfig config,
      Clock clock,
      Connector connector,
      List<EventLoop> eventLoops,
      @Nullable PeerTls tls) {
    this.epochOffsetNanos = clock.getWallNanos() - clock.getMonotonicNanos();
    this.clock = () -> clock.getMonotonicNanos() + epochOffsetNanos;
    this.connector = connector;
    this.eventLoops = eventLoops;
    this.relayedWrites =
        eventLoops.stream().map(eventLoop -> new RelayedWrites(this.clock, eventLoop)).toList();
    this.tls = tls;
    addRouters(config);
    routing = new SlotRouting(config);
  }

  public synchronized void updateTargets(NodeConfig config) {
    Map<Integer, List<Topology.Node>> membersByShard = config.getTopology().groupMembersByShard();
    for (int shardIndex = 0; shardIndex < routers.size(); shardIndex++) {
      List<Topology.Node> members = membersByShard.getOrDefault(shardIndex, List.of());
      routers.get(shardIndex).updateTargets(selectTargets(config, members));
    }
    addRouters(config);
    routing = new SlotRouting(config);
  }

  public SlotRouting getRouting() {
    return routing;
  }

  /** Returns whether a request has found no replica of its shard since the last call. */
  public boolean takeUnreachableFlag() {
    boolean wasUnreachable = false;
    for (ShardForwarder router : routers) {
      wasUnreachable |= router.unreachable.getAndSet(false);
    }
    return wasUnreachable;
  }

  private void addRouters(NodeConfig config) {
    String clusterId = config.getTopology().clusterId();
    String region = config.getNode().region();
    Map<Integer, List<Topology.Node>> membersByShard = config.getTopology().groupMembersByShard();
    for (int shardIndex = routers.size();
        shardIndex < config.getTopology().shards().size();
        shardIndex++) {
      Map<Integer, Topology.Node> targets =
          selectTargets(config, membersByShard.getOrDefault(shardIndex, List.of()));
      EventLoop eventLoop = eventLoops.get(shardIndex % eventLoops.size());
      routers.add(
          new ShardForwarder(
              new Link.Context(
                  clock, connector, eventLoop, clusterId, region, tls, new AtomicLong()),
              shardIndex,
              targets));
    }
  }

  /** Returns, by node id, the health of this region's other copies of one shard. */
  public CompletableFuture<Map<String, NodeHealth>> probeShard(int shardIndex) {
    return routers.get(shardIndex).probeLinks(false);
  }

  /** Probes this region's copies of up to {@code maxShardCount} shards, from the given one on. */
  public CompletableFuture<RegionSurvey> surveyRegion(int firstShardIndex, int maxShardCount) {
    RegionSurvey survey =
        new RegionSurvey(new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    int shardCount = routers.size();
    return CompletableFuture.allOf(
            IntStream.range(0, Math.min(shardCount, maxShardCount))
                .mapToObj(
                    offset ->
                        routers.get((firstShardIndex + offset) % shardCount).surveyLinks(survey))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> survey);
  }

  /**
   * Probes all shards, and returns a mutable map. A shard that this region lacks is probed at its
   * voters. See {@link ShardProbe}.
   */
  public CompletableFuture<Map<String, NodeHealth>> probeShards(boolean mayLeaveRegion) {
    Map<String, NodeHealth> healthById = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            IntStream.range(0, routers.size())
                .mapToObj(
                    shard ->
                        routers
                            .get(shard)
                            .probeLinks(mayLeaveRegion || routing.findRegionNodeId(shard) == null)
                            .thenAccept(healthById::putAll))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> healthById);
  }

  public RelayedWrites getRelayedWrites(EventLoop eventLoop) {
    return relayedWrites.get(eventLoops.indexOf(eventLoop));
  }

  /** Completes once the relayed writes of {@code slot} that have reached this node have ended. */
  public CompletableFuture<?> drainRelayedWrites(int slot) {
    return CompletableFuture.allOf(
        eventLoops.stream()
            .map(eventLoop -> drainRelayedWrites(eventLoop, slot))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> drainRelayedWrites(EventLoop eventLoop, int slot) {
    // A timer that a task sets fires only after the thread has polled its sockets again.
    Executor afterPoll =
        task ->
            eventLoop.execute(
                () -> {
                  var _ = eventLoop.schedule(task, 1, TimeUnit.MICROSECONDS);
                });
    return CompletableFuture.supplyAsync(() -> getRelayedWrites(eventLoop), afterPoll)
        .thenComposeAsync(writes -> writes.awaitWrites(slot), eventLoop);
  }

  /** Asks this region's other copies of one shard for {@link #drainRelayedWrites}. */
  public CompletableFuture<?> drainCopies(int shardIndex, int slot) {
    return shardIndex < routers.size()
        ? routers.get(shardIndex).drainLinks(slot)
        : CompletableFuture.allOf();
  }

  public CopySurvey getCopySurvey(int shardIndex) {
    return routers.get(shardIndex).copySurvey;
  }

  /** Other threads than the shard's router may call only the fence's thread-safe methods. */
  public WriteFence getWriteFence(int shardIndex) {
    return routers.get(shardIndex).writeFence;
  }

  /** Returns a clock that a voter of the shard has just reported, or 0. Thread-safe. */
  public long findReportedClock(int shardIndex) {
    return routers.get(shardIndex).findReportedClock();
  }

  /** Call it after the shard's fence has recorded an abandoned write of {@code slot}. */
  public void recordAbandonedSlot(int shardIndex, int slot) {
    afterClocksBySlot.accumulateAndGet(slot, getWriteFence(shardIndex).getAfterClock(), Math::max);
  }

  /**
   * Orders one shard's later writes after the abandoned writes of {@code slot}, at any shard. A
   * former owner's whole fence would not do: after the handoff, its clock can lead by any time.
   */
  public void inheritWriteFence(int shardIndex, int slot) {
    long afterClock = afterClocksBySlot.get(slot);
    if (afterClock != WriteFence.NO_AFTER_CLOCK) {
      getWriteFence(shardIndex).recordAbandonedWrite(afterClock);
    }
  }

  /** Requests that one thread submits for a shard are routed in order. */
  public void forwardRequest(int shardIndex, ForwardedRequest request) {
    request.deadlineNanos = request.monotonicDeadlineNanos + epochOffsetNanos;
    routers.get(shardIndex).submitRequest(request);
  }

  /**
   * Returns the voters and this region's read replicas among {@code members}, by member id. A read
   * replica includes itself, for the monotonic reads that fall back to a quorum.
   */
  private static Map<Integer, Topology.Node> selectTargets(
      NodeConfig config, List<Topology.Node> members) {
    Topology.Node localNode = config.getNode();
    return members.stream()
        .filter(
            node ->
                node.isReadReplica()
                    ? node.region().equals(localNode.region())
                    : !node.equals(localNode))
        .collect(Collectors.toMap(config.getTopology()::getMemberId, node -> node));
  }
}
