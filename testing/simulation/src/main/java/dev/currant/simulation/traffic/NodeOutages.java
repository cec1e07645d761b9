package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.traffic.TrafficPlan.MEASURED_SECONDS;

import dev.currant.simulation.scenario.FaultKind;

/** Adds one read replica per region, a sale from every region, and faults of single nodes. */
final class NodeOutages {
  private static final int REGION_COUNT = 3;
  private static final double START_SECONDS = 1;
  private static final double OUTAGE_SECONDS = 8;
  private static final long SLOW_FLUSH_NANOS = 200 * MILLISECOND;

  private final TrafficPlan plan;

  /** Consecutive seeds cover every region. */
  private final int regionIndex;

  private NodeOutages(TrafficPlan plan) {
    this.plan = plan;
    this.regionIndex = plan.selectRegionBySeed();
  }

  static NodeOutages addReadReplicasAndSale(TrafficPlan plan) {
    for (int index = 0; index < REGION_COUNT; index++) {
      plan.scenario.addReadReplica(index);
    }
    plan.addSale(0, MEASURED_SECONDS, 5000, plan.drawLowRateKey());
    return new NodeOutages(plan);
  }

  void addVoterFault(FaultKind kind) {
    plan.addFault(
        kind,
        START_SECONDS,
        OUTAGE_SECONDS,
        regionIndex,
        kind == FaultKind.THROTTLED_DISK ? SLOW_FLUSH_NANOS : 0);
  }

  void addReadReplicaFault(FaultKind kind) {
    plan.addFault(kind, START_SECONDS, OUTAGE_SECONDS, REGION_COUNT + regionIndex, 0);
  }

  void addVoterStalls() {
    for (int index = 0; index < 5 * MEASURED_SECONDS; index++) {
      plan.addFault(FaultKind.REPLICA_THREAD_PAUSE, index * 0.2, 0.04, regionIndex, 0);
    }
  }

  void addRollingRestart() {
    for (int step = 0; step < 2 * REGION_COUNT; step++) {
      plan.addFault(
          FaultKind.SHUTDOWN,
          START_SECONDS + 3 * step,
          1,
          (regionIndex + step) % (2 * REGION_COUNT),
          0);
    }
  }
}
