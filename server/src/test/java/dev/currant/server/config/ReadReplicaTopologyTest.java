package dev.currant.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadReplicaTopologyTest {
  private static final Topology ORIGINAL =
      new Topology(
          "test",
          1,
          List.of("a", "b", "c"),
          Topology.createEvenShards(1),
          List.of(
              createNode("a0", "a", 0, 0),
              createNode("b0", "b", 0, 0),
              createNode("c0", "c", 0, 0)));
  private static final Topology ADDED = ORIGINAL.putNode(createNode("reader", "b", 1, 2));

  /** The constants are those of the first release. */
  @Test
  void readReplicasChangeNeitherDirectoryHashNorFingerprint() {
    for (Topology topology : List.of(ORIGINAL, ADDED)) {
      NodeConfig config = createConfig("b0", topology);
      assertThat(config.getNodeIdentity().slotMapHash()).isEqualTo(-8293519146989250432L);
      assertThat(config.getReplicaConfig().shardFingerprint()).isEqualTo(-7577408863951584077L);
    }
  }

  @Test
  void readReplicaDirectoryDoesNotFitVoterWithTheSameId() {
    NodeConfig readReplica = createConfig("reader", ADDED);
    NodeConfig voter = createConfig("reader", ORIGINAL.putNode(createNode("reader", "b", 0, 2)));
    assertThat(readReplica.getNodeIdentity()).isNotEqualTo(voter.getNodeIdentity());
    assertThat(readReplica.getReplicaConfig().replicaIndex()).isEqualTo(4);
    assertThat(readReplica.getReplicaConfig().replicaCount()).isEqualTo(3);
  }

  @Test
  void changesConvergeInAnyOrder() {
    Topology removed = ADDED.removeReadReplica("reader");
    assertThat(removed.mergeChanges(ADDED).listReadReplicas()).isEmpty();
    assertThat(TopologyFile.parseTopology(TopologyFile.formatTopology(removed), "text"))
        .isEqualTo(removed);
    List<Topology> versions =
        new ArrayList<>(
            List.of(
                ORIGINAL,
                ADDED,
                removed,
                removed.putNode(createNode("successor", "b", 1, 4)),
                ORIGINAL.putNode(createNode("concurrent", "b", 1, 2)),
                ORIGINAL.putNode(createNode("other", "a", 1, 2))));
    Topology expected = versions.stream().reduce(Topology::mergeChanges).orElseThrow();
    assertThat(expected.listReadReplicas())
        .map(Topology.Node::id)
        .containsExactly("other", "successor");
    for (int seed = 0; seed < 50; seed++) {
      Collections.shuffle(versions, new SplittableRandom(seed));
      assertThat(versions.stream().reduce(Topology::mergeChanges)).contains(expected);
    }
  }

  @Test
  void refusesInvalidChanges() {
    assertThatThrownBy(() -> ADDED.removeReadReplica("b0")).hasMessageContaining("is a voter");
    assertThatThrownBy(() -> ADDED.putNode(createNode("second", "b", 2, 3)).getFreePosition("b0"))
        .hasMessageContaining("which is the limit");
    assertThatThrownBy(() -> ADDED.putNode(createNode("a0", "a", 1, 3)))
        .hasMessageContaining("two nodes have the id");
    String text = TopologyFile.formatTopology(ADDED).replaceAll("\"copy_index\" : 1,", "");
    assertThatThrownBy(() -> TopologyFile.parseTopology(text, "text"))
        .hasMessageContaining("copy_index of read replica 'reader' is 0");
  }

  private static Topology.Node createNode(
      String id, String region, int copyIndex, int joinedVersion) {
    return new Topology.Node(
        id,
        new Topology.Position(0, region, copyIndex),
        Map.of(region, new Address("127.0.0.1", 1)),
        Map.of(region, new Address("127.0.0.1", 2)),
        joinedVersion);
  }

  static NodeConfig createConfig(String nodeId, Topology topology) {
    return new NodeConfig(
        NodeSettings.parseSettings(
            Map.of("node_id", nodeId, "topology_file", "unused", "data_directory", "unused")),
        topology);
  }
}
