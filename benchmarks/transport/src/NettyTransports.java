import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.quic.*;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** UDP, TCP, and QUIC streams and datagrams, each on one epoll event loop. */
final class NettyTransports {
  private static final StreamBenchmark.Endpoint SILENT = (_, _) -> {};

  static StreamBenchmark.Endpoint openUdp(
      EventLoop loop, boolean sending, WatermarkAges ages, boolean singleCopy) throws Exception {
    Channel channel = bindDatagramChannel(loop, sending, new ChannelInboundHandlerAdapter());
    var peer = sending ? StreamBenchmark.RECEIVER : StreamBenchmark.SENDER;
    var endpoint =
        new DatagramEndpoint(
            (_, bytes, length) ->
                channel.write(new DatagramPacket(copyBytes(channel, bytes, length), peer)),
            channel::flush, ages, singleCopy);
    channel.pipeline().addLast(createReader(endpoint::receivePacket));
    return endpoint;
  }

  static StreamBenchmark.Endpoint openTcp(EventLoop loop, boolean sending, WatermarkAges ages)
      throws Exception {
    if (!sending) {
      new ServerBootstrap().group(loop).channel(EpollServerSocketChannel.class)
          .childHandler(createFrameReader(ages)).bind(StreamBenchmark.RECEIVER).sync();
      return SILENT;
    }
    Thread.sleep(1_000);
    return createFrameWriter(
        new Bootstrap().group(loop).channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true).handler(new ChannelInboundHandlerAdapter())
            .connect(StreamBenchmark.RECEIVER).sync().channel());
  }

  /** With {@code datagrams}, Currant's stream runs over QUIC's unreliable datagrams. */
  static StreamBenchmark.Endpoint openQuic(
      EventLoop loop, boolean sending, WatermarkAges ages, boolean datagrams) throws Exception {
    QuicChannel channel = sending ? connectQuic(loop) : acceptQuic(loop, ages);
    if (datagrams) {
      var endpoint =
          new DatagramEndpoint(
              (_, bytes, length) -> channel.write(copyBytes(channel, bytes, length)),
              channel::flush, ages, false);
      channel.pipeline().addLast(createReader(endpoint::receivePacket));
      return endpoint;
    }
    return sending
        ? createFrameWriter(
            channel.createStream(QuicStreamType.BIDIRECTIONAL, new ChannelInboundHandlerAdapter()).get())
        : SILENT;
  }

  private static QuicChannel connectQuic(EventLoop loop) throws Exception {
    QuicSslContext context =
        QuicSslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null).applicationProtocols("stream").build();
    Thread.sleep(1_000);
    return QuicChannel.newBootstrap(
            bindDatagramChannel(loop, true,
                configureQuic(new QuicClientCodecBuilder()).sslContext(context).build()))
        .handler(new ChannelInboundHandlerAdapter())
        .remoteAddress(StreamBenchmark.RECEIVER).connect().get();
  }

  private static QuicChannel acceptQuic(EventLoop loop, WatermarkAges ages) throws Exception {
    var bundle =
        new CertificateBuilder().subject("CN=receiver").setIsCertificateAuthority(true).buildSelfSigned();
    QuicSslContext context =
        QuicSslContextBuilder.forServer(bundle.getKeyPair().getPrivate(), null, bundle.getCertificate())
            .applicationProtocols("stream").build();
    var accepted = new CompletableFuture<QuicChannel>();
    bindDatagramChannel(loop, false,
        configureQuic(new QuicServerCodecBuilder()).sslContext(context)
            .handler(
                new ChannelInitializer<QuicChannel>() {
                  @Override
                  protected void initChannel(QuicChannel channel) {
                    accepted.complete(channel);
                  }
                })
            .streamHandler(createFrameReader(ages)).build());
    return accepted.get();
  }

  private static <B extends QuicCodecBuilder<B>> B configureQuic(B builder) {
    return builder.maxIdleTimeout(60, TimeUnit.SECONDS)
        .congestionControlAlgorithm(
            QuicCongestionControlAlgorithm.valueOf(System.getenv().getOrDefault("QUIC_CONGESTION_CONTROL", "BBR")))
        .maxSendUdpPayloadSize(1472).maxRecvUdpPayloadSize(1472).maxAckDelay(1, TimeUnit.MILLISECONDS)
        .initialMaxData(1 << 26).initialMaxStreamDataBidirectionalLocal(1 << 26)
        .initialMaxStreamDataBidirectionalRemote(1 << 26).initialMaxStreamsBidirectional(1)
        .datagram(4096, 4096);
  }

  private static Channel bindDatagramChannel(EventLoop loop, boolean sending, ChannelHandler handler)
      throws Exception {
    return new Bootstrap().group(loop).channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, 4 << 20).option(ChannelOption.SO_SNDBUF, 4 << 20)
        .handler(handler).bind(sending ? StreamBenchmark.SENDER : StreamBenchmark.RECEIVER)
        .sync().channel();
  }

  private static ByteBuf copyBytes(Channel channel, byte[] bytes, int length) {
    return channel.alloc().directBuffer(length).writeBytes(bytes, 0, length);
  }

  private static StreamBenchmark.Endpoint createFrameWriter(Channel channel) {
    return (writeCount, nowNanos) -> {
      int length = writeCount * StreamBenchmark.WRITE_BYTES;
      channel.writeAndFlush(
          channel.alloc().directBuffer(length + 12).writeInt(length + 8).writeLong(nowNanos).writeZero(length));
    };
  }

  private static ChannelHandler createFrameReader(WatermarkAges ages) {
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(
            new LengthFieldBasedFrameDecoder(1 << 26, 0, 4, 0, 4),
            createReader(frame -> ages.recordWatermark(frame.getLong())));
      }
    };
  }

  private static ChannelHandler createReader(Consumer<ByteBuffer> consumer) {
    return new SimpleChannelInboundHandler<Object>() {
      @Override
      protected void channelRead0(ChannelHandlerContext context, Object message) {
        consumer.accept(
            (message instanceof DatagramPacket packet ? packet.content() : (ByteBuf) message).nioBuffer());
      }
    };
  }
}
