package dev.currant.cli;

import dev.currant.cluster.deployment.TopologyChange;
import dev.currant.server.config.Topology;
import java.util.List;
import picocli.CommandLine;

/** Prints the outcome of a change to the nodes of a cluster on several hosts. */
final class TopologyChangeReport {
  private TopologyChangeReport() {}

  static void printWarnings(TopologyChange change, CommandLine commandLine) {
    change
        .failuresByNodeId()
        .forEach(
            (nodeId, failure) ->
                commandLine
                    .getErr()
                    .printf(
                        "warning: %s did not confirm (%s); it will learn from the other nodes%n",
                        nodeId, failure));
  }

  /**
   * Prints the new node's id, host and file, and how to start it. {@code action} follows the id.
   */
  static void printNewNode(TopologyChange change, String action, CommandLine commandLine) {
    printNewNodes(List.of(change), action, commandLine);
  }

  /** As {@link #printNewNode}, for the nodes of one change of the topology. */
  static void printNewNodes(List<TopologyChange> changes, String action, CommandLine commandLine) {
    printWarnings(changes.getFirst(), commandLine);
    changes.forEach(change -> printStartInstructions(change, action, commandLine));
  }

  private static void printStartInstructions(
      TopologyChange change, String action, CommandLine commandLine) {
    Topology.Node node = change.node();
    String host = node.getAddress(node.region()).host();
    commandLine.getOut().printf("%s %s %s%n", node.id(), host, change.settingsFile());
    commandLine
        .getErr()
        .printf(
            "%s %s in topology version %d. Copy the topology, the secret files and %s to %s, and run 'currant server --config' with it.%n",
            node.id(), action, node.joinedVersion(), change.settingsFile(), host);
  }
}
