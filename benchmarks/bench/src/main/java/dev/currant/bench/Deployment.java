package dev.currant.bench;

import dev.currant.bench.fault.FaultSchedule;
import dev.currant.bench.load.ClientSet;
import dev.currant.bench.load.Dataset;
import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Scenario;
import dev.currant.client.ClientConfig;
import dev.currant.cluster.ClusterSpec;
import dev.currant.cluster.FileTrees;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a run uses: an existing one, or a local one that ends with the run or the JVM.
 */
public final class Deployment implements AutoCloseable {
  private final Path directory;
  private final Thread shutdownHook = new Thread(this::cleanUp, "bench-cleanup");
  private final boolean keepsDirectory;
  private @Nullable Path topologyFile;
  private ClientCredentials credentials = ClientCredentials.NONE;
  private volatile @Nullable LocalCluster localCluster;

  private Deployment(@Nullable Path keptDirectory) throws IOException {
    keepsDirectory = keptDirectory != null;
    directory = keptDirectory != null ? keptDirectory : Files.createTempDirectory("currant-bench-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Starts a local cluster.
   *
   * @param keptDirectory a new directory that keeps the data and logs, or null for a temporary one
   */
  public static Deployment startLocalCluster(Scenario scenario, @Nullable Path keptDirectory)
      throws IOException {
    if (keptDirectory != null && Files.exists(keptDirectory)) {
      throw new IllegalArgumentException(keptDirectory + " exists; a run needs a new directory");
    }
    FaultSchedule.validateEnvironment(scenario);
    Deployment deployment = new Deployment(keptDirectory);
    try {
      if (scenario.faults().stream().anyMatch(Fault.Upgrade.class::isInstance)) {
        LocalCluster.selectRelease(
            deployment.directory, FaultSchedule.getPreviousLibraryDirectory());
      }
      LocalCluster cluster = LocalCluster.startCluster(deployment.directory, scenario.cluster());
      deployment.localCluster = cluster;
      for (LocalNode node : cluster.getReadReplicas()) {
        if (scenario.countReadReplicas(scenario.cluster().listRegions().indexOf(node.region()))
            == 0) {
          cluster.removeReadReplica(node.id());
        }
      }
      return deployment;
    } catch (IOException | RuntimeException exception) {
      deployment.close();
      throw exception;
    }
  }

  /** Uses the running cluster of {@code topologyFile}, which must have the scenario's shape. */
  public static Deployment attachCluster(
      Path topologyFile, ClientCredentials credentials, Scenario scenario) throws IOException {
    Topology topology = TopologyFile.readTopology(topologyFile);
    ClusterSpec spec = scenario.cluster();
    if (topology.shards().size() != spec.shardCount()
        || topology.listAllRegions().size() != spec.listRegions().size()) {
      throw new IllegalArgumentException(
          "%s has %d shards in %d regions, but the scenario has %d in %d; pass --shards or --rtt-ms"
              .formatted(
                  topologyFile,
                  topology.shards().size(),
                  topology.listAllRegions().size(),
                  spec.shardCount(),
                  spec.listRegions().size()));
    }
    if (!scenario.faults().stream().allMatch(Fault.Declared.class::isInstance)) {
      throw new IllegalArgumentException("with --topology, every fault must have kind 'declared'");
    }
    Deployment deployment = new Deployment(null);
    deployment.topologyFile = topologyFile;
    deployment.credentials = credentials;
    return deployment;
  }

  /** Connects one client for each of {@code regionIndexes}. */
  public ClientSet connectClients(
      List<Integer> regionIndexes,
      Dataset dataset,
      Analyzer analyzer,
      UnaryOperator<ClientConfig.Builder> configuration) {
    // A process with a region to itself can carry more than one thread can send.
    int ioThreadCount =
        regionIndexes.size() > 1
            ? 1
            : Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8);
    return ClientSet.connectClients(
        readTopology(),
        regionIndexes,
        dataset,
        analyzer,
        builder ->
            configuration.apply(
                credentials.configureClient(builder).setIoThreadCount(ioThreadCount)));
  }

  /** Connects the clients that send the measured requests of {@code scenario}. */
  public ClientSet connectMeasuredClients(
      List<Integer> regionIndexes, Dataset dataset, Analyzer analyzer, Scenario scenario) {
    ClientSet clients = connectClients(regionIndexes, dataset, analyzer, scenario::configureClient);
    try {
      clients.connectStockClients(readTopology(), scenario, credentials);
      return clients;
    } catch (RuntimeException exception) {
      clients.close();
      throw exception;
    }
  }

  public Topology readTopology() {
    return TopologyFile.readTopology(
        topologyFile != null ? topologyFile : directory.resolve("topology.json"));
  }

  @Nullable LocalCluster getLocalCluster() {
    return localCluster;
  }

  public NodeStatus probeNode(Topology.Node node) {
    return NodeProbe.probeNode(node.id(), node.getAddress(node.region()), credentials);
  }

  /** Returns the fields of one section of {@code INFO}, by the id of each node that replies. */
  public Map<String, Map<String, String>> requestInfo(String section) {
    Map<String, Map<String, String>> fieldsByNodeId = new TreeMap<>();
    for (Topology.Node node : readTopology().listAllNodes()) {
      try {
        fieldsByNodeId.put(
            node.id(), NodeProbe.requestInfo(node.getAddress(node.region()), credentials, section));
      } catch (IOException _) {
        // A fault may have stopped the node.
      }
    }
    return fieldsByNodeId;
  }

  String requestDigest(Topology.Node node) throws IOException {
    return NodeProbe.requestDigest(node.getAddress(node.region()), credentials);
  }

  Path getSnapshotDirectory() {
    return directory.resolve("snapshots");
  }

  List<Long> listNodePids() throws IOException {
    LocalCluster cluster = localCluster;
    return cluster == null
        ? List.of()
        : cluster.getAllNodes().stream().map(LocalNode::pid).toList();
  }

  @Override
  public void close() {
    cleanUp();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook has nothing left to do.
    }
  }

  private synchronized void cleanUp() {
    try {
      // The directory is the authority: a shutdown can come before startCluster has returned.
      if (LocalCluster.containsCluster(directory)) {
        LocalCluster.attachCluster(directory).stopCluster();
      }
      if (!keepsDirectory) {
        FileTrees.deleteTree(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot clean up " + directory, exception);
    }
  }
}
