package dev.currant.cluster;

import dev.currant.cluster.link.ControlProtocol;
import dev.currant.cluster.link.DirectedLink;
import dev.currant.cluster.process.JvmOptions;
import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.process.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds and spawns the processes of the cluster in {@code directory}, as of {@code state}. */
record ClusterProcesses(ClusterDirectory directory, ClusterState state) {
  static ClusterProcesses readProcesses(ClusterDirectory directory) throws IOException {
    ClusterState state = directory.readState();
    for (LocalNode node : state.listAllNodes()) {
      // A command may have been killed between spawning the node and recording it.
      if (node.pid() == 0) {
        state = state.withNodePid(node.id(), JvmProcess.findPid(directory.getLogFile(node.id())));
      }
    }
    return new ClusterProcesses(directory, state);
  }

  JvmProcess getNodeProcess(String nodeId) {
    return new JvmProcess(state.getNode(nodeId).pid(), directory.getLogFile(nodeId));
  }

  JvmProcess getEmulatorProcess() {
    return new JvmProcess(state.emulatorPid(), directory.getEmulatorLogFile());
  }

  void requireEmulator() {
    if (!getEmulatorProcess().isRunning()) {
      throw new IllegalStateException(
          "the link emulator of %s is not running; run 'cluster start'"
              .formatted(directory.root()));
    }
  }

  List<JvmProcess> listNodeProcesses() {
    return state.listAllNodes().stream().map(node -> getNodeProcess(node.id())).toList();
  }

  List<JvmProcess> listAllProcesses() {
    List<JvmProcess> processes = new ArrayList<>(listNodeProcesses());
    processes.add(getEmulatorProcess());
    return processes;
  }

  /** Spawns a node and records its pid. The caller holds the directory's lock. */
  ClusterProcesses spawnNode(String nodeId) throws IOException {
    MachineResources machine = MachineResources.detectResources();
    int nodeCount = state.listAllNodes().size();
    Path libraryLink = directory.getLibraryLink();
    JvmProcess process =
        JvmProcess.spawnJvm(
            Files.exists(libraryLink)
                ? libraryLink.toRealPath() + "/*"
                : JvmProcess.getAbsoluteClassPath(),
            NodeMain.class,
            JvmOptions.createNodeOptions(
                machine.computeNodeShare(nodeCount), machine.isOversubscribed(nodeCount)),
            List.of(directory.getConfigFile(nodeId).toString()),
            directory.getLogFile(nodeId));
    return recordProcess(process, state.withNodePid(nodeId, process.pid()));
  }

  /**
   * Spawns the emulator and records its pid. The caller holds the directory's lock.
   *
   * @param ownerPid the process whose exit stops the cluster, or 0 for none
   */
  ClusterProcesses spawnEmulator(long ownerPid) throws IOException {
    JvmProcess process =
        JvmProcess.spawnJvm(
            EmulatorMain.class,
            JvmOptions.createEmulatorOptions(),
            List.of(directory.root().toString(), Long.toString(ownerPid)),
            directory.getEmulatorLogFile());
    return recordProcess(process, state.withEmulatorPid(process.pid()));
  }

  /** Replaces the settings of {@code changedLinks} in the emulator, and returns all links. */
  List<DirectedLink> updateLinks(List<DirectedLink> changedLinks) throws IOException {
    return ControlProtocol.sendRequest(
        PortLayout.getControlAddress(state.spec()),
        new ControlProtocol.Message(state.clusterId(), changedLinks));
  }

  private ClusterProcesses recordProcess(JvmProcess process, ClusterState newState)
      throws IOException {
    try {
      directory.writeState(newState);
    } catch (IOException exception) {
      // No later command could find a process that cluster.json does not list.
      process.killProcess();
      throw exception;
    }
    return new ClusterProcesses(directory, newState);
  }
}
