package dev.currant.client.internal.routing;

import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.client.internal.topology.Topology.NodeAddress;
import dev.currant.protocol.Limits;
import dev.currant.protocol.routing.TargetSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The connections to a shard's read replicas in this region. Owned by the shard's I/O thread. */
final class ReadReplicaSet {
  /** The bits of the voters and of {@link ReadDuplicator} come first. */
  private static final int FIRST_ATTEMPT_BIT = 2 << Limits.MAX_REPLICA_COUNT;

  private final ClientContext context;
  private final Node.Factory nodeFactory;

  private final TargetSelector<Node> selector;

  ReadReplicaSet(ClientContext context, Node.Factory nodeFactory, TargetSelector<Node> selector) {
    this.context = context;
    this.nodeFactory = nodeFactory;
    this.selector = selector;
  }

  /** Connects to the read replicas that are new in {@code addresses}, and leaves the others. */
  void updateReadReplicas(List<NodeAddress> addresses) {
    List<Node> previousCopies = selector.getTargets();
    List<Node> copies = new ArrayList<>(previousCopies);
    copies.removeIf(node -> !node.isVoter() && !addresses.contains(node.readReplicaAddress));
    for (NodeAddress address : addresses) {
      if (copies.stream().noneMatch(node -> address.equals(node.readReplicaAddress))) {
        int usedMask =
            Stream.concat(copies.stream(), previousCopies.stream())
                .mapToInt(node -> node.attemptBit)
                .reduce(FIRST_ATTEMPT_BIT - 1, (left, right) -> left | right);
        copies.add(
            nodeFactory.startNode(
                context.topology.getLocalRegionIndex(), Integer.lowestOneBit(~usedMask), address));
      }
    }
    if (!copies.equals(previousCopies)) {
      selector.setTargets(copies);
      selector.preferredIndex =
          context.platform.getRandom().nextInt(Math.max(1, selector.getLocalCopies().size()));
      previousCopies.stream().filter(node -> !copies.contains(node)).forEach(Node::retireNode);
    }
  }

  /** Counts a suspected copy too, since most suspicions end within milliseconds. */
  boolean hasUsableCopy(int excludedMask) {
    List<Node> copies = selector.getLocalCopies();
    return copies.stream()
        .filter(node -> (excludedMask & node.attemptBit) == 0)
        .anyMatch(
            node -> node.isReady() || (copies.size() > 1 && node.getSuspectedNanos() != NEVER));
  }
}
