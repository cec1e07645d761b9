package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static dev.currant.simulation.traffic.NodeOutages.addReadReplicasAndSale;
import static dev.currant.simulation.traffic.TrafficPlan.FAR_REGION;
import static dev.currant.simulation.traffic.TrafficPlan.MEASURED_SECONDS;

import dev.currant.core.api.IdlePolicy;
import dev.currant.simulation.load.Flow;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.storage.StorageProfile;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** The events that a run adds to the standard mix. A follower reads a key after its write. */
public enum TrafficScenario {
  /** The standard mix alone. */
  CALM,
  /** The standard mix alone at p = 0.99, which has ten times the error budget. */
  CALM_LOW_CONFIDENCE,
  /** A key with a calm history gets 5,000 writes/s from region a, and 20% of the reads. */
  SALE,
  /** The same with writes from every region. */
  SALE_ALL_REGIONS,
  /** A key with no history gets 5,000 writes/s from region a. */
  SALE_NEW_KEY,
  /** A key with no history gets 5,000 and then 20,000 writes/s from every region. */
  SALE_20000,
  /** 200 sale keys, in bursts of half a second every 9 seconds. */
  SALE_BURSTS,
  /** A sale from every region, in which one write in ten is a delete. */
  SALE_DELETES,

  /** A sale from every region, with 1,000 writes/s of 4 KiB. */
  SALE_LARGE_VALUES,

  /** A sale from every region, with the hold of replicas that are fully busy. */
  SALE_BUSY_MARGIN,

  /** A sale from two regions, while the third is dead. Seeds 1, 2 and 3 select a, b and c. */
  SALE_DEAD_REGION,

  /** A sale, as that region sees it while the link between the other two is four times slower. */
  SALE_SLOW_OTHER_LINK,

  /** A sale from every region, while the link between the other two is cut. */
  SALE_CUT_LINK,

  /** Batches overwrite the 100,000 most-read keys twice, at 40,000 rows/s. */
  IMPORT_POPULAR,

  /** As {@link #REPRICE}, but no row is cached before its first use. */
  REPRICE_UNCACHED,

  /** A key that had 20% of the reads and no write is written about once in 4 seconds. */
  HOT_KEY_WRITE,
  /** 100,000 cold keys are written once each, at 20,000 writes/s. */
  REPRICE,
  /** The 100,000 most-read keys are written once each, at 20,000 writes/s. */
  REPRICE_POPULAR,
  /** 1,000 writes/s that were running already get followers. */
  FOLLOWERS_1000,
  /** The same at 10,000 a second. */
  FOLLOWERS_10000,
  /** 10,000 writes/s start together with their followers. */
  FOLLOWERS_WITH_SURGE,
  /** 20 followers a second: too few for a quick statistical test. */
  FOLLOWERS_TRICKLE,
  /** 3 followers a second, from the start: too few to use up the budget. */
  FOLLOWERS_RARE,
  /** 1,000 followers a second read 10 ms after the acknowledgement. */
  FOLLOWERS_DELAYED,
  /** 1,000 followers a second, for 30 ms in every second. */
  FOLLOWERS_PULSED,
  /** 10,000 followers a second start as both links to the far region stall for 300 ms. */
  FOLLOWERS_AT_STALL,
  /** 1,000 followers a second, only during a 40 ms stall of those links every half second. */
  FOLLOWERS_AT_STALLS,
  /**
   * Those links are cut for 2 s and work for 0.5 s; at the next cut, 1,500 followers a second
   * start.
   */
  FOLLOWERS_AFTER_CUT,
  /** Those links stall for 150 ms, as 1,000 followed writes are sent within 1 ms. */
  BURST_AT_STALL,
  /** Most reads ask for p = 0.9; 3% ask for 0.9999, and so do 20 followers a second. */
  HIDDEN_STRICT_CLASS,
  /** 2,000 keys are written within 100 ms every 5 seconds, and polled all the time. */
  PERIODIC_WRITERS,
  /** Every 100 ms, 50 other cold keys get 2,000 reads/s and 500 writes/s. */
  MOVING_HOT_SET,
  /** A cache of 2,000 rows loses write histories and read marks, under sales and followers. */
  EVICTIONS,
  /** Both links to the far region turn ten times slower during a sale. */
  SLOW_LINK,
  /** Every link loses 1% more packets, in outages of up to 20 ms, during a sale. */
  BURST_LOSS,
  /** The far replica is frozen for 8 seconds, and a sale starts meanwhile. */
  SALE_DURING_FREEZE,
  /** A sale, with p drawn from 0.9, 0.99, 0.999 and 0.9999. */
  MIXED_CONFIDENCE,
  /** A read replica in each region answers the reads, during a sale from every region. */
  READ_REPLICAS,
  /** The same, while one voter is frozen for 8 seconds. Seeds 1, 2 and 3 select a, b and c. */
  VOTER_FROZEN,
  /** That voter is dead for 8 seconds. */
  VOTER_DEAD,
  /** That voter is dead for 8 seconds, and returns with an empty disk. */
  VOTER_WIPED,
  /** That voter's flushes take 200 ms, for 8 seconds. */
  VOTER_SLOW_DISK,
  /** That voter's replica thread stalls for 40 ms in every 200 ms. */
  VOTER_STALLS,
  /** One read replica is frozen for 8 seconds. */
  READ_REPLICA_FROZEN,
  /** Every 3 seconds, another voter or read replica stops for a second. */
  ROLLING_RESTART;

  /** Writes that start this early no longer count as a surge when their followers start. */
  private static final double SETTLED_START = -40;

  private static final double[] MIXED_CONFIDENCES = {0.9, 0.99, 0.999, 0.9999};

  void addEvent(TrafficPlan plan) {
    switch (this) {
      case CALM -> {}
      case CALM_LOW_CONFIDENCE -> plan.standardReads.confidences = () -> 0.99;
      case SALE -> addLowRateKeySale(plan).regionCount = 1;
      case SALE_ALL_REGIONS -> addLowRateKeySale(plan);
      case SALE_NEW_KEY -> plan.addSale(0, 10, 5000, plan.getUnusedKey()).regionCount = 1;
      case SALE_20000 -> {
        plan.addSale(0, 5, 5000, plan.getUnusedKey());
        plan.addSale(5, 10, 20_000, plan.getUnusedKey());
      }
      case SALE_BURSTS -> addSaleBursts(plan);
      case SALE_DELETES -> {
        addLowRateKeySale(plan);
        plan.saleDeleteShare = 0.1;
      }
      case SALE_LARGE_VALUES -> {
        plan.addSale(0, 10, 5000, plan.drawLowRateKey());
        plan.saleValueBytes = 4096;
      }
      case SALE_BUSY_MARGIN -> {
        addLowRateKeySale(plan);
        plan.scenario.busyReadsPerSecond = 1;
      }
      case SALE_DEAD_REGION -> {
        addLowRateKeySale(plan);
        plan.activeRegionMask &= ~(1 << plan.selectRegionBySeed());
        plan.addFault(FaultKind.CRASH, 1, 2 * MEASURED_SECONDS, plan.selectRegionBySeed(), 0);
      }
      case SALE_SLOW_OTHER_LINK -> {
        addSaleAndOtherLinkFault(plan, FaultKind.SLOW_LINK);
        plan.measuredRegionMask = 1 << plan.selectRegionBySeed();
      }
      case SALE_CUT_LINK -> addSaleAndOtherLinkFault(plan, FaultKind.LINK_CUT);
      case IMPORT_POPULAR -> {
        plan.batchFlow =
            plan.addWrites(
                0,
                5,
                40_000.0 / TrafficPlan.BATCH_ROW_COUNT,
                TrafficPlan.createKeyCycle(0, 100_000));
        plan.batchFlow.regionCount = 1;
      }
      case REPRICE_UNCACHED -> {
        plan.hasWarmCache = false;
        addReprice(plan, plan.scenario.keyCount / 2);
      }
      case HOT_KEY_WRITE -> addHotKeyWrites(plan);
      case REPRICE -> addReprice(plan, plan.scenario.keyCount / 2);
      case REPRICE_POPULAR -> addReprice(plan, 0);
      case FOLLOWERS_1000 -> plan.addFollowedWrites(SETTLED_START, 1000, time -> time >= 0);
      case FOLLOWERS_10000 -> plan.addFollowedWrites(SETTLED_START, 10_000, time -> time >= 0);
      case FOLLOWERS_WITH_SURGE -> plan.addFollowedWrites(0, 10_000, _ -> true);
      case FOLLOWERS_TRICKLE -> plan.addFollowedWrites(0, 20, _ -> true);
      case FOLLOWERS_RARE -> plan.addFollowedWrites(-plan.warmUpSeconds, 3, _ -> true);
      case FOLLOWERS_DELAYED ->
          plan.addFollowedWrites(SETTLED_START, 1000, time -> time >= 0).followerDelayNanos =
              10 * MILLISECOND;
      case FOLLOWERS_PULSED ->
          plan.addFollowedWrites(SETTLED_START, 1000, time -> time >= 0 && time % 1 < 0.03);
      case FOLLOWERS_AT_STALL -> {
        plan.addFollowedWrites(SETTLED_START, 10_000, time -> time >= plan.getFarDelaySeconds());
        plan.addFarLinkFaults(FaultKind.ONE_WAY_CUT, 0, 0.3, 0);
      }
      case FOLLOWERS_AT_STALLS -> addFollowersAtStalls(plan);
      case FOLLOWERS_AFTER_CUT -> addFollowersAfterCut(plan);
      case BURST_AT_STALL -> addBurstAtStall(plan);
      case HIDDEN_STRICT_CLASS -> {
        plan.standardReads.confidences = () -> plan.random.nextDouble() < 0.03 ? 0.9999 : 0.9;
        plan.addFollowedWrites(0, 20, _ -> true).confidences = () -> 0.9999;
      }
      case PERIODIC_WRITERS -> addPeriodicWriters(plan);
      case MOVING_HOT_SET -> addMovingHotSet(plan);
      case EVICTIONS -> {
        plan.hasWarmCache = false;
        plan.scenario.storageProfile = new StorageProfile(MILLISECOND, 2000, 1);
        addSaleBursts(plan);
        plan.addFollowedWrites(0, 100, _ -> true);
      }
      case SLOW_LINK -> addSlowLinks(plan);
      case BURST_LOSS -> addBurstLoss(plan);
      case SALE_DURING_FREEZE -> {
        plan.addFault(FaultKind.FREEZE, 0, 8, FAR_REGION, 0);
        plan.addSale(7.5, 15, 5000, plan.drawLowRateKey()).regionCount = FAR_REGION;
      }
      case READ_REPLICAS -> addReadReplicasAndSale(plan);
      case VOTER_FROZEN -> addReadReplicasAndSale(plan).addVoterFault(FaultKind.FREEZE);
      case VOTER_DEAD -> addReadReplicasAndSale(plan).addVoterFault(FaultKind.CRASH);
      case VOTER_WIPED -> addReadReplicasAndSale(plan).addVoterFault(FaultKind.EMPTY_DISK);
      case VOTER_SLOW_DISK -> addReadReplicasAndSale(plan).addVoterFault(FaultKind.THROTTLED_DISK);
      case VOTER_STALLS -> addReadReplicasAndSale(plan).addVoterStalls();
      case READ_REPLICA_FROZEN ->
          addReadReplicasAndSale(plan).addReadReplicaFault(FaultKind.FREEZE);
      case ROLLING_RESTART -> addReadReplicasAndSale(plan).addRollingRestart();
      case MIXED_CONFIDENCE -> {
        plan.standardReads.confidences =
            () -> MIXED_CONFIDENCES[plan.random.nextInt(MIXED_CONFIDENCES.length)];
        addLowRateKeySale(plan);
      }
    }
  }

  private static Flow addLowRateKeySale(TrafficPlan plan) {
    return plan.addSale(0, 10, 5000, plan.drawLowRateKey());
  }

  private static void addSaleAndOtherLinkFault(TrafficPlan plan, FaultKind kind) {
    addLowRateKeySale(plan);
    int region = (plan.selectRegionBySeed() + 1) % 3;
    int peerRegion = (region + 1) % 3;
    plan.addFault(
        kind, 1, 12, region, peerRegion, 3 * plan.scenario.delayNanos[region][peerRegion]);
  }

  private static void addSaleBursts(TrafficPlan plan) {
    int[] keyIndexes = IntStream.generate(plan::drawColdKey).limit(200).toArray();
    for (int start = 0; start < MEASURED_SECONDS; start += 9) {
      plan.addSale(start, start + 0.5, 5000, keyIndexes);
    }
  }

  private static void addHotKeyWrites(TrafficPlan plan) {
    int keyIndex = plan.drawColdKey();
    plan.saleKeys.set(keyIndex);
    plan.addReads(-15, MEASURED_SECONDS, StandardMix.READS_PER_SECOND / 4, () -> keyIndex);
    plan.addWrites(0, MEASURED_SECONDS, 0.25, () -> keyIndex).regionCount = 1;
  }

  private static void addReprice(TrafficPlan plan, int firstKeyIndex) {
    plan.addWrites(0, 5, 20_000, TrafficPlan.createKeyCycle(firstKeyIndex, 100_000)).regionCount =
        1;
  }

  private static void addFollowersAtStalls(TrafficPlan plan) {
    double delaySeconds = plan.getFarDelaySeconds();
    plan.addFollowedWrites(
        SETTLED_START, 1000, time -> time >= delaySeconds && (time - delaySeconds) % 0.5 < 0.04);
    for (int index = 0; index < 2 * MEASURED_SECONDS; index++) {
      plan.addFarLinkFaults(FaultKind.ONE_WAY_CUT, index * 0.5, 0.04, 0);
    }
  }

  /** Without writes during the first cut, the calibration has no reason to refuse reads. */
  private static void addFollowersAfterCut(TrafficPlan plan) {
    plan.standardWrites.endNanos = plan.convertToNanos(-1);
    plan.addFarLinkFaults(FaultKind.ONE_WAY_CUT, 0, 2, 0);
    plan.addFarLinkFaults(FaultKind.ONE_WAY_CUT, 2.5, 0.3, 0);
    plan.addFollowedWrites(2.5, 1500, _ -> true);
  }

  /**
   * A small clock error, heartbeat interval and flush time, and a cut just before b votes, put the
   * acknowledgements close to the horizon.
   */
  private static void addBurstAtStall(TrafficPlan plan) {
    plan.scenario.clockErrorNanos = MILLISECOND / 4;
    plan.scenario.heartbeatNanos = MILLISECOND;
    plan.scenario.idlePolicy = new IdlePolicy(SECOND, MILLISECOND);
    plan.addReads(-plan.warmUpSeconds, 0, StandardMix.READS_PER_SECOND / 2, plan::drawColdKey);
    // Other reads would take the share before the followers do.
    plan.standardReads.endNanos = plan.convertToNanos(0);
    long flushNanos = MILLISECOND / 10;
    plan.scenario.storageProfile = new StorageProfile(flushNanos, Integer.MAX_VALUE, 0);
    double voteDelaySeconds = (double) (plan.scenario.delayNanos[0][1] + 2 * flushNanos) / SECOND;
    plan.addFault(FaultKind.ONE_WAY_CUT, 0, 0.15, 0, 0);
    plan.addFault(FaultKind.ONE_WAY_CUT, voteDelaySeconds, 0.15, 1, 0);
    // A round trip to b and its heartbeats end at the cut, and the writes are logged then.
    double startSeconds = -(2.0 * plan.scenario.delayNanos[0][1] + 1.5 * MILLISECOND) / SECOND;
    Flow writes = plan.addWrites(startSeconds, startSeconds + 0.001, 1_000_000, plan::drawColdKey);
    writes.regionCount = 1;
    writes.isFollowedAt = _ -> true;
  }

  private static void addPeriodicWriters(TrafficPlan plan) {
    int keyCount = 2000;
    int firstKeyIndex = plan.drawColdKey() - keyCount;
    plan.addReads(-15, MEASURED_SECONDS, 1500, () -> firstKeyIndex + plan.random.nextInt(keyCount));
    IntSupplier writtenKeys = TrafficPlan.createKeyCycle(firstKeyIndex, keyCount);
    for (int start = 0; start < MEASURED_SECONDS; start += 5) {
      plan.addWrites(start, start + 0.1, 10 * keyCount, writtenKeys).regionCount = 1;
    }
  }

  private static void addMovingHotSet(TrafficPlan plan) {
    for (int index = 0; index < 10 * MEASURED_SECONDS; index++) {
      int firstKeyIndex = plan.drawColdKey() - 50;
      IntSupplier keys = () -> firstKeyIndex + plan.random.nextInt(50);
      plan.addReads(index * 0.1, (index + 1) * 0.1, 2000, keys);
      plan.addWrites(index * 0.1, (index + 1) * 0.1, 500, keys);
    }
  }

  private static void addSlowLinks(TrafficPlan plan) {
    addLowRateKeySale(plan);
    for (int region = 0; region < FAR_REGION; region++) {
      long extraNanos = 9 * plan.scenario.delayNanos[region][FAR_REGION];
      plan.addFault(FaultKind.SLOW_LINK, 2, 10, region, extraNanos);
    }
  }

  private static void addBurstLoss(TrafficPlan plan) {
    addLowRateKeySale(plan);
    NetworkProfile usual = plan.scenario.networkProfile;
    plan.scenario.networkProfile =
        new NetworkProfile(
            usual.jitterNanos(), usual.lossProbability() + 0.01, 20 * MILLISECOND, 0, 0, 0);
  }
}
