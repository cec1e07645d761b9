package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.IdlePolicy;
import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ReadFanOut;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TrafficPhase;
import dev.currant.simulation.storage.StorageProfile;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The scenario that seed 46014748 drew at 9bc03b84. In a few runs of a thousand, over 1% of the
 * reads fail at a read replica after a write burst. See journal/bug-87-clock-exemptions.md.
 */
class ReadReplicaBurstTest {
  @Test
  void burstGivesNoWrongAnswer() {
    assertThat(listViolations(5)).allMatch(violation -> violation.startsWith("AVAILABILITY"));
  }

  /** Expected to fail. It takes minutes, so it runs only on request. */
  @Test
  @EnabledIfSystemProperty(named = "burst.runCount", matches = "[0-9]+")
  void burstFailsNoReads() {
    assertThat(listViolations(Integer.getInteger("burst.runCount"))).isEmpty();
  }

  private static List<String> listViolations(int runCount) {
    return LongStream.rangeClosed(1, runCount)
        .mapToObj(seed -> Simulation.runScenario(createScenario(seed), null))
        .flatMap(result -> result.violations().stream())
        .toList();
  }

  private static Scenario createScenario(long seed) {
    Scenario scenario = new Scenario(seed, 3, 2);
    scenario.shardCount = 4;
    scenario.ackHold = AckHold.ADAPTIVE;
    scenario.readFanOut = ReadFanOut.EAGER;
    scenario.clockErrorNanos = MILLISECOND / 2;
    scenario.heartbeatNanos = 20 * MILLISECOND;
    scenario.idlePolicy = new IdlePolicy(833_762, 40 * MILLISECOND);
    scenario.holdMarginNanos = 0;
    scenario.maxHoldNanos = 20 * MILLISECOND;
    scenario.streamBufferBytes = 125_426;
    scenario.purgePolicy = new PurgePolicy(true, 5_649_862);
    scenario.wallSkewNanos = new long[] {-250_000, 155_521, -250_000};
    scenario.delayNanos =
        new long[][] {
          {50_000, 42_525_996, 85_418_028},
          {42_474_004, 50_000, 117_449_284},
          {85_581_972, 117_550_716, 50_000}
        };
    scenario.networkProfile = new NetworkProfile(1_977_156, 0, 0, 0.1, 0, 409_492_012);
    scenario.socketBufferPacketCount = 47;
    scenario.storageProfile = new StorageProfile(2_725_739, Integer.MAX_VALUE, 0.01);
    scenario.fetchFailureProbability = 0.15;
    scenario.meanPointsPerPreemption = 30;
    scenario.keyCount = 4;
    scenario.longKeys = true;
    scenario.deleteProbability = 0.4;
    scenario.backfillEndNanos = 0;
    scenario.confidences = List.of(0.0, 0.9, 0.99, 0.999, 0.9999, 1.0);
    scenario.remoteRequestProbability = 0.3;
    scenario.sessionHopProbability = 0.2;
    scenario.cachedCallsPerSecond = 150;
    scenario.trafficPhases.add(new TrafficPhase(0, 4_561_325_952L, 1020, 16, 0, 4, 0, 0, 1));
    scenario.trafficPhases.add(
        new TrafficPhase(4_078_234_457L, 4_268_526_452L, 0, 2967, 0, 4, 0, 0, 0.02));
    scenario.faults.addAll(listFaults());
    IntStream.range(0, 3).forEach(scenario::addReadReplica);
    return scenario;
  }

  private static List<Fault> listFaults() {
    return List.of(
        new Fault(FaultKind.CRASH, 0, 2_306_894_395L, 3, 3, 0),
        new Fault(FaultKind.UNLISTED_READ_REPLICA, 0, 2_278_820_831L, 3, 0, 0),
        new Fault(FaultKind.UNLISTED_READ_REPLICA, 0, 2_285_305_089L, 3, 1, 0),
        new Fault(FaultKind.UNLISTED_READ_REPLICA, 0, 2_453_949_406L, 3, 2, 0),
        new Fault(FaultKind.EMPTY_DISK, 118_123_330L, 417_526_148L, 1, 0, 0),
        new Fault(FaultKind.SHUTDOWN, 381_669_302L, 19_447_201L, 3, 0, 0),
        new Fault(FaultKind.ONE_WAY_CUT, 672_216_478L, 272_051_144L, 0, 5, 0),
        new Fault(FaultKind.SHUTDOWN, 701_610_066L, 233_098_393L, 3, 1, 0),
        new Fault(FaultKind.LINK_CUT, 807_023_743L, 222_187_329L, 0, 2, 0),
        new Fault(FaultKind.LINK_CUT, 807_023_743L, 222_187_329L, 0, 5, 0),
        new Fault(FaultKind.REPLICA_THREAD_STALLS, 995_512_684L, 518_723_759L, 5, 0, 39_987_802),
        new Fault(FaultKind.LINK_CUT, 1_181_820_987L, 258_950_123L, 4, 1, 0),
        new Fault(FaultKind.REPLICA_THREAD_STALLS, 1_312_784_664L, 318_960_351L, 0, 1, 157_114_931),
        new Fault(FaultKind.LINK_CUT, 1_442_054_518L, 1_860_128_755L, 4, 0, 0),
        new Fault(FaultKind.LINK_CUT, 1_442_054_518L, 1_860_128_755L, 4, 1, 0),
        new Fault(FaultKind.LINK_CUT, 1_442_054_518L, 1_860_128_755L, 4, 2, 0),
        new Fault(FaultKind.REPLICA_THREAD_STALLS, 1_516_750_241L, 643_381_873L, 5, 0, 85_235_591),
        new Fault(FaultKind.SHUTDOWN, 1_633_619_123L, 927_706_829L, 0, 1, 0),
        new Fault(FaultKind.OLD_DISK, 2_198_998_556L, 714_710_626L, 3, 0, 412_559_475),
        new Fault(FaultKind.REPLICA_THREAD_STALLS, 2_275_385_565L, 129_777_111L, 5, 2, 58_929_126),
        new Fault(FaultKind.OVERLOADED_ROW_STORE, 2_448_831_843L, 1_138_445_908L, 4, 2, 0),
        new Fault(FaultKind.CRASH, 2_552_280_249L, 103_458_684L, 3, 1, 0),
        new Fault(FaultKind.LINK_CUT, 2_865_260_404L, 1_136_295_141L, 4, 1, 0));
  }
}
