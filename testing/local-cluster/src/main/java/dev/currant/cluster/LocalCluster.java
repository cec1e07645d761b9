package dev.currant.cluster;

import dev.currant.cluster.init.ClusterInitializer;
import dev.currant.cluster.init.ErasedShardException;
import dev.currant.cluster.link.DirectedLink;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.process.Polling;
import dev.currant.cluster.reshard.ReshardTarget;
import dev.currant.cluster.reshard.Resharder;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.cluster.upgrade.UpgradeFinalizer;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.config.Address;
import dev.currant.server.config.ReadingRegions;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Controls a cluster of node processes and the link emulator on loopback. All state is in the
 * cluster's directory, so any thread of any process may control the same cluster.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterDirectory directory;

  private LocalCluster(Path root) throws IOException {
    this.directory = new ClusterDirectory(root.toRealPath());
  }

  /**
   * Starts a cluster that lasts until {@link #stopCluster} or until this process exits, in whatever
   * way. Reuses the data in {@code root}, and returns when all nodes serve. A failed start leaves
   * no process.
   */
  public static LocalCluster startCluster(Path root, ClusterSpec spec) throws IOException {
    return startCluster(root, spec, ProcessHandle.current().pid());
  }

  /** Like {@link #startCluster(Path, ClusterSpec)}, but the cluster outlives this process. */
  public static LocalCluster startDetachedCluster(Path root, ClusterSpec spec) throws IOException {
    return startCluster(root, spec, 0);
  }

  private static LocalCluster startCluster(Path root, ClusterSpec spec, long ownerPid)
      throws IOException {
    PortLayout.validateShardCount(spec);
    LocalCluster cluster = new LocalCluster(Files.createDirectories(root));
    ClusterStarter starter = new ClusterStarter(cluster.directory, spec);
    try {
      starter.spawnProcesses(ownerPid);
      cluster.createNewShards();
      cluster.waitUntilServing(
          cluster.getAllNodes().stream().map(LocalNode::id).toList(), START_TIMEOUT);
      return cluster;
    } catch (IOException | RuntimeException exception) {
      starter.killSpawnedProcesses();
      throw exception;
    }
  }

  /** Does nothing in an existing cluster. An erased shard waits for the user's command. */
  private void createNewShards() throws IOException {
    ClusterInitializer initializer = createInitializer(System.err::println);
    List<String> pendingIds = new ArrayList<>(getAllNodes().stream().map(LocalNode::id).toList());
    try {
      Polling.waitUntil(
          () -> {
            // Fails if a node has exited.
            removeServingNodes(pendingIds);
            return initializer.pollCreation(/* checksTopology= */ false);
          },
          START_TIMEOUT);
    } catch (ErasedShardException exception) {
      System.err.println("waiting: " + exception.getMessage());
    }
  }

  public ClusterInitializer createInitializer(Consumer<String> reporter) throws IOException {
    return new ClusterInitializer(
        directory.getTopologyFile(),
        directory.readCredentials(getNodes().getFirst().id()),
        reporter);
  }

  public Path getTopologyFile() {
    return directory.getTopologyFile();
  }

  public UpgradeFinalizer createUpgradeFinalizer() throws IOException {
    return new UpgradeFinalizer(
        TopologyFile.readTopology(directory.getTopologyFile()),
        directory.readCredentials(getNodes().getFirst().id()));
  }

  /**
   * Makes the nodes that start from now on run the jars in {@code libraryDirectory}; null selects
   * the caller's.
   */
  public static void selectRelease(Path root, @Nullable Path libraryDirectory) throws IOException {
    Path link = new ClusterDirectory(Files.createDirectories(root)).getLibraryLink();
    Files.deleteIfExists(link);
    if (libraryDirectory != null) {
      Files.createSymbolicLink(link, libraryDirectory.toRealPath());
    }
  }

  public Path getDirectory() {
    return directory.root();
  }

  public static boolean containsCluster(Path root) {
    return ClusterDirectory.containsCluster(root);
  }

  /** Returns the cluster that was started in {@code root}, whether or not it is running. */
  public static LocalCluster attachCluster(Path root) throws IOException {
    if (!containsCluster(root)) {
      throw new IllegalArgumentException(
          "%s has no cluster.json; 'cluster start' creates it".formatted(root));
    }
    return new LocalCluster(root);
  }

  public ClusterSpec getSpec() throws IOException {
    return directory.readState().spec();
  }

  /** Returns the voters in the order a0, b0, c0, a1, ... */
  public List<LocalNode> getNodes() throws IOException {
    return directory.readState().nodes();
  }

  /** Returns the read replicas in the order a0-r1, b0-r1, c0-r1, a1-r1, ... */
  public List<LocalNode> getReadReplicas() throws IOException {
    return directory.readState().readReplicas();
  }

  /** Returns the voters, then the read replicas. */
  public List<LocalNode> getAllNodes() throws IOException {
    return directory.readState().listAllNodes();
  }

  public LocalNode getNode(String nodeId) throws IOException {
    return directory.readState().getNode(nodeId);
  }

  /** Returns, as seeds for a client located in {@code region}, that region's {@code host:port}s. */
  public List<String> getSeedAddresses(String region) throws IOException {
    requireRegion(region);
    return getAllNodes().stream()
        .filter(node -> node.region().equals(region))
        .map(node -> node.getAddress(region))
        .toList();
  }

  public boolean isEmulatorRunning() throws IOException {
    return readProcesses().getEmulatorProcess().isRunning();
  }

  /** Spawns a dead node on whatever its data directory holds, and returns without waiting. */
  public void startNode(String nodeId) throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      ClusterProcesses processes = readProcesses();
      requireDead(nodeId);
      processes.requireEmulator();
      processes.spawnNode(nodeId);
    }
  }

  /** Adds a read replica in the shard and region of a node, and returns its id once it serves. */
  public String addReadReplica(String nodeId) throws IOException {
    ClusterSpec spec = getSpec();
    String addedId =
        new ClusterStarter(directory, spec)
            .changeReadReplicas(
                topology ->
                    topology.putNode(
                        PortLayout.createNode(
                            spec,
                            topology,
                            topology.getFreePosition(nodeId),
                            topology.topologyVersion() + 1)))
            .getFirst()
            .id();
    waitUntilServing(List.of(addedId), START_TIMEOUT);
    return addedId;
  }

  /**
   * Adds read replicas of every shard in one of the spec's empty regions, and returns their ids
   * once they serve.
   */
  public List<String> addReadingRegion(String region, int copyCount) throws IOException {
    ClusterSpec spec = getSpec();
    if (!spec.listEmptyRegions().contains(region)) {
      throw new IllegalArgumentException(
          "region is '%s'; the regions without voters are %s, as set by 'cluster start --empty-regions'"
              .formatted(region, spec.listEmptyRegions()));
    }
    createUpgradeFinalizer().requireLevel(FeatureLevel.RELEASE_0_3, "a reading region");
    List<String> addedIds =
        new ClusterStarter(directory, spec)
                .changeReadReplicas(
                    topology ->
                        ReadingRegions.addRegion(
                            topology,
                            region,
                            copyCount,
                            (position, _) ->
                                PortLayout.createNode(
                                    spec, topology, position, topology.topologyVersion() + 1)))
                .stream()
                .map(Topology.Node::id)
                .toList();
    waitUntilServing(addedIds, START_TIMEOUT);
    return addedIds;
  }

  /** As {@link #removeReadReplica}, for all nodes of a reading region. */
  public void removeReadingRegion(String region) throws IOException {
    new ClusterStarter(directory, getSpec())
        .changeReadReplicas(topology -> ReadingRegions.removeRegion(topology, region));
  }

  /** Stops a read replica and removes it from the topology. Its data directory remains. */
  public void removeReadReplica(String nodeId) throws IOException {
    new ClusterStarter(directory, getSpec())
        .changeReadReplicas(topology -> topology.removeReadReplica(nodeId));
  }

  /** See {@link Resharder#reshardCluster}. Deletes the data directories of removed nodes. */
  public Topology reshardCluster(ReshardTarget target, boolean force, Consumer<String> reporter)
      throws IOException {
    Polling.waitUntil(
        () -> getStatus().stream().noneMatch(status -> status.state() == NodeState.STARTING),
        START_TIMEOUT);
    return new LocalShardHosts(directory).reshardCluster(target, force, reporter);
  }

  /** Sends SIGTERM, and returns when the node has drained its connections and exited. */
  public void stopNode(String nodeId) throws IOException {
    JvmProcess.stopProcesses(List.of(readProcesses().getNodeProcess(nodeId)));
  }

  /** Sends SIGKILL, and returns when the process is gone. Does nothing to a dead node. */
  public void killNode(String nodeId) throws IOException {
    readProcesses().getNodeProcess(nodeId).killProcess();
  }

  /** Sends SIGSTOP. */
  public void pauseNode(String nodeId) throws IOException {
    readProcesses().getNodeProcess(nodeId).pauseProcess();
  }

  /** Sends SIGCONT. */
  public void resumeNode(String nodeId) throws IOException {
    readProcesses().getNodeProcess(nodeId).resumeProcess();
  }

  /** Deletes the data directory of a dead node. */
  public void wipeNode(String nodeId) throws IOException {
    requireDead(nodeId);
    FileTrees.deleteTree(directory.getDataDirectory(nodeId));
  }

  /**
   * Copies a node's data directory to {@code target}, which must not exist. A running node is
   * paused during the copy, which therefore equals the directory after a crash.
   */
  public void copyDataDirectory(String nodeId, Path target) throws IOException {
    JvmProcess process = readProcesses().getNodeProcess(nodeId);
    boolean needsPause = process.isRunning() && !process.isPaused();
    if (needsPause) {
      process.pauseProcess();
    }
    try {
      FileTrees.copyTree(directory.getDataDirectory(nodeId), target);
    } finally {
      if (needsPause) {
        process.resumeProcess();
      }
    }
  }

  /** Replaces the data directory of a dead node by a copy of {@code source}. */
  public void restoreDataDirectory(String nodeId, Path source) throws IOException {
    if (!Files.isDirectory(source)) {
      throw new NoSuchFileException(source.toString());
    }
    wipeNode(nodeId);
    FileTrees.copyTree(source, directory.getDataDirectory(nodeId));
  }

  /** Changes both directions of a link at once, as in {@code link -> link.withCut(true)}. */
  public void setLink(String regionX, String regionY, UnaryOperator<LinkSettings> change)
      throws IOException {
    changeLinks(regionX, regionY, true, change);
  }

  /** Changes only the traffic from {@code source} to {@code destination}. */
  public void setOneWayLink(String source, String destination, UnaryOperator<LinkSettings> change)
      throws IOException {
    changeLinks(source, destination, false, change);
  }

  /** Ends a cut, and resets both directions of a link to their start values. */
  public void restoreLink(String regionX, String regionY) throws IOException {
    LinkSettings startSettings = getStartSettings(regionX, regionY);
    setLink(regionX, regionY, _ -> startSettings);
  }

  /** Returns the settings that the link between two regions was started with. */
  public LinkSettings getStartSettings(String regionX, String regionY) throws IOException {
    requireRegion(regionX);
    requireRegion(regionY);
    return getSpec().listDirectedLinks().stream()
        .filter(link -> link.hasDirection(regionX, regionY))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("both regions of the link are '" + regionX + "'"))
        .settings();
  }

  /** Returns the current settings of both directions of every link. */
  public List<DirectedLink> getLinks() throws IOException {
    return readProcesses().updateLinks(List.of());
  }

  /** Probes {@link #getAllNodes} at once; takes a few seconds at most. */
  public List<NodeStatus> getStatus() throws IOException {
    ClusterProcesses processes = readProcesses();
    return NodeProbe.probeConcurrently(
        processes.state().listAllNodes(), node -> probeNode(processes, node.id()));
  }

  public NodeStatus getNodeStatus(String nodeId) throws IOException {
    return probeNode(readProcesses(), nodeId);
  }

  /**
   * Waits until each of the nodes has served. Fails at once if one is dead, or its certificate is
   * rejected.
   */
  public void waitUntilServing(List<String> nodeIds, Duration timeout) throws IOException {
    List<String> pendingIds = new ArrayList<>(nodeIds);
    if (!Polling.waitUntil(() -> removeServingNodes(pendingIds), timeout)) {
      NodeStatus status = getNodeStatus(pendingIds.getFirst());
      throw new IOException(
          "nodes %s do not serve after %d s; %s is %s: %s"
              .formatted(
                  pendingIds,
                  timeout.toSeconds(),
                  status.nodeId(),
                  status.state(),
                  status.detail()));
    }
  }

  /** Ends all processes, paused ones included, and keeps the data. Idempotent. */
  public void stopCluster() throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      JvmProcess.stopProcesses(readProcesses().listAllProcesses());
    }
  }

  /** Returns whether {@code pendingIds} is empty afterwards. */
  private boolean removeServingNodes(List<String> pendingIds) throws IOException {
    ClusterProcesses processes = readProcesses();
    for (NodeStatus status :
        NodeProbe.probeConcurrently(pendingIds, nodeId -> probeNode(processes, nodeId))) {
      if (status.state() == NodeState.DOWN) {
        JvmProcess process = processes.getNodeProcess(status.nodeId());
        throw new IOException(
            "node %s exited; %s ends with:%n%s"
                .formatted(status.nodeId(), process.logFile(), process.readFinalLogTail()));
      }
      if (status.certificateError() != null) {
        throw new IOException(
            ("the certificate of node %s was rejected (%s); in a local cluster,"
                    + " tls_certificate_file must be a valid server certificate with"
                    + " subjectAltName=IP:127.0.0.1")
                .formatted(status.nodeId(), status.certificateError()));
      }
      if (status.state() == NodeState.SERVING) {
        pendingIds.remove(status.nodeId());
      }
    }
    return pendingIds.isEmpty();
  }

  private static NodeStatus probeNode(ClusterProcesses processes, String nodeId) {
    JvmProcess process = processes.getNodeProcess(nodeId);
    if (!process.isRunning()) {
      return NodeStatus.createWithoutReply(nodeId, NodeState.DOWN, "");
    }
    if (process.isPaused()) {
      return NodeStatus.createWithoutReply(nodeId, NodeState.PAUSED, "");
    }
    LocalNode node = processes.state().getNode(nodeId);
    NodeStatus status =
        NodeProbe.probeNode(
            nodeId,
            Address.parseAddress(node.getAddress(node.region())),
            processes.directory().readCredentials(nodeId));
    return status.state() == NodeState.DOWN
        ? NodeStatus.createWithoutReply(nodeId, NodeState.STARTING, "")
        : status;
  }

  private void changeLinks(
      String source, String destination, boolean isBothWays, UnaryOperator<LinkSettings> change)
      throws IOException {
    getStartSettings(source, destination); // Validates the regions.
    try (Closeable _ = directory.acquireLock()) {
      List<DirectedLink> changedLinks = new ArrayList<>();
      for (DirectedLink link : getLinks()) {
        if (link.hasDirection(source, destination)
            || (isBothWays && link.hasDirection(destination, source))) {
          changedLinks.add(
              new DirectedLink(link.source(), link.destination(), change.apply(link.settings())));
        }
      }
      readProcesses().updateLinks(changedLinks);
    }
  }

  private void requireRegion(String region) throws IOException {
    List<String> regions = getSpec().listRegions();
    if (!regions.contains(region)) {
      throw new IllegalArgumentException(
          "the cluster has no region '%s'; its regions are %s".formatted(region, regions));
    }
  }

  private void requireDead(String nodeId) throws IOException {
    JvmProcess process = readProcesses().getNodeProcess(nodeId);
    if (process.isRunning()) {
      throw new IllegalStateException(
          "node %s is still running as process %d".formatted(nodeId, process.pid()));
    }
  }

  private ClusterProcesses readProcesses() throws IOException {
    return ClusterProcesses.readProcesses(directory);
  }
}
