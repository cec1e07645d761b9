package dev.currant.cluster;

import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** One attempt to start the processes of a cluster that are not running. Used by one thread. */
final class ClusterStarter {
  private static final Duration EMULATOR_START_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final List<JvmProcess> spawnedProcesses = new ArrayList<>();

  ClusterStarter(ClusterDirectory directory, ClusterSpec spec) {
    this.directory = directory;
    this.spec = spec;
  }

  /** Returns when the emulator listens and every node is spawned. */
  void spawnProcesses(long ownerPid) throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      ClusterProcesses processes = prepareDirectory();
      spawnMissingProcesses(processes, directory.readTopology().listAllNodes(), ownerPid);
    }
  }

  /** Adds or removes read replicas of a running cluster, and returns those that it spawned. */
  List<Topology.Node> changeReadReplicas(UnaryOperator<Topology> change) throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      ClusterProcesses existing = ClusterProcesses.readProcesses(directory);
      existing.requireEmulator();
      Topology previous = directory.readTopology();
      ClusterPlan plan = new ClusterPlan(directory, spec, change.apply(previous));
      List<Topology.Node> addedNodes = new ArrayList<>(plan.getTopology().listReadReplicas());
      addedNodes.removeAll(previous.listReadReplicas());
      spawnMissingProcesses(applyPlan(plan, existing), addedNodes, 0);
      return addedNodes;
    }
  }

  /** Undoes a failed attempt. Processes that were running before it are left alone. */
  void killSpawnedProcesses() throws IOException {
    for (JvmProcess process : spawnedProcesses) {
      process.killProcess();
    }
  }

  private void spawnMissingProcesses(
      ClusterProcesses existing, List<Topology.Node> nodes, long ownerPid) throws IOException {
    ClusterProcesses processes = existing;
    requireFreePorts(processes, nodes);
    if (!processes.getEmulatorProcess().isRunning()) {
      processes = processes.spawnEmulator(ownerPid);
      spawnedProcesses.add(processes.getEmulatorProcess());
    }
    for (Topology.Node node : nodes) {
      if (!processes.getNodeProcess(node.id()).isRunning()) {
        processes = processes.spawnNode(node.id());
        spawnedProcesses.add(processes.getNodeProcess(node.id()));
      }
    }
    waitForEmulator(processes);
  }

  private ClusterProcesses prepareDirectory() throws IOException {
    if (!ClusterDirectory.containsCluster(directory.root())) {
      return writePlan(new ClusterPlan(directory, spec, UUID.randomUUID().toString()));
    }
    ClusterProcesses existing = ClusterProcesses.readProcesses(directory);
    ClusterState state = existing.state();
    String requestedShape = new ClusterPlan(directory, spec, state.clusterId()).describeShape();
    String shape = new ClusterPlan(directory, state.spec(), state.clusterId()).describeShape();
    if (!shape.equals(requestedShape)) {
      throw new IllegalArgumentException(
          "%s holds the data of a cluster with %s, not %s; use those values or another --dir"
              .formatted(directory.root(), shape, requestedShape));
    }
    ClusterPlan plan =
        new ClusterPlan(
            directory, spec, LocalTopology.deriveTopology(spec, directory.readTopology()));
    if (existing.listNodeProcesses().stream().noneMatch(JvmProcess::isRunning)) {
      existing.getEmulatorProcess().killProcess();
      return writePlan(plan);
    }
    if (!state.spec().withReadReplicaCount(0).equals(spec.withReadReplicaCount(0))) {
      throw new IllegalStateException(
          "the cluster in %s is running with other options; run 'cluster stop' first"
              .formatted(directory.root()));
    }
    return applyPlan(plan, existing);
  }

  /** Stops the read replicas that {@code plan} lacks, and sends its topology to the other nodes. */
  private ClusterProcesses applyPlan(ClusterPlan plan, ClusterProcesses existing)
      throws IOException {
    Topology topology = plan.getTopology();
    if (topology.equals(directory.readTopology())) {
      return existing;
    }
    TopologyPublisher.requireClusterSecret(
        NodeSettings.readSettings(directory.getConfigFile(topology.nodes().getFirst().id())));
    List<String> retainedIds = topology.listReadReplicas().stream().map(Topology.Node::id).toList();
    JvmProcess.stopProcesses(
        existing.state().readReplicas().stream()
            .map(LocalNode::id)
            .filter(nodeId -> !retainedIds.contains(nodeId))
            .map(existing::getNodeProcess)
            .toList());
    ClusterState state = plan.writeConfigFiles().withPids(existing.state());
    directory.writeState(state);
    // A node that is down or paused learns of the change from the file or from its peers.
    new TopologyPublisher(directory.readCredentials(topology.nodes().getFirst().id()))
        .publishTopology(topology);
    return new ClusterProcesses(directory, state);
  }

  private ClusterProcesses writePlan(ClusterPlan plan) throws IOException {
    ClusterState state = plan.writeConfigFiles();
    directory.writeState(state);
    return new ClusterProcesses(directory, state);
  }

  private void requireFreePorts(ClusterProcesses processes, List<Topology.Node> nodes)
      throws IOException {
    boolean isEmulatorRunning = processes.getEmulatorProcess().isRunning();
    for (Topology.Node node : nodes) {
      boolean isNodeRunning = processes.getNodeProcess(node.id()).isRunning();
      for (String region : spec.listRegions()) {
        if (!(region.equals(node.region()) ? isNodeRunning : isEmulatorRunning)) {
          PortLayout.requireFreePorts(node, region);
        }
      }
    }
    if (!isEmulatorRunning) {
      PortLayout.requireFreePort(PortLayout.getControlAddress(spec));
    }
  }

  private static void waitForEmulator(ClusterProcesses processes) throws IOException {
    JvmProcess emulator = processes.getEmulatorProcess();
    Polling.waitUntil(
        () -> !emulator.isRunning() || isEmulatorReady(processes), EMULATOR_START_TIMEOUT);
    if (!isEmulatorReady(processes)) {
      throw new IOException(
          "the link emulator did not start; %s ends with:%n%s"
              .formatted(emulator.logFile(), emulator.readLogTail()));
    }
  }

  private static boolean isEmulatorReady(ClusterProcesses processes) {
    try {
      processes.updateLinks(List.of());
      return true;
    } catch (IOException notListening) {
      return false;
    }
  }
}
