package dev.currant.server.io;

import dev.currant.storage.io.TimeSlices;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.function.UnaryOperator;

/** Creates event loops and channels: epoll where it is available, otherwise NIO. */
public final class Transport {
  /** Both the idle time before the first keepalive probe, and the interval between probes. */
  private static final int KEEPALIVE_SECONDS = 30;

  private Transport() {}

  /** Keeps an idle connection in the tables of load balancers, and detects a dead remote host. */
  static void enableKeepalive(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (isEpoll()) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
    }
  }

  public static boolean isEpoll() {
    return Epoll.isAvailable();
  }

  public static EventLoop createEventLoop(String threadName) {
    return createEventLoop(threadName, UnaryOperator.identity());
  }

  /** {@code epollDecorator} is applied only where epoll is available. */
  static EventLoop createEventLoop(String threadName, UnaryOperator<IoHandler> epollDecorator) {
    return new BoundedTaskEventLoop(
        createThreadFactory(threadName, false),
        isEpoll()
            ? executor ->
                epollDecorator.apply(
                    new HalfCloseSafeIoHandler(EpollIoHandler.newFactory().newHandler(executor)))
            : NioIoHandler.newFactory());
  }

  /** Returns a factory of event loop threads, which have short time slices. */
  public static ThreadFactory createThreadFactory(String threadName, boolean daemon) {
    ThreadFactory factory = new DefaultThreadFactory(threadName, daemon);
    return task ->
        factory.newThread(
            () -> {
              TimeSlices.requestShortSlice();
              task.run();
            });
  }

  public static ServerSocketChannel createServerChannel() {
    return isEpoll() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  public static SocketChannel createSocketChannel() {
    return isEpoll() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static DatagramChannel createDatagramChannel() {
    return isEpoll() ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  /** Registers {@code channel} with {@code eventLoop} and binds it, blocking until that is done. */
  public static void bindChannel(Channel channel, EventLoop eventLoop, InetSocketAddress address)
      throws IOException {
    eventLoop.register(channel).syncUninterruptibly();
    Throwable failure = channel.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      channel.close().awaitUninterruptibly();
      throw new IOException(
          "cannot listen on %s port %d: %s"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
  }

  /** Binds {@code address} without listening, so connections to it are still refused. */
  public static Channel reservePort(EventLoop eventLoop, InetSocketAddress address)
      throws IOException {
    Channel channel = createSocketChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    bindChannel(channel, eventLoop, address);
    return channel;
  }
}
