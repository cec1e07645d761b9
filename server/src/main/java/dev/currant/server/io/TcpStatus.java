package dev.currant.server.io;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel knows of a connection. It keeps this current while the process is paused.
 *
 * @param millisSinceData the time since the last segment with data arrived
 * @param millisSinceAcknowledgement the time since the last acknowledgement arrived; data and a FIN
 *     carry one too
 */
public record TcpStatus(
    State state, long roundTripMicros, long millisSinceData, long millisSinceAcknowledgement) {
  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_CLOSE_WAIT = 8;

  /** The states of a socket that this node has not closed. */
  public enum State {
    ESTABLISHED,

    /** The peer's FIN has arrived. */
    CLOSE_WAIT,

    /** The connection was reset, or has timed out. */
    FAILED
  }

  /** A channel that has no Linux socket, and reports its status itself. */
  public interface Source {
    TcpStatus getTcpStatus();
  }

  /** Returns null if {@code channel} is closed, or if its transport has no such query. */
  static @Nullable TcpStatus queryChannel(Channel channel) {
    if (!channel.isActive()) {
      return null;
    }
    if (!(channel instanceof EpollSocketChannel socket)) {
      return channel instanceof Source source ? source.getTcpStatus() : null;
    }
    EpollTcpInfo info = socket.tcpInfo();
    State state =
        switch (info.state()) {
          case TCP_ESTABLISHED -> State.ESTABLISHED;
          case TCP_CLOSE_WAIT -> State.CLOSE_WAIT;
          default -> State.FAILED;
        };
    return new TcpStatus(state, info.rtt(), info.lastDataRecv(), info.lastAckRecv());
  }
}
