package dev.currant.simulation.node;

import dev.currant.simulation.network.Network;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.List;

/** The nodes of the simulated shard, one per region, and the network between them. */
public final class Shard {
  private final SimulationContext context;
  private final Scenario scenario;
  private final Network network;
  private final KeySpace keySpace;
  private final List<Node> nodes = new ArrayList<>();

  public Shard(SimulationContext context, Scenario scenario) {
    this.context = context;
    this.scenario = scenario;
    this.network = new Network(context, scenario.networkProfile, scenario.delayNanos);
    this.keySpace = new KeySpace(scenario.longKeys, scenario.keySuffix);
    for (int nodeIndex = 0; nodeIndex < scenario.replicaCount; nodeIndex++) {
      nodes.add(new Node(this, nodeIndex));
    }
  }

  /** Returns how many nodes got an empty or old disk and have not caught up since. */
  public int countLostDisks() {
    int lostDiskCount = 0;
    for (Node node : nodes) {
      lostDiskCount += node.hasLostDisk() ? 1 : 0;
    }
    return lostDiskCount;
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

  public Node getNode(int nodeIndex) {
    return nodes.get(nodeIndex);
  }
}
