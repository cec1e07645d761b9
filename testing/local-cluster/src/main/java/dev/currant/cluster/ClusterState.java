package dev.currant.cluster;

import java.util.List;
import java.util.stream.Stream;

/** The content of cluster.json. */
record ClusterState(
    List<LocalNode> nodes,
    List<LocalNode> readReplicas,
    long emulatorPid,
    String clusterId,
    ClusterSpec spec) {
  /** Returns the voters, then the read replicas. */
  List<LocalNode> listAllNodes() {
    return Stream.concat(nodes.stream(), readReplicas.stream()).toList();
  }

  LocalNode getNode(String nodeId) {
    return listAllNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster has no node '%s'; its nodes are %s"
                        .formatted(nodeId, listAllNodes().stream().map(LocalNode::id).toList())));
  }

  ClusterState withNodePid(String nodeId, long pid) {
    return new ClusterState(
        replacePid(nodes, nodeId, pid),
        replacePid(readReplicas, nodeId, pid),
        emulatorPid,
        clusterId,
        spec);
  }

  /** Returns a copy with the pids of {@code previous}. */
  ClusterState withPids(ClusterState previous) {
    ClusterState state = withEmulatorPid(previous.emulatorPid);
    for (LocalNode node : previous.listAllNodes()) {
      state = state.withNodePid(node.id(), node.pid());
    }
    return state;
  }

  ClusterState withEmulatorPid(long pid) {
    return new ClusterState(nodes, readReplicas, pid, clusterId, spec);
  }

  private static List<LocalNode> replacePid(List<LocalNode> entries, String nodeId, long pid) {
    return entries.stream()
        .map(node -> node.id().equals(nodeId) ? node.withPid(pid) : node)
        .toList();
  }
}
