package dev.currant.client.internal.platform;

import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * A thread with non-blocking sockets. It waits until a socket is ready or its task is due, calls
 * the handlers of the ready sockets, runs one iteration of the task, and repeats.
 */
public interface IoThread {
  /** The work of one thread, which alone calls these methods. */
  interface Task {
    /** Returns the {@link ClientClock} time by which the next iteration must start. */
    long getNextIterationNanos();

    /** Returns whether neither a ready socket nor {@link #wakeThread} starts it earlier. */
    boolean isPacing();

    void runIteration();

    boolean isStopping();

    /** Runs once, after the last iteration, even if that threw. It must close the sockets. */
    void handleStop();
  }

  void startTask(Task task);

  /** Makes the thread ask its task again whether it is due or stopping. Thread-safe. */
  void wakeThread();

  /** Starts to connect to the resolved {@code address}. Only this thread may call it. */
  TcpSocket openSocket(InetSocketAddress address, TcpSocket.Handler handler) throws IOException;

  /**
   * Runs {@code action} after {@code delayNanos}, although this thread, the caller, is stopping.
   */
  void scheduleAfterStop(Runnable action, long delayNanos);

  void awaitStop() throws InterruptedException;
}
