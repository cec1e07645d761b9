package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.IdlePolicy;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.check.AvailabilityCheck;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.client.Clients;
import dev.currant.simulation.client.Workload;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.FaultInjector;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The slower heartbeats of a shard without requests, on the headline geometry. */
class IdleShardTest {
  private static final double IDLE_HEARTBEAT_MILLIS = IdlePolicy.DEFAULT.heartbeatNanos() / 1e6;

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final EventQueue events = new EventQueue();

  IdleShardTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
  }

  @Test
  void extendedHoldLeavesNoGapBetweenSlowHeartbeats() {
    Shard shard = startShard();
    events.runUntil(10 * SECOND);
    DoubleSummaryStatistics gapMillis = new DoubleSummaryStatistics();
    for (int count = 0; count < 1000; count++) {
      events.runUntil(events.getNowNanos() + MILLISECOND);
      assertThat(listFieldValues(shard, "shard_idle")).containsOnly("1");
      gapMillis.accept(Double.parseDouble(listFieldValues(shard, "gap_ms").getLast()));
    }
    assertThat(gapMillis.getMax()).isNegative();
    // A hold that counted the longer interval twice would reach twice as far.
    assertThat(-gapMillis.getMin()).isBetween(IDLE_HEARTBEAT_MILLIS - 2, IDLE_HEARTBEAT_MILLIS + 5);
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "0, 20"})
  void requestsEndTheIdleStateUntilTheyStop(double readsPerSecond, double writesPerSecond) {
    scenario.trafficPhases.add(
        new TrafficPhase(5 * SECOND, 7 * SECOND, readsPerSecond, writesPerSecond, 0, 10, 0, 0, 0));
    Shard shard = startShard();
    events.runUntil(5 * SECOND);
    assertThat(listFieldValues(shard, "shard_idle")).containsOnly("1");
    events.runUntil(6 * SECOND);
    assertThat(listFieldValues(shard, "shard_idle")).containsOnly("0");
    events.runUntil(9 * SECOND);
    assertThat(listFieldValues(shard, "shard_idle")).containsOnly("1");
  }

  /** A peer's fast clock shortens its extended hold before its next heartbeat can show that. */
  @ParameterizedTest
  @CsvSource({"0, 83333", "0, -83333", "0, 5000", "2, -83333", "2, -20000", "2, -5000"})
  void slewedClockGivesNoStaleReadAfterAnIdlePeriod(int nodeIndex, int slewPpm) {
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.idlePolicy = new IdlePolicy(MILLISECOND, IdlePolicy.DEFAULT.heartbeatNanos());
    scenario.keyCount = 2;
    scenario.confidences = List.of(1.0);
    scenario.clientsSendClock = false;
    scenario.trafficPhases.add(new TrafficPhase(0, 40 * SECOND, 1, 4, 0, 2, 0, 0, 1));
    for (long startNanos = 2 * SECOND; startNanos < 40 * SECOND; startNanos += SECOND) {
      scenario.faults.add(
          new Fault(FaultKind.CLOCK_SLEW, startNanos, SECOND / 4, nodeIndex, nodeIndex, slewPpm));
    }
    SimulationResult result = Simulation.runScenario(scenario, null);
    assertThat(result.violations()).isEmpty();
    assertThat(result.getDynamicReadCount(ReadPath.WATERMARK)).isGreaterThan(20);
  }

  private Shard startShard() {
    var context = new SimulationContext(events, new SplittableRandom(1), new Trace(events, null));
    Shard shard = new Cluster(context, scenario).getShard(0);
    new FaultInjector(shard).scheduleFaults(() -> {});
    Clients clients = new Clients(shard, new DiskCopyCheck(shard), new AvailabilityCheck(shard));
    new Workload(shard, clients).scheduleTraffic();
    return shard;
  }

  private static List<String> listFieldValues(Shard shard, String name) {
    return shard.getNodes().stream()
        .map(node -> Objects.requireNonNull(node.getProcess()).getReplica().describeStatus())
        .map(status -> Objects.requireNonNull(status.get(name)))
        .toList();
  }
}
