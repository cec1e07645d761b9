package dev.currant.cluster.emulator;

import dev.currant.cluster.emulator.StreamFlow.End;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One relayed TCP connection: its handshake, its two flows and its teardown. The kernel has already
 * accepted the client, so the handshake's round trip delays the client's first bytes instead of its
 * connect call. Owned by the event loop of both channels.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes its channel.
final class StreamRelay {
  /** Linux's initial SYN timeout, and about its total over all retries. */
  private static final long SYN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(127);
  private static final long CUT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SocketChannel client;
  private final SocketChannel server;
  private final InetSocketAddress target;
  private final StreamFlow.Path path;
  private final RandomGenerator random;
  private final StreamFlow upstream;
  private final StreamFlow downstream;
  private final long handshakeDeadlineNanos;

  /** {@code server} is unconnected, and registered with the event loop of {@code client}. */
  StreamRelay(
      SocketChannel client,
      SocketChannel server,
      InetSocketAddress target,
      StreamFlow.Path path,
      MemoryBudget budget,
      RandomGenerator random) {
    this.client = client;
    this.server = server;
    this.target = target;
    this.path = path;
    this.random = random;
    this.upstream =
        new StreamFlow(client, server, path, budget, random, end -> endStream(server, end));
    this.downstream =
        new StreamFlow(
            server, client, path.reversePath(), budget, random, end -> endStream(client, end));
    this.handshakeDeadlineNanos = getNowNanos() + HANDSHAKE_TIMEOUT_NANOS;
  }

  void startRelay() {
    configureEndpoint(client, upstream, downstream);
    configureEndpoint(server, downstream, upstream);
    sendSyn();
  }

  private void configureEndpoint(SocketChannel channel, StreamFlow outgoing, StreamFlow incoming) {
    channel.config().setAllowHalfClosure(true).setTcpNoDelay(true);
    channel.pipeline().addLast(new EndpointHandler(outgoing));
    channel
        .closeFuture()
        .addListener(
            _ -> {
              if (!(outgoing.isFinished() && incoming.isFinished())) {
                outgoing.enqueueEnd(End.RESET);
              }
              incoming.discardFlow();
            });
  }

  private void sendSyn() {
    boolean isCut = path.link().isCut() || path.reverseLink().isCut();
    // A real connect call would still block, so a client that has closed has given it up.
    if (!client.isOpen()
        || (isCut && client.isInputShutdown())
        || getNowNanos() > handshakeDeadlineNanos) {
      resetConnection(client);
      server.close();
    } else if (isCut) {
      scheduleTask(this::sendSyn, CUT_POLL_NANOS);
    } else if (sampleLoss(path.link()) || sampleLoss(path.reverseLink())) {
      scheduleTask(this::sendSyn, SYN_RETRY_NANOS);
    } else {
      scheduleTask(this::connectTarget, path.link().sampleDelayNanos(random));
    }
  }

  private void connectTarget() {
    long synArrivalNanos = getNowNanos();
    server
        .connect(target)
        .addListener(
            connection -> {
              if (connection.isSuccess()) {
                long synAckArrivalNanos =
                    synArrivalNanos + path.reverseLink().sampleDelayNanos(random);
                upstream.openFlow(synAckArrivalNanos);
                downstream.openFlow(synAckArrivalNanos + path.link().getDelayNanos());
              } else {
                server.close();
                downstream.openFlow(synArrivalNanos);
              }
            });
  }

  private boolean sampleLoss(Link link) {
    return random.nextDouble(100) < link.getSettings().lossPercent();
  }

  private void endStream(SocketChannel sink, End end) {
    if (end == End.RESET) {
      resetConnection(sink);
    } else if (upstream.isFinished() && downstream.isFinished()) {
      client.close();
      server.close();
    } else {
      sink.shutdownOutput();
    }
  }

  private static void resetConnection(SocketChannel channel) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  private void scheduleTask(Runnable task, long delayNanos) {
    client.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private long getNowNanos() {
    return client.eventLoop().ticker().nanoTime();
  }

  /** Feeds what one socket receives into the flow that leaves it. */
  private static final class EndpointHandler extends ChannelInboundHandlerAdapter {
    private final StreamFlow outgoing;

    EndpointHandler(StreamFlow outgoing) {
      this.outgoing = outgoing;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      outgoing.enqueueData((ByteBuf) message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        outgoing.enqueueEnd(End.FIN);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        System.err.println("stream relay of " + context.channel() + ": " + cause);
      }
      context.close();
    }
  }
}
