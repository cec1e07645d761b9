package dev.currant.server;

import java.util.concurrent.locks.LockSupport;

/** A daemon thread that repeats a check until it is closed. The check parks it between runs. */
final class MonitorThread implements AutoCloseable {
  private final Thread thread;

  MonitorThread(String name, Runnable check) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    check.run();
                  }
                });
  }

  void startThread() {
    thread.start();
  }

  void unparkThread() {
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
