package dev.currant.client.internal.system;

/** Completes the sent writes that outlive an {@link EventLoop}. Like that, it must not block. */
final class ExpiryThread extends Thread {
  ExpiryThread(Runnable task) {
    super(task, "currant-client-expiry");
    setDaemon(true);
  }
}
