package dev.currant.server.replica;

import dev.currant.server.io.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Experiment: carries peer datagrams over one TCP connection per direction, on the peer port. See
 * journal/transport.md. Owned by the replica thread.
 */
final class TcpPacketLinks {
  static final boolean ENABLED = Boolean.getBoolean("currant.stream.tcp");

  private final Map<InetSocketAddress, Channel> channels = new HashMap<>();
  private final Bootstrap bootstrap;
  private final Channel serverChannel;

  /** Received frames enter the pipeline of {@code datagramChannel}. */
  TcpPacketLinks(EventLoop eventLoop, InetSocketAddress listenAddress, Channel datagramChannel) {
    io.netty.channel.ChannelFactory<Channel> clientFactory = Transport::createSocketChannel;
    io.netty.channel.ChannelFactory<io.netty.channel.ServerChannel> serverFactory =
        Transport::createServerChannel;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(clientFactory)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(4 << 20, 8 << 20));
    serverChannel =
        new ServerBootstrap()
            .group(eventLoop)
            .channelFactory(serverFactory)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(1 << 16, 0, 2, 0, 2),
                            new FrameReader(datagramChannel, listenAddress));
                  }
                })
            .bind(listenAddress)
            .syncUninterruptibly()
            .channel();
  }

  void sendFrame(InetSocketAddress address, byte[] datagram, int length) {
    Channel channel = channels.get(address);
    if (channel == null || !channel.isOpen()) {
      channel =
          bootstrap.clone().handler(new ChannelInboundHandlerAdapter()).connect(address).channel();
      channels.put(address, channel);
    }
    if (channel.isActive() && channel.isWritable()) {
      ByteBuf frame = channel.alloc().directBuffer(2 + length).writeShort(length);
      var _ = channel.write(frame.writeBytes(datagram, 0, length));
    }
  }

  void flushFrames() {
    channels.values().forEach(Channel::flush);
  }

  void closeServer() {
    serverChannel.close().awaitUninterruptibly();
  }

  private static final class FrameReader extends ChannelInboundHandlerAdapter {
    private final Channel datagramChannel;
    private final InetSocketAddress listenAddress;

    FrameReader(Channel datagramChannel, InetSocketAddress listenAddress) {
      this.datagramChannel = datagramChannel;
      this.listenAddress = listenAddress;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      InetSocketAddress sender = (InetSocketAddress) context.channel().remoteAddress();
      datagramChannel
          .pipeline()
          .fireChannelRead(new DatagramPacket((ByteBuf) frame, listenAddress, sender));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      datagramChannel.pipeline().fireChannelReadComplete();
    }
  }
}
