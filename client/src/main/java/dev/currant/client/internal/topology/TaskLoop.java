package dev.currant.client.internal.topology;

import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.Platform;
import dev.currant.protocol.routing.TimerWheel;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Runs submitted tasks and timers on an {@link IoThread}. Its users bound the tasks that they
 * submit.
 */
public final class TaskLoop implements IoThread.Task {
  public final IoThread thread;

  /** Owned by {@link #thread}. */
  public final TimerWheel timers;

  private final ClientClock clock;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> stopActions = new ConcurrentLinkedQueue<>();
  private volatile boolean stopping;

  private TaskLoop(IoThread thread, ClientClock clock) {
    this.thread = thread;
    this.clock = clock;
    this.timers = new TimerWheel(clock.getNanos());
  }

  public static TaskLoop startLoop(Platform platform, String threadName) throws IOException {
    TaskLoop loop = new TaskLoop(platform.createIoThread(threadName), platform.getClock());
    loop.thread.startTask(loop);
    return loop;
  }

  /** Thread-safe. */
  public void submitTask(Runnable task) {
    tasks.add(task);
    thread.wakeThread();
  }

  /** Adds an action that runs on the loop's thread when that ends. Thread-safe. */
  public void addStopAction(Runnable action) {
    stopActions.add(action);
  }

  /** Thread-safe. */
  public void requestStop() {
    stopping = true;
    thread.wakeThread();
  }

  /** Runs {@code action} at {@code dueNanos}. Only the loop's thread may call it. */
  public void scheduleAction(Runnable action, long dueNanos) {
    TimerWheel.Timer timer =
        new TimerWheel.Timer() {
          @Override
          public void handleTimer(long nowNanos) {
            action.run();
          }
        };
    timers.scheduleTimer(timer, dueNanos);
  }

  @Override
  public long getNextIterationNanos() {
    return tasks.isEmpty() ? timers.getNextExpiryNanos() : 0;
  }

  @Override
  public boolean isPacing() {
    return false;
  }

  @Override
  public void runIteration() {
    timers.expireTimers(clock.getNanos());
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  @Override
  public boolean isStopping() {
    return stopping;
  }

  @Override
  public void handleStop() {
    stopActions.forEach(Runnable::run);
  }
}
