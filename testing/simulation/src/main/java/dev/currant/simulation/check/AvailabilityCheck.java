package dev.currant.simulation.check;

import dev.currant.simulation.network.Network;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.scenario.Scenario;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Checks that refusing requests is not how the promises are kept. A request is eligible if its
 * replica and W voters, itself among them if it votes, are serving, unimpaired and fully connected
 * from one second before the request until its reply, in each shard that it needs. At least 99% of
 * the eligible requests must succeed.
 */
public final class AvailabilityCheck {
  private static final long SETTLE_NANOS = Durations.SECOND;
  private static final int MAX_FAILURE_PERCENT = 1;
  private static final long UNHEALTHY = Long.MAX_VALUE;

  private final Shard shard;

  /** The bit masks of W voters and at most one read replica. */
  private final int[] quorumMasks;

  /** By shard and the bit mask of a set of nodes: since when it has been healthy. */
  private final long[][] quorumHealthySinceNanos;

  /** By shard and node: the earliest such time among its quorums. */
  private final long[][] nodeHealthySinceNanos;

  private long eligibleCount;
  private long failureCount;
  private String firstFailure = "";

  public AvailabilityCheck(Shard shard) {
    this.shard = shard;
    Scenario scenario = shard.getScenario();
    this.quorumMasks =
        IntStream.range(0, 1 << scenario.getNodeCount())
            .filter(mask -> Integer.bitCount(mask >> scenario.replicaCount) <= 1)
            .filter(
                mask ->
                    Integer.bitCount(mask % (1 << scenario.replicaCount)) == scenario.writeQuorum)
            .toArray();
    int shardCount = shard.getCluster().getShards().size();
    this.nodeHealthySinceNanos = new long[shardCount][shard.getNodes().size()];
    this.quorumHealthySinceNanos = new long[shardCount][1 << shard.getNodes().size()];
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      Arrays.fill(nodeHealthySinceNanos[shardIndex], UNHEALTHY);
      Arrays.fill(quorumHealthySinceNanos[shardIndex], UNHEALTHY);
    }
  }

  /** Samples the nodes and links. Call it often, and after each change of a fault. */
  public void sampleHealth() {
    IntStream.range(0, nodeHealthySinceNanos.length).forEach(this::sampleShardHealth);
  }

  private void sampleShardHealth(int shardIndex) {
    int nodeCount = shard.getNodes().size();
    int[] neighborMasks = new int[nodeCount];
    Arrays.setAll(neighborMasks, nodeIndex -> findHealthyNeighbors(shardIndex, nodeIndex));
    Arrays.fill(nodeHealthySinceNanos[shardIndex], UNHEALTHY);
    for (int quorumMask : quorumMasks) {
      boolean isHealthy = true;
      for (int index = 0; index < nodeCount && isHealthy; index++) {
        isHealthy = (quorumMask >> index & 1) == 0 || (quorumMask & ~neighborMasks[index]) == 0;
      }
      long sinceNanos =
          isHealthy
              ? Math.min(
                  quorumHealthySinceNanos[shardIndex][quorumMask], shard.getContext().getNowNanos())
              : UNHEALTHY;
      quorumHealthySinceNanos[shardIndex][quorumMask] = sinceNanos;
      for (int index = 0; index < nodeCount; index++) {
        if ((quorumMask >> index & 1) != 0) {
          nodeHealthySinceNanos[shardIndex][index] =
              Math.min(nodeHealthySinceNanos[shardIndex][index], sinceNanos);
        }
      }
    }
  }

  /** {@code shardMask} has a bit for each shard that the request needed. */
  public void countSuccess(int shardMask, int nodeIndex, long sentNanos) {
    eligibleCount += isEligible(shardMask, nodeIndex, sentNanos) ? 1 : 0;
  }

  /** The text form of {@code request} describes the failure. */
  public void countFailure(int shardMask, int nodeIndex, long sentNanos, Object request) {
    if (isEligible(shardMask, nodeIndex, sentNanos)) {
      sampleHealth();
    }
    if (isEligible(shardMask, nodeIndex, sentNanos)) {
      eligibleCount++;
      if (failureCount++ == 0) {
        firstFailure = request.toString();
      }
    }
  }

  public void checkSuccessRate() {
    if (100 * failureCount > MAX_FAILURE_PERCENT * eligibleCount) {
      throw new Violation(
          "AVAILABILITY",
          "%d of %d requests to a healthy quorum failed; the first was %s"
              .formatted(failureCount, eligibleCount, firstFailure));
    }
  }

  public long getEligibleCount() {
    return eligibleCount;
  }

  public long getFailureCount() {
    return failureCount;
  }

  public boolean isEligible(int shardMask, int nodeIndex, long sentNanos) {
    for (int shardIndex = 0; shardIndex < nodeHealthySinceNanos.length; shardIndex++) {
      if ((shardMask >> shardIndex & 1) != 0
          && nodeHealthySinceNanos[shardIndex][nodeIndex] > sentNanos - SETTLE_NANOS) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether every quorum of voters would make a request from {@code sentNanos} eligible.
   */
  public boolean wereAllVotersHealthy(long sentNanos) {
    return Arrays.stream(quorumMasks)
        .filter(mask -> mask >> shard.getScenario().replicaCount == 0)
        .allMatch(
            mask ->
                Arrays.stream(quorumHealthySinceNanos)
                    .allMatch(sinceNanos -> sinceNanos[mask] <= sentNanos - SETTLE_NANOS));
  }

  /** Overlapping throttles add up, and can delay one flush for longer than the settle time. */
  private boolean isThrottledBeyondSettleTime(NodeProcess process) {
    return process.getStorage().getThrottleEndNanos()
        > shard.getContext().getNowNanos() + SETTLE_NANOS;
  }

  private boolean isUnhealthy(Node node) {
    NodeProcess process = node.getProcess();
    return process == null
        || process.isImpaired()
        || !node.isServing()
        || !node.getDiskConditions().isNormal()
        || isThrottledBeyondSettleTime(process);
  }

  /** Returns the mask of the nodes that a healthy node has intact links to, itself included. */
  private int findHealthyNeighbors(int shardIndex, int nodeIndex) {
    if (isUnhealthy(shard.getCluster().getShard(shardIndex).getNode(nodeIndex))) {
      return 0;
    }
    Network network = shard.getNetwork();
    int neighborMask = 0;
    for (int peerIndex = 0; peerIndex < shard.getNodes().size(); peerIndex++) {
      neighborMask |= network.getLink(nodeIndex, peerIndex).isIntact() ? 1 << peerIndex : 0;
    }
    return neighborMask;
  }
}
