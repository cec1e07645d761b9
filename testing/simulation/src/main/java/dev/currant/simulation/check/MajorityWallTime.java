package dev.currant.simulation.check;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.core.time.HybridClock;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Bounds the time by which keys expire from the simulated machines' clocks alone, without asking a
 * replica. A node can keep a time that its voters' wall clocks had earlier, and a row can move
 * between shards, so the bounds cover the whole run so far and every shard.
 */
public final class MajorityWallTime {
  /** A deadline clock ignores a lead of 20 ms, and follows the wall clocks every 10 ms. */
  private static final long TOLERANCE_MILLIS = 30;

  private static final Set<FaultKind> RESTART_FAULT_KINDS =
      EnumSet.of(
          FaultKind.CRASH,
          FaultKind.SHUTDOWN,
          FaultKind.REBOOT,
          FaultKind.POWER_LOSS,
          FaultKind.EMPTY_DISK,
          FaultKind.OLD_DISK,
          FaultKind.FAILED_FLUSH);

  private final Cluster cluster;
  private final long toleranceMillis;

  /** Otherwise a node knows its peers' clocks only within a round trip, and no bound applies. */
  private final boolean keepsTimingAssumption;

  private final boolean stopsNodeClock;
  private final boolean restartsNodes;
  private final boolean restartsQuickly;
  private final boolean mayStepShardTime;

  public MajorityWallTime(Cluster cluster) {
    this.cluster = cluster;
    Scenario scenario = cluster.getShard(0).getScenario();
    // Until a link is measured, a node cannot tell a wrong wall clock from the link's delay.
    long maxDelayNanos =
        scenario.timingModel.allowsWallClockSkew()
            ? Arrays.stream(scenario.delayNanos).flatMapToLong(Arrays::stream).max().orElseThrow()
            : 0;
    this.toleranceMillis = TOLERANCE_MILLIS + maxDelayNanos / MILLISECOND;
    this.keepsTimingAssumption = scenario.isWithinTimingAssumption();
    this.stopsNodeClock = scenario.stopsNodeClock();
    this.restartsNodes =
        !scenario.moveFaults.isEmpty()
            || scenario.faults.stream()
                .anyMatch(fault -> RESTART_FAULT_KINDS.contains(fault.kind()));
    this.restartsQuickly = restartsNodes && !scenario.delaysRestarts;
    this.mayStepShardTime =
        stopsNodeClock
            || restartsQuickly
            || (scenario.timingModel.allowsWallClockSkew()
                && (restartsNodes || !scenario.moves.isEmpty()));
  }

  /** Returns the highest time that a majority of some shard's wall clocks has shown. */
  public long getReachedMillis() {
    return findHighestValue(MachineClock::getHighestWallNanos, /* trustsOneClock= */ false)
        / MILLISECOND;
  }

  /** Returns a time after which no deadline has passed yet. */
  public long getLatestMillis() {
    if (!keepsTimingAssumption) {
      return Long.MAX_VALUE;
    }
    // A voter resumes with the limit of its promises, which the server's restart delay outlasts.
    long limitNanos = restartsQuickly ? HybridClock.RESERVATION_NANOS : 0;
    return convertToMillis(
            limitNanos + findHighestValue(MachineClock::getHighestSkewNanos, restartsNodes))
        + toleranceMillis;
  }

  /**
   * As {@link #getLatestMillis}, for final deadlines. Those pass early if the shard's time steps:
   * see journal/bug-1301-clock-step-expires-final-rows-early.md.
   */
  public long getLatestFinalMillis() {
    return mayStepShardTime ? Long.MAX_VALUE : getLatestMillis();
  }

  /**
   * Returns a time through which every deadline has passed for the last {@code elapsedNanos}. A
   * stopped clock allows no bound.
   */
  public long getEarliestMillis(long elapsedNanos) {
    return stopsNodeClock || !keepsTimingAssumption
        ? Long.MIN_VALUE
        : convertToMillis(
                -findHighestValue(clock -> -clock.getLowestSkewNanos(), restartsNodes)
                    - elapsedNanos)
            - toleranceMillis;
  }

  private long convertToMillis(long skewNanos) {
    long nowNanos = cluster.getShard(0).getContext().getNowNanos();
    return (MachineClock.EPOCH_NANOS + nowNanos + skewNanos) / MILLISECOND;
  }

  /**
   * Returns the highest median among the shards. Of two middle values, either may decide.
   *
   * @param trustsOneClock whether to take the maximum instead, since a restarted node can follow
   *     one wrong clock: see journal/bug-1302-restart-follows-one-wrong-clock.md
   */
  private long findHighestValue(ToLongFunction<MachineClock> getValue, boolean trustsOneClock) {
    long maximum = Long.MIN_VALUE;
    for (Shard shard : cluster.getShards()) {
      long[] values =
          shard.getVoters().stream()
              .mapToLong(voter -> getValue.applyAsLong(voter.getClock()))
              .sorted()
              .toArray();
      maximum = Math.max(maximum, values[trustsOneClock ? values.length - 1 : values.length / 2]);
    }
    return maximum;
  }
}
