package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.scenario.Fault;
import dev.currant.cluster.link.LinkSettings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConditionClassifierTest {
  private static final long SHARD_0 = 1;
  private static final long SHARD_1 = 2;
  private static final int DISTANT_SHARD_INDEX = 320;

  @Test
  void separatesFaultyNodeKeysFromOtherKeys() {
    assertThat(classifyRequest(2, SHARD_0)).isEqualTo(Condition.NO_FAULT);
    assertThat(classifyRequest(2, SHARD_0 | SHARD_1, createKill(2)))
        .isEqualTo(Condition.FAULTY_NODE_KEYS);
    assertThat(classifyRequest(2, SHARD_1, createKill(2))).isEqualTo(Condition.OTHER_KEYS);
    assertThat(classifyRequest(0, SHARD_0, createKill(2))).isEqualTo(Condition.OTHER_KEYS);
  }

  @Test
  void distinguishesShardsThatAreEqualModulo64() {
    BitSet shards = new BitSet();
    shards.set(DISTANT_SHARD_INDEX);
    Fault kill = new Fault.OfNode(Fault.Kind.KILL, 0, 1, 2, DISTANT_SHARD_INDEX, 0, false);
    assertThat(classifyRequest(2, shards, kill)).isEqualTo(Condition.FAULTY_NODE_KEYS);
    assertThat(classifyRequest(2, shards, createKill(2))).isEqualTo(Condition.OTHER_KEYS);
    assertThat(classifyRequest(2, SHARD_0, kill)).isEqualTo(Condition.OTHER_KEYS);
  }

  @Test
  void readReplicaHasKeysButNoVote() {
    Fault kill = new Fault.OfNode(Fault.Kind.KILL, 0, 1, 2, 0, 1, false);
    assertThat(classifyRequest(2, SHARD_0, kill)).isEqualTo(Condition.FAULTY_NODE_KEYS);
    assertThat(classifyRequest(0, SHARD_0, kill, createKill(1))).isEqualTo(Condition.DEGRADED);
  }

  @Test
  void requiresReachableAndConnectedQuorum() {
    assertThat(classifyRequest(0, SHARD_0, createKill(1), createKill(2)))
        .isEqualTo(Condition.NO_QUORUM);
    assertThat(classifyRequest(0, SHARD_1, createKill(1), createKill(2)))
        .isEqualTo(Condition.DEGRADED);
    assertThat(classifyRequest(2, SHARD_0, createCut(1, 2))).isEqualTo(Condition.DEGRADED);
    assertThat(classifyRequest(2, SHARD_0, createCut(1, 2), createCut(0, 2)))
        .isEqualTo(Condition.NO_QUORUM);
    assertThat(classifyRequest(0, SHARD_0, createCut(1, 2), createCut(0, 2)))
        .isEqualTo(Condition.DEGRADED);
    assertThat(classifyRequest(0, SHARD_0, createKill(0), createCut(1, 2)))
        .isEqualTo(Condition.NO_QUORUM);
  }

  private static Condition classifyRequest(int regionIndex, long shardMask, Fault... faults) {
    return classifyRequest(regionIndex, BitSet.valueOf(new long[] {shardMask}), faults);
  }

  private static Condition classifyRequest(int regionIndex, BitSet shards, Fault... faults) {
    return new ConditionClassifier(3, 2)
        .classifyRequest(
            regionIndex,
            shards,
            Arrays.stream(faults).map(fault -> new FaultPeriod(fault, "")).toList());
  }

  private static Fault createKill(int regionIndex) {
    return new Fault.OfNode(Fault.Kind.KILL, 0, 1, regionIndex, 0, 0, false);
  }

  private static Fault createCut(int firstRegionIndex, int secondRegionIndex) {
    return new Fault.OfLink(
        0,
        1,
        List.of(firstRegionIndex, secondRegionIndex),
        LinkSettings.createDelayOnly(1).withCut(true));
  }
}
