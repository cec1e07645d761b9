package dev.currant.cluster.deployment;

import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.ReshardState;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;

/** The configuration files of a new cluster on several hosts. Construction validates them all. */
public final class Deployment {
  private static final String TOPOLOGY_FILE_NAME = "topology.json";

  private final Topology topology;
  private final boolean createsAuthority;
  private final List<NodeConfig> nodeConfigs = new ArrayList<>();

  /**
   * Assigns the k-th host of every region to the voter of shard k, and further hosts to the read
   * replicas in the same order. A node uses its port for clients and the next one for peers.
   *
   * @param hostsByRegion each {@code host} or {@code host:port}
   * @param readReplicaCount per shard and region
   * @param basePort a host without a port gets the first unused pair of ports from here on
   * @param dataRoot on each host, the parent of its nodes' data directories
   * @param settings server settings by name, for every node
   * @param withTls whether clients must use TLS, under a CA that is created with the secrets
   */
  public Deployment(
      SequencedMap<String, List<String>> hostsByRegion,
      int readReplicaCount,
      int basePort,
      Path dataRoot,
      Map<String, String> settings,
      boolean withTls) {
    validateReadReplicaCount(readReplicaCount);
    topology = createTopology(hostsByRegion, 1 + readReplicaCount, basePort);
    Map<String, String> sharedSettings = SharedSettings.normalizeSettings(settings);
    createsAuthority = withTls && !sharedSettings.containsKey(Setting.TLS_KEY_FILE.getName());
    Map<String, Integer> nodeCountByHost = new HashMap<>();
    for (Topology.Node node : topology.listAllNodes()) {
      String host = node.getAddress(node.region()).host();
      Map<String, String> values = new HashMap<>();
      values.put(Setting.LISTEN_HOST.getName(), host);
      SecretFiles.getFileNames(createsAuthority)
          .forEach((setting, name) -> values.put(setting.getName(), name));
      if (!withTls) {
        values.put(Setting.ALLOW_PLAINTEXT_PASSWORDS.getName(), "true");
      }
      values.putAll(sharedSettings);
      SharedSettings.shiftMetricsPort(values, nodeCountByHost.merge(host, 1, Integer::sum) - 1);
      SharedSettings.putNodeSettings(
          values, node.id(), Path.of(TOPOLOGY_FILE_NAME), dataRoot.resolve(node.id()));
      nodeConfigs.add(new NodeConfig(NodeSettings.parseSettings(values), topology));
    }
  }

  public static void validateReadReplicaCount(int count) {
    if (count < 0 || count > Topology.MAX_COPY_INDEX) {
      throw new IllegalArgumentException(
          "read-replicas is %d; it must be from 0 to %d".formatted(count, Topology.MAX_COPY_INDEX));
    }
  }

  public Topology getTopology() {
    return topology;
  }

  /** Writes topology.json, ID.conf for each node, and the secret files that do not exist yet. */
  public void writeFiles(Path outputDirectory) throws IOException {
    Path topologyFile = Files.createDirectories(outputDirectory).resolve(TOPOLOGY_FILE_NAME);
    if (Files.exists(topologyFile)) {
      throw new IllegalArgumentException(
          "%s exists, and its nodes would refuse a new cluster_id; choose another output directory"
              .formatted(topologyFile));
    }
    SecretFiles.createClusterSecrets(outputDirectory, createsAuthority);
    for (NodeConfig config : nodeConfigs) {
      config.getSettings().writeSettings(outputDirectory.resolve(config.getNode().id() + ".conf"));
    }
    TopologyFile.writeTopology(topology, topologyFile);
  }

  private static Topology createTopology(
      SequencedMap<String, List<String>> hostsByRegion, int copyCount, int basePort) {
    Map.Entry<String, List<String>> first = hostsByRegion.firstEntry();
    int hostCount = first.getValue().size();
    if (hostCount % copyCount != 0) {
      throw new IllegalArgumentException(
          "region '%s' has %d hosts; with --read-replicas %d it needs %d per shard, those of the voters first"
              .formatted(first.getKey(), hostCount, copyCount - 1, copyCount));
    }
    int shardCount = hostCount / copyCount;
    Set<Address> usedAddresses = new HashSet<>();
    List<Topology.Node> nodes = new ArrayList<>();
    hostsByRegion.forEach(
        (region, hosts) -> {
          if (hosts.size() != hostCount) {
            throw new IllegalArgumentException(
                "region '%s' has %d hosts and region '%s' has %d; each needs the same number"
                    .formatted(first.getKey(), hostCount, region, hosts.size()));
          }
          for (int index = 0; index < hostCount; index++) {
            Topology.Position position =
                new Topology.Position(index % shardCount, region, index / shardCount);
            Address address = reserveAddress(hosts.get(index), basePort, usedAddresses);
            nodes.add(createNode(position.formatNodeId(), position, address, 0));
          }
        });
    return new Topology(
        UUID.randomUUID().toString(),
        1,
        List.copyOf(hostsByRegion.keySet()),
        /* readingRegions= */ List.of(),
        Topology.createEvenShards(shardCount),
        nodes.stream().filter(node -> !node.isReadReplica()).toList(),
        nodes.stream().filter(Topology.Node::isReadReplica).toList(),
        ReshardState.INITIAL);
  }

  /**
   * Creates a node that joins {@code topology} in {@code joinedVersion}. The default port is the
   * voter's.
   */
  static Topology.Node createJoiningNode(
      Topology topology,
      String nodeId,
      Topology.Position position,
      String hostText,
      long joinedVersion) {
    Set<Address> usedAddresses =
        collectAddresses(
            topology.listAllNodes().stream()
                .filter(node -> !node.getPosition().equals(position))
                .toList());
    int defaultPort = getDefaultPort(topology, position.shard(), position.region());
    return createNode(
        nodeId, position, reserveAddress(hostText, defaultPort, usedAddresses), joinedVersion);
  }

  /**
   * Returns the port of the shard's voter in {@code region}, or for a reading region in the first
   * region.
   */
  static int getDefaultPort(Topology topology, int shardIndex, String region) {
    Topology.Node voter =
        topology.getReplica(
            shardIndex, topology.hasVoters(region) ? region : topology.regions().getFirst());
    return voter.getAddress(voter.region()).port();
  }

  /** Returns a mutable set of the client and peer addresses of {@code nodes}. */
  static Set<Address> collectAddresses(List<Topology.Node> nodes) {
    Set<Address> addresses = new HashSet<>();
    for (Topology.Node node : nodes) {
      addresses.addAll(node.addresses().values());
      addresses.addAll(node.peerAddresses().values());
    }
    return addresses;
  }

  static Topology.Node createNode(
      String nodeId, Topology.Position position, Address address, long joinedVersion) {
    return new Topology.Node(
        nodeId,
        position,
        Map.of(position.region(), address),
        Map.of(position.region(), getNextAddress(address)),
        joinedVersion);
  }

  /** Adds a node's client address, which it returns, and its peer address to the used ones. */
  static Address reserveAddress(String hostText, int basePort, Set<Address> usedAddresses) {
    Address address = parseHost(hostText, basePort);
    while (usedAddresses.contains(address) || usedAddresses.contains(getNextAddress(address))) {
      if (hasPort(hostText)) {
        throw new IllegalArgumentException(
            "%s overlaps the ports of another node; a node uses its port and the next one"
                .formatted(address));
      }
      address = getNextAddress(address);
    }
    usedAddresses.addAll(List.of(address, getNextAddress(address)));
    return address;
  }

  static Address parseHost(String hostText, int defaultPort) {
    String host = hostText.strip().toLowerCase(Locale.ROOT);
    return Address.parseAddress(hasPort(host) ? host : host + ":" + defaultPort);
  }

  private static boolean hasPort(String hostText) {
    return hostText.contains(":") && !hostText.strip().endsWith("]");
  }

  private static Address getNextAddress(Address address) {
    return new Address(address.host(), address.port() + 1);
  }
}
