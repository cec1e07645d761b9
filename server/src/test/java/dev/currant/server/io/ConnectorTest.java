package dev.currant.server.io;

import dev.currant.server.TestCluster;
import dev.currant.server.replica.SystemClock;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ConnectorTest {
  /** More than the buffers of both sockets hold. */
  private static final int UNREAD_BYTES = 16 << 20;

  private final EventLoop eventLoop = Transport.createEventLoop("connector-test");

  @AfterEach
  void closeChannels() throws InterruptedException {
    eventLoop.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
  }

  /** The kernel closes the sockets of a killed process in the same way. */
  @Test
  void targetSeesTheCloseOfAForwarderBehindUnreadData() throws Exception {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Channel listener = Transport.createServerChannel();
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object channel) {
                accepted.complete((Channel) channel);
              }
            });
    Transport.bindChannel(
        listener, eventLoop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Channel forwarder = Connector.SYSTEM.createChannel();
    eventLoop.register(forwarder).sync();
    forwarder.connect(listener.localAddress()).sync();
    Channel target = accepted.get(60, TimeUnit.SECONDS);
    target.config().setAutoRead(false);
    eventLoop.register(target).sync();
    SystemClock clock = new SystemClock();
    AbandonmentDetector detector = new AbandonmentDetector(target, clock);

    var _ = forwarder.writeAndFlush(Unpooled.wrappedBuffer(new byte[UNREAD_BYTES]));
    forwarder.close().sync();

    TestCluster.waitUntil(
        "the target abandons the commands of the forwarder",
        () ->
            eventLoop
                .submit(
                    () ->
                        detector.isAbandoned(
                            detector.getInputSequence(), clock.getMonotonicNanos()))
                .get());
  }
}
