package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.scenario.Scenario;
import java.util.stream.Stream;

/** Tells the checks whether a fault excuses one command, as the documented limits allow. */
public record FaultExposure(ServerCluster cluster) {
  /** A preemption is shorter, and excuses nothing. */
  private static final long MIN_PAUSE_NANOS = 10 * MILLISECOND;

  /**
   * Returns whether a node of the region has resumed from a hidden stop of its clocks, and had
   * heard no peer since when the command was sent. Call it at the reply.
   */
  public boolean precedesStopDetection(int regionIndex, long sentNanos) {
    Scenario scenario = cluster.getScenario().replicas;
    return scenario.stopsIntervalClockInSuspend()
        && cluster.getReplicas().listNodes().stream()
            .filter(node -> scenario.getRegion(node.getIndex()) == regionIndex)
            .anyMatch(node -> node.precedesStopDetection(sentNanos));
  }

  /**
   * Returns whether the voter of {@code node}'s region may stamp a write long after its client's
   * connection to {@code node} has ended. Call it once the close should have taken effect.
   */
  public boolean mayDelayClose(
      ServerMachine node, boolean mayBeForwarded, long sentNanos, long closedNanos) {
    long minPauseEndNanos = closedNanos + MIN_PAUSE_NANOS;
    boolean isForwarderAbsent =
        node.getLastSilentCrashNanos() >= sentNanos || getIoPauseEndNanos(node) > minPauseEndNanos;
    return (mayBeForwarded && isForwarderAbsent)
        || cluster.listMachines().stream()
            .filter(voter -> voter.getNodeIndex() == node.getRegionIndex())
            .anyMatch(
                voter ->
                    getIoPauseEndNanos(voter)
                        > Math.max(minPauseEndNanos, getProcessPauseEndNanos(voter)));
  }

  private static long getIoPauseEndNanos(ServerMachine node) {
    return Stream.ofNullable(node.getProcess())
        .flatMap(process -> process.ioLoops.stream())
        .mapToLong(SimulatedEventLoop::getPausedUntilNanos)
        .max()
        .orElse(0);
  }

  private static long getProcessPauseEndNanos(ServerMachine node) {
    ServerProcess process = node.getProcess();
    return process == null ? 0 : process.threads.getPausedUntilNanos();
  }
}
