package dev.currant.simulation.server;

import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Runs blocking code inside the tasks of a simulated event loop. The code has a virtual thread for
 * its stack, but that runs only while the simulation's thread waits for it.
 */
public final class Coroutine {
  private final SimulatedEventLoop loop;
  private final Semaphore resumption = new Semaphore(0);
  private final Semaphore suspension = new Semaphore(0);
  private BooleanSupplier wakeUpCondition = () -> true;
  private boolean stopped;

  /** Unwinds the stack of a coroutine whose process has ended. */
  private static final class StopError extends Error {
    private static final long serialVersionUID = 1;

    StopError() {
      super(null, null, false, false);
    }
  }

  Coroutine(SimulatedEventLoop loop) {
    this.loop = loop;
  }

  public void startBody(Runnable body) {
    Thread.startVirtualThread(
        () -> {
          try {
            awaitResumption();
            body.run();
          } catch (RuntimeException | Error failure) {
            if (!stopped) {
              loop.getThreads().reportFailure(failure);
            }
          } finally {
            stopped = true;
            suspension.release();
          }
        });
    signalChange();
  }

  /** Makes the body test the condition that it waits for. */
  public void signalChange() {
    loop.execute(this::resumeIfDue);
  }

  /** Ends the virtual thread. */
  public void stopBody() {
    if (!stopped) {
      stopped = true;
      runBody();
    }
  }

  /** Blocks the body, and returns false if {@code timeoutNanos} passed first. */
  public boolean awaitCondition(BooleanSupplier condition, long timeoutNanos) {
    if (!condition.getAsBoolean()) {
      long deadlineNanos = loop.ticker().nanoTime() + timeoutNanos;
      Future<?> timer = loop.schedule(this::resumeIfDue, timeoutNanos, TimeUnit.NANOSECONDS);
      wakeUpCondition = () -> condition.getAsBoolean() || loop.ticker().nanoTime() >= deadlineNanos;
      suspension.release();
      awaitResumption();
      timer.cancel(false);
    }
    return condition.getAsBoolean();
  }

  private void resumeIfDue() {
    if (!stopped && wakeUpCondition.getAsBoolean()) {
      runBody();
    }
  }

  private void runBody() {
    resumption.release();
    suspension.acquireUninterruptibly();
  }

  private void awaitResumption() {
    resumption.acquireUninterruptibly();
    if (stopped) {
      throw new StopError();
    }
  }
}
