package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClusterStatusCommandTest {
  @Test
  void nodeCountComesFromTheNewestTopology() {
    NodeStatus initial = createStatus(1, 3);
    NodeStatus grown = createStatus(2, 6);
    NodeStatus shrunk = createStatus(3, 3);

    assertThat(ClusterStatusCommand.findNodeCount(List.of(initial, grown), 1)).isEqualTo(6);
    assertThat(ClusterStatusCommand.findNodeCount(List.of(grown, shrunk), 1)).isEqualTo(3);
    assertThat(ClusterStatusCommand.findNodeCount(List.of(grown), 3)).isZero();
  }

  @Test
  void servingNodeWithoutItsMovedRowsIsIncomplete() {
    NodeStatus incomplete =
        new NodeStatus("b0", NodeState.SERVING, "", Map.of("move_incomplete_slots", "1"));

    assertThat(ClusterStatusCommand.listIncompleteNodes(List.of(createStatus(1, 3), incomplete)))
        .containsExactly("b0");
  }

  /** Bug 1462. */
  @Test
  void servingNodeThatFillsItsCacheIsCold() {
    NodeStatus cold = new NodeStatus("b0", NodeState.SERVING, "", Map.of("cache_warming", "1"));
    NodeStatus warm = new NodeStatus("c0", NodeState.SERVING, "", Map.of("cache_warming", "0"));

    assertThat(ClusterStatusCommand.listColdNodes(List.of(cold, warm))).containsExactly("b0");
  }

  private static NodeStatus createStatus(int version, int nodeCount) {
    return new NodeStatus(
        "a0",
        NodeState.SERVING,
        "",
        Map.of("topology_version", "" + version, "topology_nodes", "" + nodeCount));
  }
}
