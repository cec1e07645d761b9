package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.metrics.InfoValues;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows each node's state and catch-up progress.")
final class ClusterStatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Mixin private ClusterSelection selection = new ClusterSelection();

  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Option(
      names = "--check",
      description =
          "Exits with 1 unless all nodes serve, hear their shard's voters, have all moved rows, and have filled their caches.")
  private boolean shouldCheck;

  @Option(
      names = "--watch",
      description =
          "Shows rates, latency, peers and the most read, written and refused keys until interrupted.")
  private boolean shouldWatch;

  @Option(
      names = "--interval-s",
      paramLabel = "S",
      description = "Between frames of --watch. Default: ${DEFAULT-VALUE}.")
  private double intervalSeconds = 2;

  @Option(names = "--count", paramLabel = "N", description = "Ends --watch after N frames.")
  private long frameCount = Long.MAX_VALUE;

  private boolean hasUnlistedNodes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    List<NodeStatus> statuses = shouldWatch ? watchStatus(output) : printStatus(output);
    boolean areAllServing = statuses.stream().allMatch(node -> node.state() == NodeState.SERVING);
    boolean hasFault = hasUnlistedNodes || !areAllServing;
    hasFault |=
        areAllServing
            && reportNodes(
                output,
                "do not hear a voter of their shard",
                listNodes(statuses, ClusterStatusCommand::hasUnreachablePeer));
    hasFault |=
        reportNodes(
            output, "lack rows of slots that moved to their shard", listIncompleteNodes(statuses));
    hasFault |=
        reportNodes(
            output,
            "have a stalled disk",
            listNodes(statuses, status -> "1".equals(status.info().get("disk_stalled"))));
    hasFault |= reportNodes(output, "are filling their row caches", listColdNodes(statuses));
    if (statuses.stream().allMatch(ClusterStatusCommand::supportsHigherLevel)) {
      output.println(
          "All nodes run the new release; 'cluster finalize-upgrade' enables its features.");
    }
    return shouldCheck && hasFault ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** Returns whether {@code nodeIds} has any node. */
  private static boolean reportNodes(PrintWriter output, String fault, List<String> nodeIds) {
    if (!nodeIds.isEmpty()) {
      output.println("These nodes " + fault + ": " + String.join(", ", nodeIds));
    }
    return !nodeIds.isEmpty();
  }

  private static List<String> listNodes(List<NodeStatus> statuses, Predicate<NodeStatus> filter) {
    return statuses.stream().filter(filter).map(NodeStatus::nodeId).toList();
  }

  static List<String> listIncompleteNodes(List<NodeStatus> statuses) {
    return listNodes(
        statuses, status -> !status.info().getOrDefault("move_incomplete_slots", "0").equals("0"));
  }

  /** Such a node serves, but a rolling restart that went on would leave no warm copy. */
  static List<String> listColdNodes(List<NodeStatus> statuses) {
    return listNodes(statuses, status -> "1".equals(status.info().get("cache_warming")));
  }

  private static boolean supportsHigherLevel(NodeStatus status) {
    return !Objects.equals(
        status.info().get("feature_level"), status.info().get("supported_feature_level"));
  }

  private static boolean hasUnreachablePeer(NodeStatus status) {
    return InfoValues.parsePeers(status.info()).values().stream()
        .anyMatch(fields -> "0".equals(fields.get("reachable")));
  }

  private List<NodeStatus> printStatus(PrintWriter output) throws IOException {
    Path path = selection.getPath();
    if (selection.isLocal()) {
      return printLocalStatus(LocalCluster.attachCluster(path), output);
    }
    return printTopologyStatus(
        TopologyFile.readTopology(path), credentialOptions.findCredentials(path), output);
  }

  /** Returns the statuses of the last frame. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private List<NodeStatus> watchStatus(PrintWriter output)
      throws IOException, InterruptedException {
    if (!(intervalSeconds >= 0.1 && intervalSeconds <= 3600) || frameCount < 1) {
      throw new IllegalArgumentException(
          "--interval-s must be from 0.1 to 3600, and --count at least 1");
    }
    Console console = System.console();
    StatusWatch watch = new StatusWatch(output, console != null && console.isTerminal());
    PrintWriter nullOutput = new PrintWriter(Writer.nullWriter());
    // The first probe loads classes, so only its end is close to the time of the counters.
    watch.beginInterval(printStatus(nullOutput), System.nanoTime());
    long startNanos = System.nanoTime();
    for (long frameNumber = 1; ; frameNumber++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + (long) (intervalSeconds * 1e9) - System.nanoTime());
      startNanos = System.nanoTime();
      List<NodeStatus> statuses = printStatus(nullOutput);
      watch.printFrame(statuses, startNanos);
      // A PrintStream, not the writer above it, notices that the reader of a pipe has gone.
      if (frameNumber == frameCount || System.out.checkError()) {
        return statuses;
      }
    }
  }

  private static List<NodeStatus> printLocalStatus(LocalCluster cluster, PrintWriter output)
      throws IOException {
    List<LocalNode> nodes = cluster.getAllNodes();
    List<NodeStatus> statuses = cluster.getStatus();
    List<StatusTables.NodeRow> rows = new ArrayList<>();
    for (NodeStatus status : statuses) {
      LocalNode node = nodes.get(rows.size());
      String pid = status.state() == NodeState.DOWN ? "-" : Long.toString(node.pid());
      rows.add(new StatusTables.NodeRow(status, node.getAddress(node.region()), pid));
    }
    StatusTables.printNodes(rows, output);
    output.println();
    if (cluster.isEmulatorRunning()) {
      StatusTables.printLinks(cluster.getLinks(), output);
    } else {
      output.println("The link emulator is not running.");
    }
    return statuses;
  }

  /** Returns the node count of the newest topology from {@code minVersion} on, or 0. */
  static int findNodeCount(List<NodeStatus> statuses, long minVersion) {
    return statuses.stream()
        .filter(status -> parseTopologyVersion(status) >= minVersion)
        .max(Comparator.comparingLong(ClusterStatusCommand::parseTopologyVersion))
        .map(status -> Integer.parseInt(status.info().getOrDefault("topology_nodes", "0")))
        .orElse(0);
  }

  private static long parseTopologyVersion(NodeStatus status) {
    return Long.parseLong(status.info().getOrDefault("topology_version", "-1"));
  }

  private List<NodeStatus> printTopologyStatus(
      Topology topology, ClientCredentials credentials, PrintWriter output) {
    List<Topology.Node> nodes = topology.listAllNodes();
    List<NodeStatus> statuses = NodeProbe.probeNodes(nodes, credentials);
    List<StatusTables.NodeRow> rows = new ArrayList<>();
    for (NodeStatus status : statuses) {
      Topology.Node node = nodes.get(rows.size());
      String pid = status.info().getOrDefault("process_id", "-");
      rows.add(new StatusTables.NodeRow(status, node.getAddress(node.region()).toString(), pid));
    }
    StatusTables.printNodes(rows, output);
    int clusterNodeCount = findNodeCount(statuses, topology.topologyVersion());
    hasUnlistedNodes = clusterNodeCount > nodes.size();
    if (hasUnlistedNodes) {
      output.printf(
          "The topology file is outdated: it lists %d of the cluster's %d nodes.%n",
          nodes.size(), clusterNodeCount);
    }
    return statuses;
  }
}
