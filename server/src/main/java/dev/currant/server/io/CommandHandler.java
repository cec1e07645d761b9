package dev.currant.server.io;

/** Executes the commands of one connection, on its I/O thread. */
public interface CommandHandler {
  /**
   * Offers input before its turn, so that the cache misses of several connections can overlap. The
   * bytes need not start with a command.
   */
  void announceInput(byte[] buffer, int start, int end);

  /** Follows the {@link #announceInput} calls to all handlers of this thread. */
  void prefetchAnnouncedRows();

  /** Called after input has arrived and before any of it is executed. */
  void beginInput(long nowNanos);

  /** Returns whether reads may be waiting for the disk rather than for CPU time. */
  boolean isDiskSlow();

  /** Called before the commands of {@link IoThread#getBatch} are executed. */
  void prepareBatch();

  /** Executes one command of the batch, and hands its reply to the {@link ReplyQueue}. */
  void executeCommand(int commandIndex);

  /** Called once a reply that was pending has been encoded. */
  void observeReply(PendingReply reply, int replyBytes);
}
