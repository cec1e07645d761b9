package dev.currant.cluster.emulator;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Selects Netty's epoll transport, whose timers have nanosecond resolution, or else NIO, whose
 * timers have millisecond resolution.
 */
final class Transport {
  /** Larger than any permitted datagram, so that an oversized one is not truncated to fit. */
  private static final int DATAGRAM_BUFFER_BYTES = 2_048;

  private static final int DATAGRAMS_PER_RECEIVE_CALL = 16;
  private static final int DATAGRAM_SOCKET_BUFFER_BYTES = 4 << 20;

  private Transport() {}

  static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static SocketChannel createSocketChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static Bootstrap createDatagramBootstrap() {
    Bootstrap bootstrap =
        new Bootstrap().option(ChannelOption.SO_RCVBUF, DATAGRAM_SOCKET_BUFFER_BYTES);
    if (!Epoll.isAvailable()) {
      return bootstrap.channel(NioDatagramChannel.class);
    }
    return bootstrap
        .channel(EpollDatagramChannel.class)
        .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DATAGRAM_BUFFER_BYTES)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(DATAGRAMS_PER_RECEIVE_CALL * DATAGRAM_BUFFER_BYTES));
  }
}
