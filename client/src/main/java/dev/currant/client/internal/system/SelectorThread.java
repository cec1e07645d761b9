package dev.currant.client.internal.system;

import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.TcpSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A daemon thread with a selector. */
final class SelectorThread extends Thread implements IoThread {
  private final ClientClock clock;
  private final Selector selector = Selector.open();

  /** True while the thread may block in the selector. A wake-up costs a system call. */
  private final AtomicBoolean needsWakeup = new AtomicBoolean();

  /** Starts its thread only if an action outlives this one. */
  private final ScheduledExecutorService expiryExecutor =
      Executors.newSingleThreadScheduledExecutor(ExpiryThread::new);

  private @Nullable Task startedTask;

  SelectorThread(String name, ClientClock clock) throws IOException {
    super(name);
    setDaemon(true);
    this.clock = clock;
  }

  @Override
  public void startTask(Task task) {
    startedTask = task;
    start();
  }

  @Override
  public void wakeThread() {
    if (needsWakeup.get() && needsWakeup.getAndSet(false)) {
      selector.wakeup();
    }
  }

  @Override
  public TcpSocket openSocket(InetSocketAddress address, TcpSocket.Handler handler)
      throws IOException {
    return new ChannelSocket(selector, address, handler);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The action completes a future, and cannot fail.
  public void scheduleAfterStop(Runnable action, long delayNanos) {
    expiryExecutor.schedule(action, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void awaitStop() throws InterruptedException {
    join();
  }

  @Override
  public void run() {
    Task task = Objects.requireNonNull(startedTask);
    try (selector) {
      try {
        while (!task.isStopping()) {
          pollSockets(task);
          task.runIteration();
        }
      } finally {
        task.handleStop();
        // Its delayed tasks still run.
        expiryExecutor.shutdown();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the selector failed", exception);
    }
  }

  private void pollSockets(Task task) throws IOException {
    // A dependent action may have set the interrupt status, which would make select spin.
    Thread.interrupted();
    if (task.isPacing()) {
      LockSupport.parkNanos(task.getNextIterationNanos() - clock.getNanos());
      selector.selectNow(this::handleReadiness);
      return;
    }
    // Set before the task is asked, so that work which it does not see yet causes a wake-up.
    needsWakeup.set(true);
    long timeoutMillis =
        ClientClock.convertToMillis(task.getNextIterationNanos() - clock.getNanos());
    if (timeoutMillis > 0 && !task.isStopping()) {
      selector.select(this::handleReadiness, timeoutMillis);
    } else {
      needsWakeup.set(false);
      selector.selectNow(this::handleReadiness);
    }
    needsWakeup.set(false);
  }

  private void handleReadiness(SelectionKey key) {
    needsWakeup.set(false);
    // An earlier handler of this selection may have closed the socket.
    if (key.isValid()) {
      ((TcpSocket.Handler) key.attachment()).handleReadiness(key.isReadable(), key.isWritable());
    }
  }
}
