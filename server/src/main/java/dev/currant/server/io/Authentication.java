package dev.currant.server.io;

/** Whether a connection has authenticated, and its limits until then. Owned by its I/O thread. */
public final class Authentication {
  static final int MAX_INCOMPLETE_COMMAND_BYTES = 4 << 10;
  private static final int MAX_COMMAND_COUNT = 32;
  private static final long TIMEOUT_NANOS = 10_000_000_000L;

  private final long openedNanos = System.nanoTime();
  private boolean complete;
  private int commandCount;

  public boolean isComplete() {
    return complete;
  }

  public void markComplete() {
    complete = true;
  }

  /** Counts a command that has been executed; returns true if the connection must close. */
  boolean exceedsCommandLimit() {
    return !complete && ++commandCount >= MAX_COMMAND_COUNT;
  }

  boolean exceedsInputLimit(int incompleteCommandBytes) {
    return !complete && incompleteCommandBytes > MAX_INCOMPLETE_COMMAND_BYTES;
  }

  boolean hasTimedOut(long nowNanos) {
    return !complete && nowNanos - openedNanos > TIMEOUT_NANOS;
  }
}
