package dev.currant.simulation.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * An event loop of a simulated process. Each iteration runs some socket input and the queued tasks,
 * in either order, and then the owner's hook. It can be paused between tasks or inside one.
 */
public final class SimulatedThread implements Executor {
  private static final long MAX_WAKE_UP_NANOS = 40 * Durations.MICROSECOND;
  private static final int MAX_INPUTS_PER_ITERATION = 64;

  private final SimulationContext context;
  private final ProcessScheduler scheduler;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
  private final int inputCapacity;
  private final Runnable iterationHook;
  private final Runnable scheduledIteration = this::runScheduledIteration;
  private boolean iterationScheduled;
  private boolean running;
  private long pausedUntilNanos;

  SimulatedThread(
      SimulationContext context,
      ProcessScheduler scheduler,
      int inputCapacity,
      Runnable iterationHook) {
    this.context = context;
    this.scheduler = scheduler;
    this.inputCapacity = inputCapacity;
    this.iterationHook = iterationHook;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleIteration();
  }

  /** Queues socket input. Returns false if the socket buffer is full. */
  public boolean offerInput(Runnable input) {
    if (inputs.size() >= inputCapacity) {
      return false;
    }
    inputs.add(input);
    scheduleIteration();
    return true;
  }

  /** Runs one iteration after the wake-up latency, even if nothing is queued. */
  public void scheduleIteration() {
    if (!iterationScheduled) {
      iterationScheduled = true;
      context.events().scheduleAfter(context.drawUpTo(MAX_WAKE_UP_NANOS), scheduledIteration);
    }
  }

  /** Starts no task before {@code timeNanos}. */
  public void pauseUntil(long timeNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, timeNanos);
  }

  /** Runs the queued tasks of a killed thread on the caller's. */
  public void runRemainingTasks() {
    runQueued(tasks, Integer.MAX_VALUE);
  }

  /** Returns whether the caller runs on this thread. */
  public boolean isCurrent() {
    return equals(scheduler.getCurrentThread());
  }

  public long getPausedUntilNanos() {
    return pausedUntilNanos;
  }

  private void runScheduledIteration() {
    if (scheduler.isKilled()) {
      return;
    }
    if (running || context.getNowNanos() < pausedUntilNanos) {
      long resumeNanos = Math.max(pausedUntilNanos, context.getNowNanos());
      context
          .events()
          .scheduleAt(resumeNanos + 1 + context.drawUpTo(MAX_WAKE_UP_NANOS), scheduledIteration);
      return;
    }
    iterationScheduled = false;
    running = true;
    scheduler.setCurrentThread(this);
    try {
      runIteration();
    } catch (ProcessScheduler.ThreadKilledException _) {
      return;
    } finally {
      scheduler.setCurrentThread(null);
    }
    running = false;
    if (!tasks.isEmpty() || !inputs.isEmpty()) {
      scheduleIteration();
    }
  }

  private void runIteration() {
    int inputCount = inputs.size() > 1 ? 1 + context.random().nextInt(MAX_INPUTS_PER_ITERATION) : 1;
    if (!tasks.isEmpty() && !inputs.isEmpty() && context.drawBoolean(0.5)) {
      runQueued(tasks, tasks.size());
    }
    runQueued(inputs, inputCount);
    runQueued(tasks, tasks.size());
    iterationHook.run();
  }

  private void runQueued(ArrayDeque<Runnable> queue, int maxCount) {
    for (int count = 0; count < maxCount && !queue.isEmpty(); count++) {
      queue.remove().run();
    }
  }
}
