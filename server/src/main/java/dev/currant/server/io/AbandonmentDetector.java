package dev.currant.server.io;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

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

  /** The writes of a pipeline share one system call. */
  private static final long CHECK_INTERVAL_NANOS = 100_000;

  private final Channel channel;
  private long lastCheckNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;
  private boolean inputEnded;
  private boolean abandoned;

  AbandonmentDetector(Channel channel) {
    this.channel = channel;
  }

  /** Returns whether the client no longer waits for its replies. */
  public boolean isAbandoned(long nowNanos) {
    if (nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      checkSocket();
    }
    return abandoned || !channel.isActive();
  }

  /** Call it at the end of the input, before acknowledgements of replies hide the FIN's time. */
  void checkSocket() {
    if (channel.isActive() && channel instanceof EpollSocketChannel socket) {
      EpollTcpInfo info = socket.tcpInfo();
      if (info.state() != TCP_CLOSE_WAIT) {
        abandoned |= info.state() != TCP_ESTABLISHED;
      } else if (!inputEnded) {
        inputEnded = true;
        abandoned = info.lastDataRecv() - info.lastAckRecv() >= MIN_CLIENT_TIMEOUT_MILLIS;
      }
    }
  }
}
