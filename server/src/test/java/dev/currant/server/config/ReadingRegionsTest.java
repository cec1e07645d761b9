package dev.currant.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadingRegionsTest {
  private static final List<String> VOTING_REGIONS = List.of("a", "b", "c", "d", "e");
  private static final Topology ORIGINAL =
      new Topology(
          "test",
          1,
          VOTING_REGIONS,
          Topology.createEvenShards(2),
          Stream.of(0, 1)
              .flatMap(
                  shard ->
                      VOTING_REGIONS.stream()
                          .map(region -> createNode(new Topology.Position(shard, region, 0), 0)))
              .toList());
  private static final Topology ADDED = addRegion(ORIGINAL, "x", 2);

  @Test
  void regionChangesNeitherVotersNorFingerprints() {
    NodeConfig before = ReadReplicaTopologyTest.createConfig("b1", ORIGINAL);
    NodeConfig after = ReadReplicaTopologyTest.createConfig("b1", ADDED);
    NodeConfig reader = ReadReplicaTopologyTest.createConfig("x1-r2", ADDED);

    assertThat(ADDED.topologyVersion()).isEqualTo(2);
    assertThat(ADDED.listReadReplicas())
        .map(Topology.Node::id)
        .containsExactly("x0-r1", "x1-r1", "x0-r2", "x1-r2");
    assertThat(after.getReplicaConfig()).isEqualTo(before.getReplicaConfig());
    assertThat(after.getNodeIdentity()).isEqualTo(before.getNodeIdentity());
    assertThat(reader.getReplicaConfig().isReadReplica()).isTrue();
    assertThat(reader.getReplicaConfig().shardFingerprint())
        .isEqualTo(before.getReplicaConfig().shardFingerprint());
  }

  @Test
  void fullShardHasDistinctMemberIds() {
    Topology full = ADDED;
    for (String region : List.of("w", "y", "z")) {
      full = addRegion(full, region, 2);
    }
    for (String voterId : List.of("a0", "a0", "e0", "e0")) {
      full = full.putNode(createNode(full.getFreePosition(voterId), full.topologyVersion() + 1));
    }
    Topology topology = full;

    assertThat(topology.listMembers(0))
        .map(topology::getMemberId)
        .hasSize(17)
        .doesNotHaveDuplicates()
        .allMatch(memberId -> memberId < topology.getMemberIdCount());
    assertThatThrownBy(() -> addRegion(topology, "v", 1))
        .hasMessageContaining("4 other reading regions");
    assertThat(addRegion(ReadingRegions.removeRegion(topology, "x"), "v", 1).getNode("v0-r1"))
        .isNotNull();
  }

  @Test
  void concurrentChangesConvergeInAnyOrder() {
    List<Topology> versions =
        new ArrayList<>(
            List.of(
                ORIGINAL,
                ADDED,
                addRegion(ORIGINAL, "y", 1),
                addRegion(ADDED, "z", 1),
                addRegion(ORIGINAL, "z", 1),
                ReadingRegions.removeRegion(addRegion(ORIGINAL, "w", 1), "w")));
    Topology expected = versions.stream().reduce(Topology::mergeChanges).orElseThrow();
    assertThat(expected.listMembers(0)).map(Topology.Node::id).endsWith("e0", "x0-r2", "z0-r3");
    for (int seed = 0; seed < 50; seed++) {
      Collections.shuffle(versions, new SplittableRandom(seed));
      assertThat(versions.stream().reduce(Topology::mergeChanges)).contains(expected);
    }
    // Repeating a command that lost a position restores the region's copies.
    assertThat(addRegion(expected, "y", 1).listRegionMembers(1, "y")).hasSize(1);
  }

  @Test
  void removedRegionKeepsItsNameAndStaysRemoved() {
    Topology removed = ReadingRegions.removeRegion(ADDED, "x");

    assertThat(ADDED.mergeChanges(removed))
        .isEqualTo(removed)
        .isEqualTo(removed.mergeChanges(ADDED));
    assertThat(removed.listReadReplicas()).isEmpty();
    assertThat(removed.listAllRegions()).endsWith("x");
    assertThat(TopologyFile.parseTopology(TopologyFile.formatTopology(removed), "text"))
        .isEqualTo(removed);
  }

  @Test
  void addedShardGetsCopiesInTheRegion() {
    List<Topology.Node> nodes =
        ADDED.listAddedPositions(3).stream().map(position -> createNode(position, 0)).toList();
    ReshardStep step = new ReshardStep(1, 0, 3, nodes, List.of());

    assertThat(ADDED.applyStep(step).listRegionMembers(2, "x")).hasSize(2);
    // A node can learn of the step before it learns of the region.
    assertThat(ORIGINAL.applyStep(step).mergeChanges(ADDED).readReplicaEntries())
        .isEqualTo(ADDED.applyStep(step).readReplicaEntries());
  }

  @Test
  void topologyWithoutReadingRegionsHasNoNewField() {
    assertThat(TopologyFile.formatTopology(ORIGINAL)).doesNotContain("reading_regions");
  }

  @Test
  void refusesInvalidChanges() {
    assertThatThrownBy(() -> addRegion(ORIGINAL, "a", 1)).hasMessageContaining("'a' has voters");
    assertThatThrownBy(() -> addRegion(ORIGINAL, "x y", 1)).hasMessageContaining("must match");
    assertThatThrownBy(() -> addRegion(ORIGINAL, "x", 3)).hasMessageContaining("copies is 3");
    assertThatThrownBy(() -> addRegion(ADDED, "x", 1)).hasMessageContaining("already has");
    assertThatThrownBy(() -> ReadingRegions.removeRegion(ADDED, "a"))
        .hasMessageContaining("'a' has voters");
    assertThatThrownBy(() -> ReadingRegions.removeRegion(ADDED, "y"))
        .hasMessageContaining("the reading regions are [x]");
    assertThatThrownBy(() -> ADDED.getFreePosition("x0-r1"))
        .hasMessageContaining("which is the limit");
    assertThatThrownBy(() -> ADDED.removeReadReplica("x0-r1").removeReadReplica("x0-r2"))
        .hasMessageContaining("is the only copy of shard 0");
    String text = TopologyFile.formatTopology(ADDED).replace("[ \"x\" ]", "[ \"y\" ]");
    assertThatThrownBy(() -> TopologyFile.parseTopology(text, "text"))
        .hasMessageContaining("in neither regions nor reading_regions");
  }

  private static Topology addRegion(Topology topology, String region, int copyCount) {
    return ReadingRegions.addRegion(
        topology,
        region,
        copyCount,
        (position, _) -> createNode(position, topology.topologyVersion() + 1));
  }

  private static Topology.Node createNode(Topology.Position position, long joinedVersion) {
    return new Topology.Node(
        position.formatNodeId(),
        position,
        Map.of(position.region(), new Address("127.0.0.1", 1)),
        Map.of(position.region(), new Address("127.0.0.1", 2)),
        joinedVersion);
  }
}
