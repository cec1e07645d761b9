package dev.currant.cluster.emulator;

import dev.currant.server.io.HalfCloseSafeIoHandler;
import dev.currant.server.io.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;

/**
 * Event loops and datagram sockets for relays. Timers have nanosecond resolution with epoll, and
 * millisecond resolution with NIO.
 */
final class RelayTransport {
  /** Larger than any permitted datagram, so that an oversized one is not truncated to fit. */
  private static final int DATAGRAM_BUFFER_BYTES = 2_048;

  private static final int DATAGRAMS_PER_RECEIVE_CALL = 16;
  private static final int DATAGRAM_SOCKET_BUFFER_BYTES = 4 << 20;

  private RelayTransport() {}

  static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        Transport.createThreadFactory(threadName, true),
        Transport.isEpoll()
            ? executor ->
                new HalfCloseSafeIoHandler(EpollIoHandler.newFactory().newHandler(executor))
            : NioIoHandler.newFactory());
  }

  static Bootstrap createDatagramBootstrap() {
    Bootstrap bootstrap =
        new Bootstrap()
            .channelFactory((ChannelFactory<Channel>) Transport::createDatagramChannel)
            .option(ChannelOption.SO_RCVBUF, DATAGRAM_SOCKET_BUFFER_BYTES);
    if (!Transport.isEpoll()) {
      return bootstrap;
    }
    return bootstrap
        .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DATAGRAM_BUFFER_BYTES)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(DATAGRAMS_PER_RECEIVE_CALL * DATAGRAM_BUFFER_BYTES));
  }
}
