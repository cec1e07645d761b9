package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.Slots;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.membership.InitAction;
import dev.currant.server.security.Credentials;
import dev.currant.server.security.SecretFiles;
import dev.currant.storage.InitMarker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Real nodes in this JVM, on loopback sockets. A node's id is its region and shard, as in a0. */
public final class TestCluster implements AutoCloseable {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Path directory;
  private final Map<String, String> extraSettings;
  private final Map<String, Node> nodes = new HashMap<>();

  /** Includes replaced nodes. */
  private final Map<String, Topology.Node> entriesById = new HashMap<>();

  private final Set<Integer> createdShards = new HashSet<>();
  private Topology topology;
  private boolean syncsTopology;
  private int supportedLevel = FeatureLevel.NEWEST;
  private final PortRange ports = PortRange.reserveRange();

  public TestCluster(
      Path directory, List<String> regions, int shardCount, Map<String, String> extraSettings)
      throws IOException {
    this.directory = directory;
    this.extraSettings = extraSettings;
    List<Topology.Node> entries = new ArrayList<>();
    for (String region : regions) {
      for (int shard = 0; shard < shardCount; shard++) {
        entries.add(
            new Topology.Node(
                region + shard,
                region,
                shard,
                Map.of(region, ports.findFreeAddress()),
                Map.of(region, ports.findFreeAddress())));
      }
    }
    topology = new Topology("test", 7, regions, Topology.createEvenShards(shardCount), entries);
    entries.forEach(entry -> entriesById.put(entry.id(), entry));
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new AssertionError("timed out waiting until " + description);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  public NodeConfig createConfig(String nodeId) {
    Map<String, String> settings = new HashMap<>();
    settings.put("node_id", nodeId);
    settings.put("topology_file", "unused");
    settings.put("data_directory", directory.resolve(nodeId).toString());
    settings.put("marker_directory", directory.resolve("markers").toString());
    settings.put("cluster_secret_file", directory.resolve("secret").toString());
    settings.put("io_threads", "2");
    settings.put("cache_size_mb", "32");
    settings.putAll(extraSettings);
    return new NodeConfig(NodeSettings.parseSettings(settings), topology);
  }

  /** Starts all nodes and waits until each accepts writes. */
  public TestCluster startAllNodes() throws Exception {
    for (Topology.Node entry : topology.nodes()) {
      startNode(entry.id());
    }
    for (Topology.Node entry : topology.nodes()) {
      waitUntilWritable(entry.id());
    }
    return this;
  }

  /** Starts a running shard whose voters were all erased empty. */
  public void forceShard(int shardIndex) throws Exception {
    String nodeId = topology.getReplicas(shardIndex).getFirst().id();
    waitUntil(
        nodeId + " has created its shard",
        () -> sendInitAction(nodeId, InitAction.FORCE).equals("HAS_DATA"));
  }

  public String sendInitAction(String nodeId, InitAction action) throws IOException {
    try (TestClient client = connectTo(nodeId)) {
      return client.getText("INITSHARD", topology.clusterId(), nodeId, action.name());
    }
  }

  /** Creates the node's shard when all its voters run for the first time. */
  public Node startNode(String nodeId) throws IOException {
    SecretFiles.createSecretFile(Files.createDirectories(directory).resolve("secret"));
    NodeConfig config = createConfig(nodeId);
    Node node = new Node(config, Credentials.readCredentials(config), supportedLevel);
    nodes.put(nodeId, node);
    if (syncsTopology) {
      node.startTopologySync();
    }
    node.startReplica();
    node.startListener();
    List<Topology.Node> voters = topology.getReplicas(topology.getNode(nodeId).shard());
    if (voters.stream().allMatch(voter -> nodes.containsKey(voter.id()))
        && createdShards.add(voters.getFirst().shard())) {
      createShard(voters);
    }
    return node;
  }

  private void createShard(List<Topology.Node> voters) throws IOException {
    for (Topology.Node voter : voters) {
      new InitMarker(directory.resolve(voter.id())).writeMarker();
    }
    try {
      Node node = nodes.get(voters.getFirst().id());
      waitUntil("the shard exists", () -> node.getRefusal().isDone() || node.tryCreateShard());
    } catch (Exception exception) {
      throw new IOException(exception);
    }
  }

  public void waitUntilWritable(String nodeId) throws Exception {
    String key = findKey("probe", topology.getNode(nodeId).shard());
    try (TestClient client = connectTo(nodeId)) {
      waitUntil(nodeId + " writes", () -> client.runCommand("CDEL", key, "LOCAL") instanceof List);
    }
  }

  /** Gives the node's role to a new one in the topology of later starts; tells no running node. */
  public Topology replaceNode(String oldNodeId, String newNodeId) throws IOException {
    Topology.Node oldNode = topology.getNode(oldNodeId);
    topology =
        topology.putNode(
            new Topology.Node(
                newNodeId,
                oldNode.getPosition(),
                Map.of(oldNode.region(), ports.findFreeAddress()),
                Map.of(oldNode.region(), ports.findFreeAddress()),
                topology.topologyVersion() + 1));
    entriesById.put(newNodeId, topology.getNode(newNodeId));
    return topology;
  }

  /** Adds a read replica beside a voter to the topology of later starts, and returns its id. */
  public String addReadReplica(String voterId) throws IOException {
    Topology.Position position = topology.getFreePosition(voterId);
    Topology.Node entry =
        new Topology.Node(
            position.formatNodeId(),
            position,
            Map.of(position.region(), ports.findFreeAddress()),
            Map.of(position.region(), ports.findFreeAddress()),
            topology.topologyVersion() + 1);
    topology = topology.putNode(entry);
    entriesById.put(entry.id(), entry);
    return entry.id();
  }

  /** Makes the nodes that start from now on exchange their topologies, as processes do. */
  public void enableTopologySync() {
    syncsTopology = true;
  }

  /** Makes the nodes that start from now on act as the release of that feature level. */
  public void setSupportedLevel(int supportedLevel) {
    this.supportedLevel = supportedLevel;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Sets the topology of later starts; tells no running node. */
  public void setTopology(Topology topology) {
    this.topology = topology;
  }

  /** Tells one running node of the changes so far. */
  public void sendTopology(String nodeId) throws IOException {
    try (TestClient client = connectTo(nodeId)) {
      String text = TopologyFile.formatTopology(topology);
      assertThat(client.getText("MERGETOPOLOGY", text)).isEqualTo(text);
    }
  }

  public void stopNode(String nodeId) {
    nodes.remove(nodeId).close();
  }

  public Node getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  public int getPort(String nodeId) {
    Topology.Node entry = entriesById.get(nodeId);
    return entry.getAddress(entry.region()).port();
  }

  public TestClient connectTo(String nodeId) throws IOException {
    return new TestClient(getPort(nodeId));
  }

  /** Returns a key of the shard that starts with {@code prefix}. */
  public String findKey(String prefix, int shardIndex) {
    int[] shardBySlot = topology.buildSlotTable();
    for (int suffix = 0; ; suffix++) {
      String key = prefix + suffix;
      if (shardBySlot[Slots.computeSlot(key.getBytes(StandardCharsets.UTF_8))] == shardIndex) {
        return key;
      }
    }
  }

  @Override
  public void close() {
    nodes.values().forEach(Node::close);
    ports.close();
  }
}
