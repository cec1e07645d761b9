package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;

import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.TimeUnit;

/** A Netty event loop on a simulated thread. Its timers follow the machine's monotonic clock. */
final class SimulatedEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
  private final ServerThreads threads;
  private final SimulatedThread thread;
  private final long originNanos;
  private final Ticker ticker = new MachineTicker();

  /** The true time of the earliest wake-up that is scheduled for the timers. */
  private long wakeUpNanos = Long.MAX_VALUE;

  SimulatedEventLoop(ServerThreads threads, ProcessScheduler scheduler) {
    this.threads = threads;
    this.thread = scheduler.createThread(Integer.MAX_VALUE, this::runTimers);
    this.originNanos = threads.machineClock.getMonotonicNanos();
  }

  ServerThreads getThreads() {
    return threads;
  }

  void pauseUntil(long timeNanos) {
    thread.pauseUntil(timeNanos);
  }

  long getPausedUntilNanos() {
    return thread.getPausedUntilNanos();
  }

  /** Runs {@code handler} when the thread next polls its sockets. */
  void submitSocketEvent(Runnable handler) {
    thread.offerInput(handler);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task instanceof Future<?> ? () -> runFutureTask(task) : task);
    threads.passPreemptionPoint();
  }

  private void runTimers() {
    long nowNanos = ticker.nanoTime();
    for (Runnable task = pollScheduledTask(nowNanos);
        task != null;
        task = pollScheduledTask(nowNanos)) {
      runFutureTask(task);
      if (threads.isKilled()) {
        return;
      }
    }
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    if (deadlineNanos >= 0) {
      long dueNanos = threads.machineClock.convertToTrueNanos(originNanos + deadlineNanos);
      if (dueNanos < wakeUpNanos - MICROSECOND) {
        wakeUpNanos = dueNanos;
        threads.context.events().scheduleAt(dueNanos, this::wakeThread);
      }
    }
  }

  private void runFutureTask(Runnable task) {
    task.run();
    if (task instanceof Future<?> future && !future.isCancelled() && future.cause() != null) {
      threads.reportFailure(future.cause());
    }
  }

  private void wakeThread() {
    if (threads.context.getNowNanos() >= wakeUpNanos) {
      wakeUpNanos = Long.MAX_VALUE;
      thread.scheduleIteration();
    }
  }

  @Override
  public Ticker ticker() {
    return ticker;
  }

  @Override
  public boolean inEventLoop(Thread javaThread) {
    return thread.isCurrent();
  }

  @Override
  public EventLoop next() {
    return this;
  }

  @Override
  public EventLoopGroup parent() {
    return this;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public boolean isShuttingDown() {
    return threads.isKilled();
  }

  @Override
  public boolean isShutdown() {
    return threads.isKilled();
  }

  @Override
  public boolean isTerminated() {
    return threads.isKilled();
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw createShutdownError();
  }

  @Override
  public Future<?> terminationFuture() {
    throw createShutdownError();
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public void shutdown() {
    throw createShutdownError();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    throw createShutdownError();
  }

  private static UnsupportedOperationException createShutdownError() {
    return new UnsupportedOperationException("a simulated event loop ends only with its process");
  }

  private final class MachineTicker implements Ticker {
    @Override
    public long initialNanoTime() {
      return originNanos;
    }

    @Override
    public long nanoTime() {
      return threads.machineClock.getMonotonicNanos() - originNanos;
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("an event loop must not sleep");
    }
  }
}
