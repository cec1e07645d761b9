package dev.currant.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one process. Every call from the replica into its environment is a preemption
 * point: the calling thread can be suspended there while all other threads and nodes run on.
 */
public final class ProcessScheduler {
  private static final long MAX_PREEMPTION_NANOS = 3 * Durations.MILLISECOND;
  private static final int MAX_POINTS_BEFORE_PAUSE = 40;

  private final SimulationContext context;
  private final int meanPointsPerPreemption;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private @Nullable SimulatedThread currentThread;
  private @Nullable Runnable deferredPause;
  private long pointsUntilDeferredPause;
  private long pointsUntilPreemption;
  private boolean killed;
  private long pausedUntilNanos;
  private Runnable otherPreemptionPoint = () -> {};
  private LongConsumer otherPauseAction = _ -> {};

  /** A {@code meanPointsPerPreemption} of 0 disables short random preemptions. */
  public ProcessScheduler(SimulationContext context, int meanPointsPerPreemption) {
    this.context = context;
    this.meanPointsPerPreemption = meanPointsPerPreemption;
    this.pointsUntilPreemption = meanPointsPerPreemption == 0 ? Long.MAX_VALUE : 1;
  }

  /** Creates a thread whose socket buffer holds {@code inputCapacity} messages. */
  public SimulatedThread createThread(int inputCapacity, Runnable iterationHook) {
    SimulatedThread thread = new SimulatedThread(context, this, inputCapacity, iterationHook);
    threads.add(thread);
    return thread;
  }

  /**
   * Joins threads of the same process that another scheduler runs. They pass {@code
   * preemptionPoint} where a thread of this one would be suspended, and {@code pauseAction} gets
   * the end of each pause of all threads.
   */
  public void joinProcess(Runnable preemptionPoint, LongConsumer pauseAction) {
    otherPreemptionPoint = preemptionPoint;
    otherPauseAction = pauseAction;
  }

  /** Returns the end of the latest pause of all threads. */
  public long getPausedUntilNanos() {
    return pausedUntilNanos;
  }

  public void pauseAllThreadsUntil(long timeNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, timeNanos);
    otherPauseAction.accept(timeNanos);
    threads.forEach(thread -> thread.pauseUntil(timeNanos));
  }

  /**
   * Runs {@code pauseAction} at one of the next preemption points, so that it hits inside a task.
   */
  public void deferPause(Runnable pauseAction) {
    Runnable earlierPause = deferredPause;
    deferredPause = pauseAction;
    pointsUntilDeferredPause = context.drawUpTo(MAX_POINTS_BEFORE_PAUSE);
    if (earlierPause != null) {
      earlierPause.run();
    }
  }

  /** Suspends the calling thread if a pause or a random preemption is due. */
  public void passPreemptionPoint() {
    SimulatedThread thread = currentThread;
    if (thread == null) {
      otherPreemptionPoint.run();
      return;
    }
    if (deferredPause != null && pointsUntilDeferredPause-- == 0) {
      Runnable pauseAction = deferredPause;
      deferredPause = null;
      pauseAction.run();
    }
    if (--pointsUntilPreemption == 0) {
      pointsUntilPreemption = 1 + context.drawUpTo(2L * meanPointsPerPreemption);
      long durationNanos = Durations.drawLogUniform(context.random(), 1_000, MAX_PREEMPTION_NANOS);
      thread.pauseUntil(context.getNowNanos() + durationNanos);
    }
    suspendWhilePaused(thread);
    if (killed) {
      throw new ThreadKilledException();
    }
  }

  /**
   * Suspensions nest on the Java stack, so an inner one must end first. A pause that would outlast
   * an outer suspension takes effect at the end of the thread's iteration instead.
   */
  private void suspendWhilePaused(SimulatedThread thread) {
    EventQueue events = context.events();
    while (thread.getPausedUntilNanos() > events.getNowNanos()
        && thread.getPausedUntilNanos() <= events.getHorizonNanos()
        && !killed) {
      currentThread = null;
      events.runUntil(thread.getPausedUntilNanos());
      currentThread = thread;
    }
  }

  @Nullable SimulatedThread getCurrentThread() {
    return currentThread;
  }

  void setCurrentThread(@Nullable SimulatedThread thread) {
    currentThread = thread;
  }

  /** Unwinds the task of a thread whose process was killed while it was suspended. */
  public static final class ThreadKilledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ThreadKilledException() {
      super(null, null, false, false);
    }
  }

  /** Ends all threads. A suspended task is unwound at its preemption point. */
  public void killThreads() {
    killed = true;
  }

  public boolean isKilled() {
    return killed;
  }
}
