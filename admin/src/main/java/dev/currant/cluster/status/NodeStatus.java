package dev.currant.cluster.status;

import java.util.Map;

/**
 * The result of one probe of a node.
 *
 * @param detail the reason for a state other than SERVING, if one is known
 * @param info the fields of the node's INFO reply; empty if it gave none
 */
public record NodeStatus(String nodeId, NodeState state, String detail, Map<String, String> info) {
  public static NodeStatus createWithoutReply(String nodeId, NodeState state, String detail) {
    return new NodeStatus(nodeId, state, detail, Map.of());
  }
}
