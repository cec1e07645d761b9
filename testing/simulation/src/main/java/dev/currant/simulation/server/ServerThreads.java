package dev.currant.simulation.server;

import dev.currant.core.spi.Clock;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The threads and the clock of one server process. Netty catches what its handlers throw, so
 * failures go to a listener, and a killed thread finishes its task on closed sockets.
 */
final class ServerThreads implements Clock {
  final SimulationContext context;
  final MachineClock machineClock;
  private final ProcessScheduler scheduler;
  private final Consumer<Throwable> failureListener;
  private final List<SimulatedEventLoop> preemptibleLoops = new ArrayList<>();

  ServerThreads(
      SimulationContext context,
      MachineClock machineClock,
      int meanPointsPerPreemption,
      Consumer<Throwable> failureListener) {
    this.context = context;
    this.machineClock = machineClock;
    this.scheduler = new ProcessScheduler(context, meanPointsPerPreemption);
    this.failureListener = failureListener;
  }

  /**
   * One Java thread runs all simulated ones, so a monitor excludes none of them. A loop whose tasks
   * hold one across a preemption point must therefore not be {@code preemptible}.
   */
  SimulatedEventLoop createEventLoop(boolean preemptible) {
    SimulatedEventLoop loop = new SimulatedEventLoop(this, scheduler);
    if (preemptible) {
      preemptibleLoops.add(loop);
    }
    return loop;
  }

  /** Makes the threads of {@code replicaScheduler} a part of this process. */
  void adoptThreads(ProcessScheduler replicaScheduler) {
    replicaScheduler.joinProcess(this::passPreemptionPoint, scheduler::pauseAllThreadsUntil);
    replicaScheduler.pauseAllThreadsUntil(scheduler.getPausedUntilNanos());
  }

  void passPreemptionPoint() {
    for (SimulatedEventLoop loop : preemptibleLoops) {
      if (loop.inEventLoop()) {
        try {
          scheduler.passPreemptionPoint();
        } catch (ProcessScheduler.ThreadKilledException _) {
          return;
        } catch (RuntimeException | Error failure) {
          // It came from an event that ran during the suspension.
          failureListener.accept(failure);
        }
        return;
      }
    }
  }

  void reportFailure(Throwable failure) {
    if (!isKilled()) {
      failureListener.accept(failure);
    }
  }

  long getPausedUntilNanos() {
    return scheduler.getPausedUntilNanos();
  }

  void killThreads() {
    scheduler.killThreads();
  }

  boolean isKilled() {
    return scheduler.isKilled();
  }

  @Override
  public long getMonotonicNanos() {
    passPreemptionPoint();
    long monotonicNanos = machineClock.getMonotonicNanos();
    passPreemptionPoint();
    return monotonicNanos;
  }

  @Override
  public long getWallNanos() {
    return machineClock.getWallNanos();
  }
}
