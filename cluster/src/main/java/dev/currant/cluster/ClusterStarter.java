package dev.currant.cluster;

import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.process.Polling;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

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
      Topology topology = TopologyFile.readTopology(directory.getTopologyFile());
      requireFreePorts(processes, topology);
      if (!processes.getEmulatorProcess().isRunning()) {
        processes = processes.spawnEmulator(ownerPid);
        spawnedProcesses.add(processes.getEmulatorProcess());
      }
      for (Topology.Node node : topology.nodes()) {
        if (!processes.getNodeProcess(node.id()).isRunning()) {
          processes = processes.spawnNode(node.id());
          spawnedProcesses.add(processes.getNodeProcess(node.id()));
        }
      }
      waitForEmulator(processes);
    }
  }

  /** Undoes a failed attempt. Processes that were running before it are left alone. */
  void killSpawnedProcesses() throws IOException {
    for (JvmProcess process : spawnedProcesses) {
      process.killProcess();
    }
  }

  private ClusterProcesses prepareDirectory() throws IOException {
    if (!ClusterDirectory.containsCluster(directory.root())) {
      return writePlan(new ClusterPlan(directory, spec, UUID.randomUUID().toString()));
    }
    ClusterProcesses existing = ClusterProcesses.readProcesses(directory);
    ClusterState state = existing.state();
    ClusterPlan plan = new ClusterPlan(directory, spec, state.clusterId());
    String shape = new ClusterPlan(directory, state.spec(), state.clusterId()).describeShape();
    if (!shape.equals(plan.describeShape())) {
      throw new IllegalArgumentException(
          "%s holds the data of a cluster with %s, not %s; use those values or another --dir"
              .formatted(directory.root(), shape, plan.describeShape()));
    }
    if (existing.listNodeProcesses().stream().noneMatch(JvmProcess::isRunning)) {
      existing.getEmulatorProcess().killProcess();
      return writePlan(plan);
    }
    if (!state.spec().equals(spec)) {
      throw new IllegalStateException(
          "the cluster in %s is running with other options; run 'cluster stop' first"
              .formatted(directory.root()));
    }
    return existing;
  }

  private ClusterProcesses writePlan(ClusterPlan plan) throws IOException {
    ClusterState state = plan.writeConfigFiles();
    directory.writeState(state);
    return new ClusterProcesses(directory, state);
  }

  private void requireFreePorts(ClusterProcesses processes, Topology topology) throws IOException {
    boolean isEmulatorRunning = processes.getEmulatorProcess().isRunning();
    for (Topology.Node node : topology.nodes()) {
      boolean isNodeRunning = processes.getNodeProcess(node.id()).isRunning();
      for (String region : topology.regions()) {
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
