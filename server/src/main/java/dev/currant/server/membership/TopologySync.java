package dev.currant.server.membership;

import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.security.PeerTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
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
  private static final int MAX_SILENT_CHECK_COUNT = 8;
  private static final int IDLE_CHECK_COUNT = 60;
  private static final int OTHER_SHARD_BIT = 1 << 31;
  private static final int TIMEOUT_MILLIS = 2_000;

  private final Membership membership;
  private final PeerTls tls;
  private final IntSupplier silentPeerMasks;
  private final Thread thread;

  /**
   * {@code silentPeerMasks} gives one bit per peer that sent nothing since its last call, and
   * {@code unreachableFlags} whether a whole shard was unreachable, which may have been removed.
   */
  public TopologySync(
      Membership membership,
      PeerTls tls,
      IntSupplier silentPeerMasks,
      BooleanSupplier unreachableFlags) {
    this.membership = membership;
    this.tls = tls;
    this.silentPeerMasks =
        () -> silentPeerMasks.getAsInt() | (unreachableFlags.getAsBoolean() ? OTHER_SHARD_BIT : 0);
    this.thread = Thread.ofPlatform().name("currant-topology").daemon().start(this::runExchanges);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runExchanges() {
    int lastMask = 0;
    int checkCount = 0;
    int silentCheckLimit = 1;
    try {
      selectTargets(true).forEach(this::exchangeTopology);
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        int mask = silentPeerMasks.getAsInt();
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

  private void exchangeTopology(Topology.Node target) {
    NodeConfig config = membership.getConfig();
    Address address = target.getAddress(config.getNode().region());
    try (Socket socket = tls.createForwardingSocket(target.id())) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      if (!TopologyExchange.hasSameChanges(socket, config.getTopology())) {
        membership.mergeTopology(
            TopologyExchange.exchangeTopology(socket, null, config.getTopology()));
      }
    } catch (IOException | RuntimeException exception) {
      LOG.debug("the topology exchange with {} failed", target.id(), exception);
    }
  }
}
