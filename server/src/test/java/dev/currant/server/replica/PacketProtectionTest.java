package dev.currant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.security.ClusterSecret;
import dev.currant.server.security.Credentials;
import dev.currant.server.security.SecureLink;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PacketProtectionTest {
  private static final ClusterSecret SECRET = createSecret();
  private static final Topology ORIGINAL =
      new Topology(
          "test",
          1,
          List.of("a", "b", "c"),
          Topology.createEvenShards(1),
          List.of(createNode("a", 0), createNode("b", 0), createNode("c", 0)));
  private static final Topology REPLACED = ORIGINAL.putNode(createNode("c", 2));

  private final Endpoint a = new Endpoint("a0", ORIGINAL);
  private final Endpoint b = new Endpoint("b0", ORIGINAL);
  private final Endpoint oldC = new Endpoint("c0", ORIGINAL);

  @Test
  void shutsOutTheReplacedNodeAndAdmitsItsSuccessor() {
    assertThat(countDeliveries(oldC, a)).isPositive();
    a.protection.updateMembers(createConfig("a0", REPLACED));
    assertThat(countDeliveries(oldC, a)).isZero();
    assertThat(countDeliveries(a, oldC)).isZero();
    assertThat(countDeliveries(new Endpoint("c0", ORIGINAL), a)).isZero();
    assertThat(a.protection.takeSilentPeerMask()).isEqualTo(0b010);
    assertThat(a.protection.takeSilentPeerMask()).isEqualTo(0b110);
    assertThat(countDeliveries(new Endpoint("c2", REPLACED), a)).isPositive();
  }

  @Test
  void losesNoPacketBetweenSurvivorsThatLearnAtDifferentTimes() {
    countDeliveries(a, b);
    countDeliveries(b, a);
    a.protection.updateMembers(createConfig("a0", REPLACED));
    assertThat(List.of(countDeliveries(a, b), countDeliveries(b, a))).containsOnly(3);
    b.protection.updateMembers(createConfig("b0", REPLACED));
    assertThat(List.of(countDeliveries(a, b), countDeliveries(b, a))).containsOnly(3);
  }

  @Test
  void shutsOutSurvivorThatRestartsWithTheOldTopology() {
    countDeliveries(a, b);
    countDeliveries(b, a);
    b.protection.updateMembers(createConfig("b0", REPLACED));
    Endpoint restarted = new Endpoint("a0", ORIGINAL);
    assertThat(countDeliveries(restarted, b)).isZero();
    assertThat(countDeliveries(b, restarted)).isZero();
    restarted.protection.updateMembers(createConfig("a0", REPLACED));
    assertThat(countDeliveries(restarted, b)).isPositive();
  }

  @Test
  void concurrentReplacementsConvergeAndAreNeverUndone() {
    Topology other = ORIGINAL.putNode(createNode("a", 2));
    Topology merged = REPLACED.mergeChanges(other);
    assertThat(merged)
        .isEqualTo(other.mergeChanges(REPLACED))
        .isEqualTo(merged.mergeChanges(ORIGINAL));
    assertThat(merged.nodes()).extracting(Topology.Node::id).containsExactly("a2", "b0", "c2");
    assertThat(TopologyFile.parseTopology(TopologyFile.formatTopology(merged), "text"))
        .isEqualTo(merged);
  }

  @Test
  void admitsOnlyTheCurrentReadReplica() {
    Topology added = ORIGINAL.putNode(createNode("b", 1, 2));
    Endpoint readReplica = new Endpoint("b2", added);
    assertThat(countDeliveries(readReplica, a)).isZero();
    a.protection.updateMembers(createConfig("a0", added));
    assertThat(countDeliveries(readReplica, a)).isPositive();
    assertThat(countDeliveries(new Endpoint("b0", ORIGINAL), a)).isPositive();

    Topology removed = added.removeReadReplica("b2");
    a.protection.updateMembers(createConfig("a0", removed));
    assertThat(countDeliveries(readReplica, a)).isZero();

    Topology addedAgain = removed.putNode(createNode("b", 1, 4));
    a.protection.updateMembers(createConfig("a0", addedAgain));
    assertThat(countDeliveries(new Endpoint("b2", added), a)).isZero();
    assertThat(countDeliveries(new Endpoint("b4", addedAgain), a)).isPositive();
  }

  @Test
  void rotationLosesNoPacketAndShutsOutTheRetiredSecret() {
    ClusterSecret newSecret = createSecret();
    countDeliveries(a, b);
    countDeliveries(b, a);
    for (List<ClusterSecret> secrets :
        List.of(List.of(SECRET, newSecret), List.of(newSecret, SECRET), List.of(newSecret))) {
      for (Endpoint endpoint : List.of(a, b)) {
        endpoint.protection.updateSecrets(secrets);
        assertThat(List.of(countDeliveries(a, b), countDeliveries(b, a))).containsOnly(3);
      }
    }
    assertThat(List.of(countDeliveries(oldC, a), countDeliveries(a, oldC))).containsOnly(0);
  }

  @Test
  void peerWithoutTheNewSecretGetsPacketsUnderTheOldOne() {
    a.protection.updateSecrets(List.of(createSecret(), SECRET));
    countDeliveries(a, b);
    countDeliveries(b, a);
    assertThat(List.of(countDeliveries(a, b), countDeliveries(b, a))).containsOnly(3);
  }

  private static ClusterSecret createSecret() {
    return Credentials.createRandomCredentials().clusterSecrets().getFirst();
  }

  /** Sends three packets, and returns how many of them arrive. */
  private static int countDeliveries(Endpoint sender, Endpoint receiver) {
    sender.counterpart = receiver;
    receiver.counterpart = sender;
    receiver.receivedPackets.clear();
    for (byte number = 0; number < 3; number++) {
      sender.protection.sendPacket(receiver.replicaIndex, new byte[] {number}, 1, sender);
    }
    return receiver.receivedPackets.size();
  }

  private static Topology.Node createNode(String region, int joinedVersion) {
    return createNode(region, 0, joinedVersion);
  }

  private static Topology.Node createNode(String region, int copyIndex, int joinedVersion) {
    return new Topology.Node(
        region + joinedVersion,
        new Topology.Position(0, region, copyIndex),
        Map.of(region, new Address("127.0.0.1", 1)),
        Map.of(region, new Address("127.0.0.1", 2)),
        joinedVersion);
  }

  private static NodeConfig createConfig(String nodeId, Topology topology) {
    return new NodeConfig(
        NodeSettings.parseSettings(
            Map.of("node_id", nodeId, "topology_file", "unused", "data_directory", "unused")),
        topology);
  }

  private static final class Endpoint implements SecureLink.Listener {
    final PacketProtection protection;
    final int replicaIndex;
    final Set<Byte> receivedPackets = new HashSet<>();
    Endpoint counterpart;

    Endpoint(String nodeId, Topology topology) {
      NodeConfig config = createConfig(nodeId, topology);
      protection = new PacketProtection(List.of(SECRET), config);
      replicaIndex = config.getReplicaConfig().replicaIndex();
    }

    @Override
    public void receivePacket(byte[] packet, int length) {
      receivedPackets.add(packet[0]);
    }

    @Override
    public void sendDatagram(int peerIndex, byte[] datagram, int length) {
      counterpart.protection.receiveDatagram(
          datagram.clone(), length, new InetSocketAddress(0), counterpart);
    }
  }
}
