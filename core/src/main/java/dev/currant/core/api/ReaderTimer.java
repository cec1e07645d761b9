package dev.currant.core.api;

/** The timer of one reader's thread. */
public interface ReaderTimer {
  /** Runs {@code task} on that thread after about {@code delayNanos}. It may run early. */
  void scheduleTask(Runnable task, long delayNanos);
}
