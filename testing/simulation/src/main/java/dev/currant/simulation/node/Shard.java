package dev.currant.simulation.node;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.PurgeState;
import dev.currant.simulation.network.Network;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The voters of the simulated shard, one per region, its read replicas, and the network between
 * them.
 */
public final class Shard {
  private final Cluster cluster;
  private final int index;
  private final SimulationContext context;
  private final Scenario scenario;
  private final Network network;
  private final KeySpace keySpace;
  private final List<Node> nodes = new ArrayList<>();

  Shard(Cluster cluster, int index, SimulationContext context, Scenario scenario, Network network) {
    this.cluster = cluster;
    this.index = index;
    this.context = context;
    this.scenario = scenario;
    this.network = network;
    this.keySpace = new KeySpace(scenario.longKeys, scenario.keySuffix);
    for (int nodeIndex = 0; nodeIndex < scenario.getNodeCount(); nodeIndex++) {
      nodes.add(new Node(this, nodeIndex));
      nodes
          .getLast()
          .getDisk()
          .joinNewShard(PurgeState.NONE.replaceIdentity(Generation.UPGRADED_IDENTITY));
    }
  }

  /** Reboots every node with an empty disk, which {@code cluster init --force} has initialized. */
  public void eraseDisks() {
    long wallNanos = getNode(0).getClock().getWallNanos();
    long identity =
        Generation.drawIdentity(Generation.UPGRADED_IDENTITY, wallNanos, context.random());
    for (Node node : nodes) {
      node.rebootMachine();
      node.replaceDisk(new Disk(scenario.keyCount));
      node.getDisk()
          .joinNewShard(PurgeState.NONE.replaceIdentity(identity).addTotalLoss(wallNanos));
    }
  }

  /** Raises one running voter, as an interrupted command does. The others learn from packets. */
  void finalizeUpgrade() {
    getVoters().stream()
        .map(Node::getProcess)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(process -> process.getFeatureLevel().acceptLevel(FeatureLevel.NEWEST));
  }

  /** Returns how many voters got an empty or old disk and have not caught up since. */
  public int countLostDisks() {
    int lostDiskCount = 0;
    for (Node node : getVoters()) {
      lostDiskCount += node.hasLostDisk() ? 1 : 0;
    }
    return lostDiskCount;
  }

  public Cluster getCluster() {
    return cluster;
  }

  public int getIndex() {
    return index;
  }

  public SimulationContext getContext() {
    return context;
  }

  public Scenario getScenario() {
    return scenario;
  }

  public Network getNetwork() {
    return network;
  }

  public KeySpace getKeySpace() {
    return keySpace;
  }

  public List<Node> getNodes() {
    return nodes;
  }

  public List<Node> getVoters() {
    return nodes.subList(0, scenario.replicaCount);
  }

  /** Returns the index of the voter or of a read replica in a region. */
  public int drawNodeInRegion(int regionIndex) {
    int drawnIndex = regionIndex;
    int candidateCount = 1;
    for (int index = scenario.replicaCount; index < nodes.size(); index++) {
      if (index != regionIndex
          && scenario.getRegion(index) == regionIndex
          && context.random().nextInt(++candidateCount) == 0) {
        drawnIndex = index;
      }
    }
    return drawnIndex;
  }

  /** Returns the read replicas that a node's topology lists now. */
  Set<Integer> listReadReplicas(int nodeIndex) {
    return IntStream.range(scenario.replicaCount, nodes.size())
        .filter(index -> network.getLink(nodeIndex, index).unlistedCount == 0)
        .boxed()
        .collect(Collectors.toSet());
  }

  public Node getNode(int nodeIndex) {
    return nodes.get(nodeIndex);
  }
}
