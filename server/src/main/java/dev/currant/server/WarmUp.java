package dev.currant.server;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.io.Transport;
import dev.currant.server.security.Credentials;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.TemporaryDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the request paths by running traffic through a temporary three-node shard and
 * a forwarding node in this JVM, on loopback. It shares only code with the real node. See
 * journal/warm-up.md.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final long CREATION_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  private WarmUp() {}

  /** Returns the number of requests that were answered; a failure is only logged. */
  static long runWarmUp(NodeConfig config, Path parentDirectory) {
    long startNanos = System.nanoTime();
    try {
      Path directory = TemporaryDirectories.createDirectory(parentDirectory, "currant-warm-up-");
      try (PortReservations ports = new PortReservations()) {
        Topology topology = createTopology(ports);
        if (!Transport.isEpoll()) {
          ports.releasePorts();
        }
        long requestCount = runShard(config, topology, directory);
        long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
        LOG.info("warm-up ran {} requests in {} ms", requestCount, elapsedMillis);
        return requestCount;
      } finally {
        DurableFiles.deleteDirectory(directory);
      }
    } catch (IOException | RuntimeException exception) {
      LOG.warn("warm-up failed, so the first requests will be slow: {}", exception.toString());
      return 0;
    }
  }

  private static long runShard(NodeConfig config, Topology topology, Path directory)
      throws IOException {
    Credentials credentials = Credentials.createRandomCredentials();
    List<Node> nodes = new ArrayList<>();
    try {
      for (Topology.Node entry : topology.nodes().subList(0, REGIONS.size() + 1)) {
        NodeConfig nodeConfig = new NodeConfig(createSettings(config, entry, directory), topology);
        nodes.add(new Node(nodeConfig, credentials, FeatureLevel.NEWEST));
        nodes.getLast().startListener();
        if (entry.shard() == 0) {
          nodes.getLast().startReplica();
        }
      }
      createShard(nodes.getFirst());
      return new WarmUpTraffic(topology).sendTraffic();
    } finally {
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private static void createShard(Node firstVoter) throws IOException {
    long startNanos = System.nanoTime();
    while (!firstVoter.tryCreateShard()) {
      if (System.nanoTime() - startNanos > CREATION_TIMEOUT_NANOS) {
        throw new IOException("the voters of the temporary shard do not hear each other");
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private static Topology createTopology(PortReservations ports) throws IOException {
    List<Topology.Node> entries = new ArrayList<>();
    for (int index = 0; index < 2 * REGIONS.size(); index++) {
      String region = REGIONS.get(index % REGIONS.size());
      entries.add(
          new Topology.Node(
              "warm-up-" + index,
              region,
              index / REGIONS.size(),
              Map.of(region, ports.reserveAddress()),
              Map.of(region, ports.reserveAddress())));
    }
    List<Topology.Shard> shards =
        List.of(Topology.createEvenShards(1).getFirst(), new Topology.Shard(List.of(), 0));
    return new Topology("warm-up", 0, REGIONS, shards, entries);
  }

  private static NodeSettings createSettings(
      NodeConfig config, Topology.Node entry, Path directory) {
    Map<String, String> values = new HashMap<>();
    Map.of(
            Setting.NODE_ID, entry.id(),
            Setting.TOPOLOGY_FILE, "unused",
            Setting.DATA_DIRECTORY, directory.resolve(entry.id()).toString(),
            Setting.MARKER_DIRECTORY, directory.resolve("markers").toString(),
            Setting.LISTEN_HOST, entry.getAddress(entry.region()).host(),
            Setting.ACK_HOLD, config.getSettings().getText(Setting.ACK_HOLD),
            Setting.IO_THREADS, "1",
            Setting.CACHE_SIZE_MB, "16",
            Setting.HUGE_PAGES, "false")
        .forEach((setting, value) -> values.put(setting.getName(), value));
    return NodeSettings.parseSettings(values);
  }
}
