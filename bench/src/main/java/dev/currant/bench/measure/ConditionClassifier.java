package dev.currant.bench.measure;

import dev.currant.bench.scenario.Fault;
import java.util.List;

/** Decides which {@link Condition} a request ran under. */
record ConditionClassifier(int regionCount, int writeQuorum) {
  /** Classifies a request by the fault periods that overlap it. */
  Condition classifyRequest(int regionIndex, long shardMask, List<FaultPeriod> periods) {
    if (periods.isEmpty()) {
      return Condition.NO_FAULT;
    }
    if (periods.size() == 1
        && periods.getFirst().fault instanceof Fault.OfNode
        && writeQuorum < regionCount) {
      return periods.getFirst().isFaultOfNode(regionIndex, shardMask)
          ? Condition.FAULTY_NODE_KEYS
          : Condition.OTHER_KEYS;
    }
    for (long remaining = shardMask; remaining != 0; remaining &= remaining - 1) {
      if (!canReachQuorum(regionIndex, Long.lowestOneBit(remaining), periods)) {
        return Condition.NO_QUORUM;
      }
    }
    return Condition.DEGRADED;
  }

  /** Returns whether the client reaches W serving replicas, one of which reaches the others. */
  private boolean canReachQuorum(int clientRegion, long shardBit, List<FaultPeriod> periods) {
    for (int coordinator = 0; coordinator < regionCount; coordinator++) {
      int replicaCount = 0;
      for (int replica = 0; replica < regionCount; replica++) {
        if (canReachReplica(clientRegion, replica, shardBit, periods)
            && canReachReplica(coordinator, replica, shardBit, periods)) {
          replicaCount++;
        }
      }
      if (replicaCount >= writeQuorum
          && canReachReplica(clientRegion, coordinator, shardBit, periods)) {
        return true;
      }
    }
    return false;
  }

  private static boolean canReachReplica(
      int sourceRegion, int replicaRegion, long shardBit, List<FaultPeriod> periods) {
    for (FaultPeriod period : periods) {
      if (period.fault instanceof Fault.Declared
          || period.isFaultOfNode(replicaRegion, shardBit)
          || period.isCutBetween(sourceRegion, replicaRegion)) {
        return false;
      }
    }
    return true;
  }
}
