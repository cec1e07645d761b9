package dev.currant.cluster;

import dev.currant.cluster.emulator.ControlServer;
import dev.currant.cluster.emulator.LinkEmulator;
import dev.currant.cluster.process.JvmProcess;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The main class of a local cluster's link emulator. */
public final class EmulatorMain {
  private EmulatorMain() {}

  /** Takes the cluster's directory, and the pid whose exit stops the cluster or 0 for none. */
  public static void main(String[] arguments) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    long ownerPid = Long.parseLong(arguments[1]);
    ClusterSpec spec = directory.readState().spec();
    Topology topology = directory.readTopology();
    try (LinkEmulator emulator = new LinkEmulator(spec.listDirectedLinks())) {
      Set<String> routedNodeIds = new HashSet<>();
      ControlServer.RouteUpdater routeUpdater =
          () -> {
            for (Topology.Node node : directory.readTopology().listAllNodes()) {
              if (routedNodeIds.add(node.id())) {
                addRoutes(emulator, node, spec.listRegions());
              }
            }
          };
      routeUpdater.updateRoutes();
      if (ownerPid != 0) {
        Thread.ofPlatform().daemon().start(() -> stopClusterAfterExit(ownerPid, directory));
      }
      ControlServer.serveRequests(
          PortLayout.getControlAddress(spec), topology.clusterId(), emulator, routeUpdater);
    }
  }

  private static void addRoutes(LinkEmulator emulator, Topology.Node node, List<String> regions)
      throws IOException {
    String region = node.region();
    for (String source : regions) {
      if (!source.equals(region)) {
        emulator.addClientRoute(
            new LinkEmulator.Route(
                source, region, node.getAddress(source), node.getAddress(region)));
        emulator.addPeerRoute(
            new LinkEmulator.Route(
                source, region, node.getPeerAddress(source), node.getPeerAddress(region)));
      }
    }
  }

  private static void stopClusterAfterExit(long ownerPid, ClusterDirectory directory) {
    ProcessHandle.of(ownerPid).ifPresent(owner -> owner.onExit().join());
    try {
      for (JvmProcess node : ClusterProcesses.readProcesses(directory).listNodeProcesses()) {
        node.killProcess();
      }
    } catch (IOException exception) {
      System.err.println("cannot stop the nodes after their owner's exit: " + exception);
    }
    System.exit(0);
  }
}
