package dev.currant.server.io;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;

/**
 * An event loop that returns to its sockets after a short run of tasks. Netty's default is a whole
 * second: waiting reads then keep the replica thread from the watermarks that would release them.
 */
final class BoundedTaskEventLoop extends SingleThreadIoEventLoop {
  private static final long MAX_TASK_RUN_NANOS = 500_000;

  BoundedTaskEventLoop(ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
    super(null, threadFactory, ioHandlerFactory);
  }

  /** Netty would only log the failure and end the thread. */
  @Override
  protected void run() {
    try {
      super.run();
    } catch (RuntimeException | Error failure) {
      Thread thread = Thread.currentThread();
      thread
          .getUncaughtExceptionHandler()
          .uncaughtException(thread, new Error("the event loop failed", failure));
      throw failure;
    }
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    return super.runAllTasks(Math.min(timeoutNanos, MAX_TASK_RUN_NANOS));
  }
}
