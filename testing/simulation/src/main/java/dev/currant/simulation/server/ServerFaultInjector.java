package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.node.MoveFaultInjector;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.ServerFault;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.tcp.TcpSocket;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Starts and ends all faults of a run with servers, and knows since when none has had an effect.
 */
public final class ServerFaultInjector {
  private static final long SAMPLE_INTERVAL_NANOS = 20 * MILLISECOND;

  private final ServerCluster cluster;
  private final SimulationContext context;
  private final MoveFaultInjector moveFaults;
  private long faultsEndNanos;
  private long disturbedUntilNanos;

  public ServerFaultInjector(ServerCluster cluster) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.moveFaults = new MoveFaultInjector(cluster.getReplicas(), () -> {});
  }

  public void scheduleFaults() {
    ServerScenario scenario = cluster.getScenario();
    scenario.replicas.faults.forEach(fault -> scheduleFault(0, fault));
    scenario.secondShardFaults.forEach(fault -> scheduleFault(1, fault));
    for (ServerFault fault : scenario.serverFaults) {
      recordInterval(fault.startNanos(), fault.getEndNanos());
      context.events().scheduleAt(fault.startNanos(), () -> startFault(fault));
    }
    sampleNodes();
  }

  /** Returns when the last fault that has been scheduled so far ends. */
  public long getFaultsEndNanos() {
    return Math.max(faultsEndNanos, moveFaults.getFaultsEndNanos());
  }

  /** Returns the latest time so far with a fault, a move, or a node that was not ready. */
  public long getDisturbedUntilNanos() {
    if (!cluster.getTopology().listActiveMoves().isEmpty()
        || !cluster.listMachines().stream().allMatch(ServerMachine::isReady)) {
      disturbedUntilNanos = Math.max(disturbedUntilNanos, context.getNowNanos());
    }
    return Math.max(disturbedUntilNanos, moveFaults.getFaultsEndNanos());
  }

  private void sampleNodes() {
    var _ = getDisturbedUntilNanos();
    context.events().scheduleAfter(SAMPLE_INTERVAL_NANOS, this::sampleNodes);
  }

  private void scheduleFault(int shardIndex, Fault fault) {
    recordInterval(fault.startNanos(), fault.getEndNanos());
    cluster.getReplicas().scheduleFault(shardIndex, fault);
  }

  private void recordInterval(long startNanos, long endNanos) {
    faultsEndNanos = Math.max(faultsEndNanos, endNanos);
    context
        .events()
        .scheduleAt(
            startNanos, () -> disturbedUntilNanos = Math.max(disturbedUntilNanos, endNanos));
  }

  private void startFault(ServerFault fault) {
    ServerMachine machine = cluster.getMachine(fault.shardIndex(), fault.nodeIndex());
    ServerProcess process = machine.getProcess();
    if (process == null) {
      return;
    }
    context.trace().logLine("start of " + fault);
    switch (fault.kind()) {
      case IO_THREAD_PAUSE ->
          process
              .ioLoops
              .get(context.random().nextInt(process.ioLoops.size()))
              .pauseUntil(fault.getEndNanos());
      case WORKER_PAUSE -> process.workerLoop.pauseUntil(fault.getEndNanos());
      case CONNECTION_RESETS -> resetConnections(machine);
      case CONNECTION_FLOOD -> floodListener(machine, process, fault.getEndNanos());
      case GRACEFUL_STOP ->
          machine.stopGracefully(
              () ->
                  scheduleFault(
                      fault.shardIndex(),
                      new Fault(
                          FaultKind.CRASH,
                          context.getNowNanos(),
                          fault.durationNanos(),
                          fault.nodeIndex())));
    }
  }

  private void resetConnections(ServerMachine machine) {
    machine.getHost().listSockets().stream()
        .filter(_ -> context.drawBoolean(0.5))
        .forEach(TcpSocket::injectReset);
  }

  /** The idle connections are only counted, since they send nothing. */
  private void floodListener(ServerMachine machine, ServerProcess process, long endNanos) {
    AtomicInteger connectionCount = process.server.getServices().resources().connectionCount;
    connectionCount.addAndGet(ServerMachine.MAX_CONNECTION_COUNT);
    context
        .events()
        .scheduleAt(endNanos, () -> connectionCount.addAndGet(-ServerMachine.MAX_CONNECTION_COUNT));
    resetConnections(machine);
  }
}
