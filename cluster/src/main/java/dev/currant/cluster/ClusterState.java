package dev.currant.cluster;

import java.util.List;

/** The content of cluster.json. */
record ClusterState(List<LocalNode> nodes, long emulatorPid, String clusterId, ClusterSpec spec) {
  LocalNode getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster has no node '%s'; its nodes are %s"
                        .formatted(nodeId, nodes.stream().map(LocalNode::id).toList())));
  }

  ClusterState withNodePid(String nodeId, long pid) {
    List<LocalNode> newNodes =
        nodes.stream().map(node -> node.id().equals(nodeId) ? node.withPid(pid) : node).toList();
    return new ClusterState(newNodes, emulatorPid, clusterId, spec);
  }

  ClusterState withEmulatorPid(long pid) {
    return new ClusterState(nodes, pid, clusterId, spec);
  }
}
