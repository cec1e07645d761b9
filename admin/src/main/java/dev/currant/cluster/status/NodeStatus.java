package dev.currant.cluster.status;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one probe of a node.
 *
 * @param detail the reason for a state other than SERVING, if one is known
 * @param info the fields of the node's INFO reply; empty if it gave none
 * @param certificateError why the probe rejected the node's certificate; null if it did not
 */
public record NodeStatus(
    String nodeId,
    NodeState state,
    String detail,
    Map<String, String> info,
    @Nullable String certificateError) {
  public NodeStatus(String nodeId, NodeState state, String detail, Map<String, String> info) {
    this(nodeId, state, detail, info, null);
  }

  public static NodeStatus createWithoutReply(String nodeId, NodeState state, String detail) {
    return new NodeStatus(nodeId, state, detail, Map.of());
  }
}
