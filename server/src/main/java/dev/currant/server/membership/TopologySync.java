package dev.currant.server.membership;

import dev.currant.core.replication.Recovery;
import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.security.PeerTls;
import dev.currant.storage.NodeStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges the topology with other nodes, so that one that missed a change learns of it. A new
 * member silences the link of every node that does not know it, so exchanges are frequent only
 * while a peer is silent. Its own thread owns all state.
 */
public final class TopologySync implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopologySync.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  /** Covers two of the calls that shard 1 makes at each {@link #CHECK_INTERVAL}. */
  private static final Duration RESHARD_NOTICE_WAIT = Duration.ofSeconds(3);

  private static final int MAX_SILENT_CHECK_COUNT = 8;
  private static final int IDLE_CHECK_COUNT = 60;
  private static final int OTHER_SHARD_BIT = 1 << 31;
  private static final int TIMEOUT_MILLIS = 2_000;

  private static final String NEW_DIRECTORY = "the data directory is new";

  private enum TargetState {
    UNREACHABLE,
    UNCONFIRMED,
    RECOVERING,
    SERVING
  }

  private final Membership membership;
  private final PeerTls tls;
  private final IntSupplier silentPeerMasks;
  private final Thread thread;
  private final CountDownLatch listenerStart = new CountDownLatch(1);
  private final StartRecord startRecord;
  private final boolean needsPeerWithData;
  private volatile @Nullable String waitReason;

  /**
   * {@code silentPeerMasks} gives one bit per peer that sent nothing since its last call, and
   * {@code unreachableFlags} whether a whole shard was unreachable, which may have been removed, or
   * the replica knows of a move that the topology lacks.
   */
  public TopologySync(
      Membership membership,
      PeerTls tls,
      IntSupplier silentPeerMasks,
      BooleanSupplier unreachableFlags)
      throws IOException {
    this.membership = membership;
    this.tls = tls;
    this.silentPeerMasks =
        () -> silentPeerMasks.getAsInt() | (unreachableFlags.getAsBoolean() ? OTHER_SHARD_BIT : 0);
    NodeConfig config = membership.getConfig();
    this.startRecord = new StartRecord(config);
    this.needsPeerWithData =
        isDirectoryNew() && config.getTopology().regions().size() > 1 && startRecord.isPresent();
    if (needsPeerWithData
        || (isDirectoryNew() && (config.getNode().shard() != 0 || maySpanHosts()))) {
      waitReason = NEW_DIRECTORY;
    }
    this.thread = Thread.ofPlatform().name("currant-topology").daemon().start(this::runExchanges);
  }

  /**
   * Says why the node may not open its data directory yet, or returns null. A new one has no record
   * of a removal or replacement of its shard, whose other nodes may be just as empty. Thread-safe.
   */
  public @Nullable String findWaitReason() {
    return waitReason;
  }

  /** Reports that other nodes can reach this one. Thread-safe. */
  public void recordListenerStart() {
    listenerStart.countDown();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Without a password, nodes listen only on loopback. */
  private boolean maySpanHosts() {
    return !membership.getConfig().getSettings().isNone(Setting.CLIENT_PASSWORD_FILE);
  }

  /**
   * Hosts of shard 0 that were installed again know only the first topology, which may name no
   * other shard. So shard 1, which exists whenever slots are elsewhere, calls them too.
   */
  private void exchangeWithCounterpart() {
    NodeConfig config = membership.getConfig();
    if (config.getTopology().shards().size() > 1) {
      exchangeTopology(
          config.getTopology().getReplica(1 - config.getNode().shard(), config.getNode().region()));
    }
  }

  private boolean isDirectoryNew() {
    return NodeStorage.isNewDirectory(membership.getConfig().getStorageOptions().dataDirectory());
  }

  /**
   * A majority of shard 0 has stored every step of a reshard, so any half includes one that has. A
   * serving majority of the own shard has been confirmed already.
   */
  private void confirmTopology() throws InterruptedException {
    int shardIndex = membership.getConfig().getNode().shard();
    if (needsPeerWithData) {
      exchangeUntil(
          () -> exchangeWithVoterWithData() || confirmShardIsUnused(),
          "a voter that has kept its data, since this node has run before; to start the shard empty, delete %s and the other voters' records, and restart"
              .formatted(startRecord.files));
    }
    // Shard 0 is never removed.
    if (shardIndex != 0) {
      int voterCount = membership.getConfig().getTopology().regions().size();
      exchangeUntil(
          () ->
              exchangeWithServingVoters(shardIndex, voterCount / 2 + 1)
                  || exchangeWithServingVoters(0, Math.ceilDiv(voterCount, 2)),
          "a serving majority of this shard, or half of shard 0, to confirm the topology");
    } else if (!needsPeerWithData && !exchangeWithVoterWithData()) {
      listenerStart.await();
      Thread.sleep(RESHARD_NOTICE_WAIT);
      exchangeWithCounterpart();
      selectTargets(true).forEach(this::exchangeTopology);
    }
    if (!membership.getRetirement().isDone()) {
      waitReason = null;
    }
  }

  private void exchangeUntil(BooleanSupplier exchange, String description)
      throws InterruptedException {
    waitReason = NEW_DIRECTORY + "; waiting for " + description;
    while (!exchange.getAsBoolean()) {
      selectTargets(false).forEach(this::exchangeTopology);
      Thread.sleep(CONFIRMATION_INTERVAL);
    }
  }

  private boolean exchangeWithVoterWithData() {
    return exchangeWithVoters(membership.getConfig().getNode().shard())
        .anyMatch(state -> state == TargetState.RECOVERING || state == TargetState.SERVING);
  }

  /** A shard without slots has no data to lose, and may be unable to form without this node. */
  private boolean confirmShardIsUnused() {
    int voterCount = membership.getConfig().getTopology().regions().size();
    return isShardUnused()
        && exchangeWithServingVoters(0, Math.ceilDiv(voterCount, 2))
        && isShardUnused();
  }

  /** Half of shard 0 may know a chosen step only as a proposal. */
  private boolean isShardUnused() {
    NodeConfig config = membership.getConfig();
    Topology topology = config.getTopology();
    int shardIndex = config.getNode().shard();
    ReshardStep proposal = topology.resharding().proposal();
    return shardIndex != 0
        && !topology.hasSlots(shardIndex)
        && topology.findActiveMove(shardIndex) == null
        && (proposal == null
            || proposal.moves().stream().noneMatch(move -> move.destinationShard() == shardIndex));
  }

  private boolean exchangeWithServingVoters(int shardIndex, int requiredCount) {
    return exchangeWithVoters(shardIndex)
            .filter(TargetState.SERVING::equals)
            .limit(requiredCount)
            .count()
        == requiredCount;
  }

  /** Each exchange happens when the stream is consumed. */
  private Stream<TargetState> exchangeWithVoters(int shardIndex) {
    NodeConfig config = membership.getConfig();
    return config.getTopology().getReplicas(shardIndex).stream()
        .filter(voter -> !voter.equals(config.getNode()))
        .map(this::exchangeTopology);
  }

  private void runExchanges() {
    int lastMask = 0;
    int checkCount = 0;
    int silentCheckLimit = 1;
    boolean isStartRecorded = false;
    try {
      if (waitReason != null) {
        confirmTopology();
      }
      selectTargets(true).forEach(this::exchangeTopology);
      while (true) {
        if (!isStartRecorded && !isDirectoryNew()) {
          startRecord.writeRecord();
          isStartRecorded = true;
        }
        membership.storePendingChanges();
        Topology.Node node = membership.getConfig().getNode();
        if (node.shard() == 1 && !node.isReadReplica() && maySpanHosts()) {
          exchangeWithCounterpart();
        }
        long sleepStartNanos = System.nanoTime();
        Thread.sleep(CHECK_INTERVAL);
        int mask = silentPeerMasks.getAsInt();
        // A change that was published during a pause or a cut has not reached this node.
        if (System.nanoTime() - sleepStartNanos > 2 * CHECK_INTERVAL.toNanos()
            || (lastMask & ~mask & ~OTHER_SHARD_BIT) != 0) {
          selectTargets(true).forEach(this::exchangeTopology);
        }
        silentCheckLimit = mask == lastMask ? silentCheckLimit : 1;
        lastMask = mask;
        if (++checkCount >= (mask == 0 ? IDLE_CHECK_COUNT : silentCheckLimit)) {
          checkCount = 0;
          silentCheckLimit = Math.min(2 * silentCheckLimit, MAX_SILENT_CHECK_COUNT);
          selectTargets(mask != 0).forEach(this::exchangeTopology);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns one random node, after the shard's peers if {@code includesPeers}. */
  private List<Topology.Node> selectTargets(boolean includesPeers) {
    NodeConfig config = membership.getConfig();
    List<Topology.Node> others = new ArrayList<>(config.getTopology().listAllNodes());
    others.remove(config.getNode());
    Collections.shuffle(others);
    Stream<Topology.Node> peers =
        others.stream().filter(node -> includesPeers && node.shard() == config.getNode().shard());
    return Stream.concat(peers, others.stream().limit(1)).distinct().toList();
  }

  /** Returns the state of {@code target} before the exchange. */
  private TargetState exchangeTopology(Topology.Node target) {
    NodeConfig config = membership.getConfig();
    Address address = target.getAddress(config.getNode().region());
    try (Socket socket = tls.createForwardingSocket(target.id())) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      String health = TopologyExchange.requestHealth(socket, config.getTopology().clusterId());
      if (!TopologyExchange.hasSameChanges(socket, config.getTopology())) {
        membership.mergeTopology(
            TopologyExchange.exchangeTopology(socket, null, config.getTopology()));
      }
      if (health.startsWith("+")) {
        return TargetState.SERVING;
      }
      return health.startsWith("-LOADING catching up: ")
              && !health.contains(Recovery.NO_DATA_DETAIL)
          ? TargetState.RECOVERING
          : TargetState.UNCONFIRMED;
    } catch (IOException | RuntimeException exception) {
      LOG.debug("the topology exchange with {} failed", target.id(), exception);
      return TargetState.UNREACHABLE;
    }
  }
}
