package dev.currant.client.internal.routing;

import dev.currant.client.internal.request.Request;
import org.jspecify.annotations.Nullable;

/** Ranks one shard's nodes by health and distance. Owned by the shard's I/O thread. */
final class NodeSelector {
  private final Node[] voters;
  private final Node localNode;
  private final LocalCopies localCopies;

  NodeSelector(Node[] voters, Node localNode, LocalCopies localCopies) {
    this.voters = voters;
    this.localNode = localNode;
    this.localCopies = localCopies;
  }

  /** Only a read that checks its keys' versions may go to a read replica. */
  @Nullable Node selectNode(Request request, int excludedMask) {
    return request.minimumVersions == null
        ? selectNode(excludedMask)
        : selectReadNode(excludedMask);
  }

  @Nullable Node selectReadNode(int excludedMask) {
    Node copy = localCopies.selectCopy(excludedMask);
    return copy != null ? copy : selectNode(excludedMask);
  }

  /** Returns the preferred one of the healthy voters that are not in {@code excludedMask}. */
  @Nullable Node selectNode(int excludedMask) {
    if (localNode.isReady() && (excludedMask & localNode.attemptBit) == 0) {
      return localNode;
    }
    Node best = null;
    for (Node node : voters) {
      if (node.isHealthy()
          && (excludedMask & node.attemptBit) == 0
          && (best == null || isPreferred(node, best))) {
        best = node;
      }
    }
    return best;
  }

  /** Ranks a ready replica above a degraded one, then the local one first, then the nearest. */
  private boolean isPreferred(Node node, Node other) {
    if (node.isReady() != other.isReady()) {
      return node.isReady();
    }
    return other.attemptBit != localNode.attemptBit
        && (node.attemptBit == localNode.attemptBit
            || node.getRoundTripNanos() < other.getRoundTripNanos());
  }
}
