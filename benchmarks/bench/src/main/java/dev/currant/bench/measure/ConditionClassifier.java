package dev.currant.bench.measure;

import dev.currant.bench.scenario.Fault;
import java.util.BitSet;
import java.util.List;

/** Decides which {@link Condition} a request ran under. */
record ConditionClassifier(int regionCount, int writeQuorum) {
  /** Classifies a request by the fault periods that overlap it. */
  Condition classifyRequest(int regionIndex, BitSet shards, List<FaultPeriod> allPeriods) {
    if (allPeriods.isEmpty()) {
      return Condition.NO_FAULT;
    }
    List<FaultPeriod> periods =
        allPeriods.stream()
            .filter(
                period ->
                    !(period.fault instanceof Fault.ReadingRegion region)
                        || region.regionIndex() == regionIndex)
            .toList();
    if (periods.stream().allMatch(period -> period.fault instanceof Fault.ReadingRegion)) {
      return periods.isEmpty() ? Condition.NO_FAULT : Condition.FAULTY_NODE_KEYS;
    }
    if (periods.size() == 1
        && periods.getFirst().fault instanceof Fault.OfNode
        && writeQuorum < regionCount) {
      return periods.getFirst().isFaultOfNode(regionIndex, shards)
          ? Condition.FAULTY_NODE_KEYS
          : Condition.OTHER_KEYS;
    }
    BitSet shard = new BitSet();
    for (int index = shards.nextSetBit(0); index >= 0; index = shards.nextSetBit(index + 1)) {
      shard.clear();
      shard.set(index);
      if (!canReachQuorum(regionIndex, shard, periods)) {
        return Condition.NO_QUORUM;
      }
    }
    return Condition.DEGRADED;
  }

  /** Returns whether the client reaches W serving replicas, one of which reaches the others. */
  private boolean canReachQuorum(int clientRegion, BitSet shard, List<FaultPeriod> periods) {
    for (int coordinator = 0; coordinator < regionCount; coordinator++) {
      int replicaCount = 0;
      for (int replica = 0; replica < regionCount; replica++) {
        if (canReachReplica(clientRegion, replica, shard, periods)
            && canReachReplica(coordinator, replica, shard, periods)) {
          replicaCount++;
        }
      }
      if (replicaCount >= writeQuorum
          && canReachReplica(clientRegion, coordinator, shard, periods)) {
        return true;
      }
    }
    return false;
  }

  private static boolean canReachReplica(
      int sourceRegion, int replicaRegion, BitSet shard, List<FaultPeriod> periods) {
    for (FaultPeriod period : periods) {
      if (period.fault instanceof Fault.Declared
          || period.isFaultOfVoter(replicaRegion, shard)
          || period.isCutBetween(sourceRegion, replicaRegion)) {
        return false;
      }
    }
    return true;
  }
}
