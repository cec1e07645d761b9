package dev.currant.client.internal.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.topology.Topology.NodeAddress;
import dev.currant.protocol.Limits;
import dev.currant.protocol.routing.TargetSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A shard's voter and read replicas in the client's region. All reads go to one copy at a time, so
 * that they share packets, and equally fast copies take turns. With a near cache there are no
 * turns, since rows are renewed by the node that sent them: clients then differ by their random
 * first choice. Owned by the shard's I/O thread. See journal/client-read-replicas.md.
 */
final class LocalCopies {
  /** The bits of the voters and of {@link ReadDuplicator} come first. */
  private static final int FIRST_ATTEMPT_BIT = 2 << Limits.MAX_REPLICA_COUNT;

  private static final long TURN_NANOS = 250 * NANOS_PER_MILLI;

  /** An unused copy gets a duplicate read this often, which also keeps its clock confirmed. */
  private static final long SAMPLE_INTERVAL_NANOS = 100 * NANOS_PER_MILLI;

  private static final long LATENCY_TOLERANCE_NANOS = NANOS_PER_MILLI;

  /** A change of copy makes every cached row miss once, so a single stall must not cause one. */
  private static final long CACHED_LATENCY_TOLERANCE_NANOS = 4 * NANOS_PER_MILLI;

  /** A read that has used this fraction of its deadline is hedged whatever the budget. */
  private static final int DEADLINE_TO_FORCED_HEDGE_RATIO = 4;

  private final ClientContext context;
  private final Node.Factory nodeFactory;
  private final Node voter;
  private final boolean hasNearCache;
  private final TargetSelector<Node> selector;
  private final LocalHedgePolicy hedgePolicy = new LocalHedgePolicy();

  private long turnEndNanos;
  private long nextSampleNanos;

  LocalCopies(ClientContext context, Node.Factory nodeFactory, TargetSelector<Node> selector) {
    this.context = context;
    this.nodeFactory = nodeFactory;
    this.selector = selector;
    this.voter = Objects.requireNonNull(selector.getLocalVoter());
    this.hasNearCache = context.nearCache != null;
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
            nodeFactory.startNode(voter.regionIndex, Integer.lowestOneBit(~usedMask), address));
      }
    }
    if (!copies.equals(previousCopies)) {
      selector.setTargets(copies);
      selector.preferredIndex =
          context.platform.getRandom().nextInt(selector.getLocalCopies().size());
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

  /** Prepares a read for its first attempt. Later calls do nothing. */
  void startRead(Request read, long nowNanos) {
    if (selector.getLocalCopies().size() == 1
        || read.localHedgeNanos != NEVER
        || read.attemptMask != 0) {
      return;
    }
    read.timingStartNanos = nowNanos;
    read.localHedgeNanos = nowNanos + hedgePolicy.getDelayNanos();
    updatePreference(nowNanos);
    hedgePolicy.recordRead(nowNanos);
    Node selected = selector.selectLocalCopy(0);
    if (selected == null) {
      return;
    }
    read.timedMask = selected.attemptBit;
    if (nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      for (Node node = selector.selectLocalCopy(read.timedMask);
          node != null;
          node = selector.selectLocalCopy(read.timedMask)) {
        read.timedMask |= node.attemptBit;
        node.enqueueRequest(read);
      }
    }
  }

  /**
   * Sends a read that has outlasted the hedge delay to another copy, or sets the time of the next
   * try. A read that the budget denies joins a later hedge's packet, unless that copy is slow too.
   */
  void hedgeRead(Request read, long nowNanos) {
    boolean isFirstTry = read.timedMask != 0;
    if (isFirstTry) {
      hedgePolicy.recordLateRead();
      selector
          .getLocalCopies()
          .forEach(node -> recordReply(read, node, /* succeeded= */ false, nowNanos));
    }
    long ageNanos = nowNanos - read.timingStartNanos;
    Node other = selector.selectLocalCopy(read.attemptMask | read.refusedMask);
    boolean isOtherTimely =
        other != null && other.readLatency.getMeanNanos() < LocalHedgePolicy.MAX_DELAY_NANOS;
    read.localHedgeNanos = nowNanos + Math.max(ageNanos, NANOS_PER_MILLI);
    if (other != null
        && (ageNanos >= read.getTimeoutNanos() / DEADLINE_TO_FORCED_HEDGE_RATIO
            || ((isFirstTry || isOtherTimely) && hedgePolicy.tryHedge(nowNanos)))) {
      context.hedgedReadCount.increment();
      other.enqueueRequest(read);
    } else if (isOtherTimely) {
      read.localHedgeNanos = (nowNanos / NANOS_PER_MILLI + 1) * NANOS_PER_MILLI;
    }
  }

  /** Only an answer that passed the node's gate counts as fast. */
  void recordReply(Request read, Node node, boolean succeeded, long nowNanos) {
    if ((read.timedMask & node.attemptBit) != 0) {
      read.timedMask &= ~node.attemptBit;
      node.readLatency.recordSample(
          succeeded ? nowNanos - read.timingStartNanos : ReadLatency.LATE_NANOS, nowNanos);
    }
  }

  private void updatePreference(long nowNanos) {
    List<Node> copies = selector.getLocalCopies();
    long toleranceNanos = hasNearCache ? CACHED_LATENCY_TOLERANCE_NANOS : LATENCY_TOLERANCE_NANOS;
    boolean turnEnded = !hasNearCache && nowNanos >= turnEndNanos;
    long requiredNanos =
        copies.get(selector.preferredIndex).readLatency.getMeanNanos()
            + (turnEnded ? toleranceNanos / 2 : -toleranceNanos);
    for (int offset = 1; offset <= copies.size(); offset++) {
      int index = (selector.preferredIndex + offset) % copies.size();
      Node node = copies.get(index);
      if (!node.isReady()) {
        // After its return, the copy must first answer some duplicates in time.
        node.readLatency.recordSample(ReadLatency.LATE_NANOS, nowNanos);
      } else if (index != selector.preferredIndex
          && node.readLatency.getMeanNanos() < requiredNanos) {
        selector.preferredIndex = index;
        turnEndNanos = nowNanos + TURN_NANOS;
        return;
      }
    }
  }
}
