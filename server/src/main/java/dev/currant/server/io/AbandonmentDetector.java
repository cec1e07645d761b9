package dev.currant.server.io;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/**
 * Tells a client that has timed out and closed its socket from one that half-closed it directly
 * after its last command. It asks the kernel, which also records what arrives while the process is
 * paused. Owned by the connection's I/O thread. See journal/bug-06-abandoned-write.md.
 */
public final class AbandonmentDetector {
  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_CLOSE_WAIT = 8;

  /** Two ticks of the coarsest kernel clock. */
  private static final long MIN_CLIENT_TIMEOUT_MILLIS = 20;

  /** A client that stays connected may have timed out after this wait. */
  private static final long MAX_PAUSED_WAIT_NANOS = 100_000_000;

  public static final String DELAYED_WRITE_MESSAGE =
      "the node was paused, and the write waited meanwhile";

  /** The writes of a pipeline share one system call. */
  private static final long CHECK_INTERVAL_NANOS = 100_000;

  /** After a faster reply, the event of a half-close is handled well within a client's timeout. */
  private static final long SLOW_REPLY_NANOS = 5_000_000;

  private final Channel channel;
  private long lastCheckNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;
  private long inputNanos;
  private long commandInputNanos = lastCheckNanos;
  private long finNanos;
  private long gapBeforeInputNanos;
  private long resumeNanos = lastCheckNanos - MAX_PAUSED_WAIT_NANOS;
  private boolean inputDelayed;
  private boolean awaitsFirstReply;
  private boolean encrypted;
  private boolean inputEnded;
  private boolean quitReceived;
  private volatile boolean abandoned;

  AbandonmentDetector(Channel channel) {
    this.channel = channel;
  }

  void expectEncryptedInput() {
    encrypted = true;
  }

  /** Notes a read of command bytes, which followed {@code gapNanos} without a poll. */
  void observeInput(long nowNanos, long gapNanos) {
    inputNanos = nowNanos;
    awaitsFirstReply = true;
    gapBeforeInputNanos = gapNanos;
    inputDelayed =
        Math.min(gapNanos, nowNanos - resumeNanos) >= MAX_PAUSED_WAIT_NANOS
            && channel.isActive()
            && channel instanceof EpollSocketChannel socket
            && TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
                >= MAX_PAUSED_WAIT_NANOS;
  }

  /** Notes that a command was executed. All of it had arrived by the last read. */
  void observeCommand() {
    if (!quitReceived) {
      commandInputNanos = inputNanos;
    }
  }

  /** Makes the current command a part of the close, so that it does not hide a timeout. */
  public void observeQuit() {
    quitReceived = true;
    checkCloseAfterQuit();
  }

  private void checkCloseAfterQuit() {
    if (quitReceived
        && inputEnded
        && TimeUnit.NANOSECONDS.toMillis(finNanos - commandInputNanos)
            >= MIN_CLIENT_TIMEOUT_MILLIS) {
      abandoned = true;
    }
  }

  /** Notes the end of backpressure, which must slow a pipeline down without failing it. */
  void observeResume(long nowNanos) {
    resumeNanos = nowNanos;
  }

  /**
   * Returns whether the current input waited too long in the socket while the thread was paused.
   */
  public boolean isInputDelayed() {
    return inputDelayed;
  }

  /** Returns whether the client no longer waits for its replies. */
  public boolean isAbandoned(long nowNanos) {
    if (nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      checkSocket();
    }
    return wasAbandoned();
  }

  /** As {@link #isAbandoned}, from the events that the I/O thread has handled. Thread-safe. */
  public boolean wasAbandoned() {
    return abandoned || !channel.isActive();
  }

  /**
   * The client's acknowledgement of a reply would make an earlier half-close look like a timeout.
   */
  void prepareSend(boolean hasWaitingInput) {
    boolean isSlowReply = awaitsFirstReply && System.nanoTime() - inputNanos >= SLOW_REPLY_NANOS;
    awaitsFirstReply = false;
    if (!inputEnded && (hasWaitingInput || isSlowReply)) {
      checkSocket();
    }
  }

  /** Call it at the end of the input, before acknowledgements of replies hide the FIN's time. */
  void checkSocket() {
    if (channel.isActive() && channel instanceof EpollSocketChannel socket) {
      long queryNanos = System.nanoTime();
      EpollTcpInfo info = socket.tcpInfo();
      if (info.state() != TCP_CLOSE_WAIT) {
        abandoned |= info.state() != TCP_ESTABLISHED;
      } else if (!inputEnded) {
        inputEnded = true;
        // After a pause, a later command can hide how long a write has waited.
        abandoned =
            measureSilenceMillis(info) >= MIN_CLIENT_TIMEOUT_MILLIS
                || gapBeforeInputNanos >= MAX_PAUSED_WAIT_NANOS;
        finNanos = queryNanos - TimeUnit.MILLISECONDS.toNanos(info.lastAckRecv());
        checkCloseAfterQuit();
      }
    }
  }

  /**
   * Returns the time from the last command to the FIN. The kernel takes {@code close_notify} for
   * data, so with TLS this is the longest that the command may have waited.
   */
  private long measureSilenceMillis(EpollTcpInfo info) {
    if (!encrypted) {
      return info.lastDataRecv() - info.lastAckRecv();
    }
    long waitNanos = System.nanoTime() - inputNanos + gapBeforeInputNanos;
    return Math.max(info.lastDataRecv(), TimeUnit.NANOSECONDS.toMillis(waitNanos));
  }
}
