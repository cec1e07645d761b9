package dev.currant.simulation.node;

import dev.currant.core.move.MovePhase;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.MoveFault;
import dev.currant.simulation.storage.Disk;
import java.util.HashMap;
import java.util.Map;

/** Starts the faults that a scenario ties to the steps of its moves. */
public final class MoveFaultInjector {
  private final Cluster cluster;
  private final Runnable changeListener;
  private final Map<MoveFault, Disk> backups = new HashMap<>();
  private long faultsEndNanos;

  /** {@code changeListener} runs after each start and end of a fault. */
  public MoveFaultInjector(Cluster cluster, Runnable changeListener) {
    this.cluster = cluster;
    this.changeListener = changeListener;
    cluster.setStepListener(this::scheduleFaults);
  }

  /** Returns when the last fault that has been scheduled so far ends. */
  public long getFaultsEndNanos() {
    return faultsEndNanos;
  }

  private void scheduleFaults(int epoch, MovePhase phase) {
    for (MoveFault moveFault : cluster.getShard(0).getScenario().moveFaults) {
      Shard shard = cluster.getShard(moveFault.shardIndex());
      Fault fault = moveFault.fault().delayBy(shard.getContext().getNowNanos());
      if (fault.kind() == FaultKind.OLD_DISK && epoch >= moveFault.epoch() - 1) {
        backups.computeIfAbsent(
            moveFault, _ -> new Disk(shard.getNode(fault.nodeIndex()).getDisk()));
      }
      if (moveFault.epoch() == epoch && moveFault.phase() == phase) {
        faultsEndNanos = Math.max(faultsEndNanos, fault.getEndNanos());
        new FaultInjector(shard).scheduleFault(fault, backups.get(moveFault), changeListener);
      }
    }
  }
}
