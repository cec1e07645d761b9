package dev.currant.simulation.node;

import dev.currant.simulation.network.Link;
import dev.currant.simulation.network.Network;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import org.jspecify.annotations.Nullable;

/** Starts and ends the faults of a scenario. */
public final class FaultInjector {
  private final Shard shard;
  private final SimulationContext context;

  public FaultInjector(Shard shard) {
    this.shard = shard;
    this.context = shard.getContext();
  }

  /** Schedules every fault. {@code changeListener} runs after each start and end. */
  public void scheduleFaults(Runnable changeListener) {
    shard.getScenario().faults.forEach(fault -> scheduleFault(fault, changeListener));
  }

  /** As {@link #scheduleFaults}, for one fault. */
  void scheduleFault(Fault fault, Runnable changeListener) {
    if (fault.kind() == FaultKind.OLD_DISK) {
      context.events().scheduleAt(fault.startNanos() - fault.magnitude(), () -> takeBackup(fault));
    }
    scheduleFault(fault, null, changeListener);
  }

  /** Takes no backup. The node gets {@code oldDisk} unless that is null. */
  void scheduleFault(Fault fault, @Nullable Disk oldDisk, Runnable changeListener) {
    EventQueue events = context.events();
    if (oldDisk != null) {
      events.scheduleAt(fault.startNanos(), () -> replaceDisk(fault, oldDisk));
    }
    events.scheduleAt(
        fault.startNanos(),
        () -> {
          context.trace().logLine("start of " + fault + " in shard " + shard.getIndex());
          startFault(fault);
          changeConditions(fault, 1);
          changeListener.run();
        });
    events.scheduleAt(
        fault.getEndNanos(),
        () -> {
          context.trace().logLine("end of " + fault);
          changeConditions(fault, -1);
          changeListener.run();
        });
  }

  private void takeBackup(Fault fault) {
    Disk backup = new Disk(shard.getNode(fault.nodeIndex()).getDisk());
    context.events().scheduleAt(fault.startNanos(), () -> replaceDisk(fault, backup));
  }

  private void startFault(Fault fault) {
    Node node = shard.getNode(fault.nodeIndex());
    NodeProcess process = node.getProcess();
    switch (fault.kind()) {
      case CRASH -> {
        node.delayRestartUntil(fault.getEndNanos());
        node.killProcess();
      }
      case REBOOT -> rebootMachine(node, fault);
      case POWER_LOSS -> shard.getNodes().forEach(eachNode -> rebootMachine(eachNode, fault));
      case EMPTY_DISK -> replaceDisk(fault, new Disk(shard.getScenario().getTotalKeyCount()));
      default -> {
        if (process != null) {
          startProcessFault(fault, node, process);
        }
      }
    }
  }

  private void startProcessFault(Fault fault, Node node, NodeProcess process) {
    long endNanos = fault.getEndNanos();
    switch (fault.kind()) {
      case SHUTDOWN -> {
        node.delayRestartUntil(endNanos);
        process.stopReplica();
      }
      case FAILED_FLUSH -> {
        process.getStorage().failFlush();
        context.events().scheduleAt(endNanos, process::stopReplica);
      }
      case FREEZE ->
          process.injectPause(
              endNanos, () -> process.getScheduler().pauseAllThreadsUntil(endNanos));
      case FREEZE_WITH_STOPPED_CLOCK ->
          process.injectPause(
              endNanos,
              () -> {
                process.getScheduler().pauseAllThreadsUntil(endNanos);
                if (shard.getScenario().stopsIntervalClockInSuspend()) {
                  node.getClock()
                      .stopClocksUntil(endNanos, shard.getScenario().stopsEveryClockInSuspend());
                } else {
                  node.getClock().suspendUntil(endNanos);
                }
              });
      case REPLICA_THREAD_PAUSE ->
          process.injectPause(endNanos, () -> process.getReplicaThread().pauseUntil(endNanos));
      case REPLICA_THREAD_STALLS -> process.injectStalls(endNanos, fault.magnitude());
      case READER_THREAD_PAUSE ->
          process.injectPause(
              endNanos, () -> process.drawRequestHandler().getThread().pauseUntil(endNanos));
      default -> {}
    }
  }

  private void rebootMachine(Node node, Fault fault) {
    node.delayRestartUntil(fault.getEndNanos());
    node.rebootMachine();
  }

  /** Only reboots the machine if one more lost disk would make W of them. */
  private void replaceDisk(Fault fault, Disk replacement) {
    Node node = shard.getNode(fault.nodeIndex());
    rebootMachine(node, fault);
    if (shard.getScenario().isReadReplica(node.getIndex())
        || node.hasLostDisk()
        || shard.countLostDisks() < shard.getScenario().writeQuorum - 1) {
      node.replaceDisk(replacement);
    }
  }

  /** Applies a fault that changes a setting with {@code sign} 1, and reverts it with -1. */
  private void changeConditions(Fault fault, int sign) {
    Node node = shard.getNode(fault.nodeIndex());
    Link outgoing = shard.getNetwork().getLink(fault.nodeIndex(), fault.peerIndex());
    Link incoming = shard.getNetwork().getLink(fault.peerIndex(), fault.nodeIndex());
    long change = sign * fault.magnitude();
    switch (fault.kind()) {
      case THROTTLED_DISK -> node.getDiskConditions().throttleNanos += change;
      case OVERLOADED_ROW_STORE -> node.getDiskConditions().overloadCount += sign;
      case WALL_CLOCK_STEP -> node.getClock().stepWallClock(change);
      case CLOCK_SLEW -> node.getClock().changeSlew(change);
      case UNLISTED_READ_REPLICA -> {
        incoming.unlistedCount += sign;
        for (Shard each : shard.getCluster().getShards()) {
          NodeProcess voterProcess = each.getNode(fault.peerIndex()).getProcess();
          if (voterProcess != null) {
            voterProcess.updateReadReplicas();
          }
        }
      }
      case ONE_WAY_CUT -> outgoing.cutCount += sign;
      case LINK_CUT -> {
        outgoing.cutCount += sign;
        incoming.cutCount += sign;
      }
      case PARTITION -> changePartition(fault.magnitude(), sign);
      case HEAVY_LOSS -> {
        outgoing.extraLossPermille += change;
        incoming.extraLossPermille += change;
      }
      case SLOW_LINK -> {
        outgoing.extraDelayNanos += change;
        incoming.extraDelayNanos += change;
      }
      case ONE_WAY_SLOW_LINK -> outgoing.extraDelayNanos += change;
      default -> {}
    }
  }

  private void changePartition(long sideMask, int sign) {
    Network network = shard.getNetwork();
    Scenario scenario = shard.getScenario();
    for (int fromIndex = 0; fromIndex < scenario.getNodeCount(); fromIndex++) {
      for (int toIndex = 0; toIndex < scenario.getNodeCount(); toIndex++) {
        if ((sideMask >> scenario.getRegion(fromIndex) & 1)
            != (sideMask >> scenario.getRegion(toIndex) & 1)) {
          network.getLink(fromIndex, toIndex).cutCount += sign;
        }
      }
    }
  }
}
