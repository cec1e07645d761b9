package dev.currant.server.forward;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.HealthReply;
import dev.currant.protocol.WriteFence;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.io.Connector;
import dev.currant.server.resp.Reply;
import dev.currant.server.resp.ReplyDecoder;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.PeerTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection to one other node's client port, opened on demand. Owned by its event loop. */
final class Link {
  /** Receives a link's events. */
  interface Listener {
    void receiveReply(Link link, long requestId, Reply reply);

    /** No request that was sent on {@code link} will get a reply. */
    void observeDisconnect(Link link);

    /** {@code hasShardClock} says that the reply was passed to the write fence. */
    void observeProbeReply(boolean hasShardClock);
  }

  private static final long PROBE_ID = 0;
  private static final long IGNORED_REPLY_ID = Long.MAX_VALUE;
  private static final int MAX_UNSENT_BYTES = 16 << 20;
  private static final int ADDED_ARGUMENT_COUNT = 7;
  private static final int FENCE_ARGUMENT_COUNT = 4;

  final Topology.Node target;
  final String nodeId;
  final boolean sameRegion;

  /** This link's bit in a request's link sets. */
  final int bit;

  final LinkMonitor monitor = new LinkMonitor();
  LinkMonitor.Health health = LinkMonitor.Health.DOWN;
  @Nullable NodeHealth nodeHealth;
  int awaitedReplyCount;

  private final Clock clock;
  private final Connector connector;
  private final EventLoop eventLoop;
  private final Address address;
  private final @Nullable PeerTls tls;
  private final String clusterId;
  private final WriteFence writeFence;
  private final Listener listener;
  private final RespWriter writer = new RespWriter();
  private final long epochOffsetNanos;
  private @Nullable Channel channel;
  private boolean closed;

  Link(
      Clock clock,
      Connector connector,
      EventLoop eventLoop,
      Topology.Node target,
      String localRegion,
      int bit,
      @Nullable PeerTls tls,
      String clusterId,
      WriteFence writeFence,
      Listener listener) {
    this.clock = clock;
    this.connector = connector;
    this.epochOffsetNanos = clock.getWallNanos() - clock.getMonotonicNanos();
    this.eventLoop = eventLoop;
    this.nodeId = target.id();
    this.target = target;
    this.address = target.getAddress(localRegion);
    this.sameRegion = target.region().equals(localRegion);
    this.tls = tls;
    this.bit = bit;
    this.clusterId = clusterId;
    this.writeFence = writeFence;
    this.listener = listener;
  }

  boolean isRegionVoter() {
    return sameRegion && !target.isReadReplica();
  }

  /** Ends the connection to a node that has left the topology. */
  void closeLink() {
    closed = true;
    if (channel != null) {
      var _ = channel.close();
    }
  }

  boolean isBacklogged() {
    return channel == null || !channel.isWritable() || writer.getSize() > MAX_UNSENT_BYTES;
  }

  /** Connects, probes or disconnects if that is due. */
  void maintainConnection(long nowNanos) {
    if (channel != null && monitor.isReconnectDue(nowNanos)) {
      var _ = channel.close();
    } else if (monitor.isProbeDue(nowNanos, awaitedReplyCount > 0)) {
      monitor.observeProbeStart(nowNanos);
      if (channel == null) {
        resolveAddress();
      } else {
        sendProbe();
      }
    }
  }

  void sendRequest(ForwardedRequest request, long nowNanos) {
    request.sentNanos = nowNanos;
    long remainingNanos = request.deadlineNanos - nowNanos;
    // The target's own error says more than a local timeout, so leave it time to arrive.
    long timeoutNanos = remainingNanos - monitor.getKnownRoundTripNanos();
    int addedCount = ADDED_ARGUMENT_COUNT + (request.write ? FENCE_ARGUMENT_COUNT : 0);
    boolean needsQuorum = request.monotonic && !isRegionVoter();
    addedCount += (request.monotonic ? 1 : 0) + (needsQuorum ? 1 : 0);
    addedCount += request.abandonmentCheck == null ? 0 : 2;
    beginCommand(request.argumentCount + addedCount, request.id);
    writer.writeRaw(request.encodedArguments);
    if (request.abandonmentCheck != null) {
      writer.writeBulk("WRITEID");
      writer.writeBulkNumber(request.id);
    }
    if (request.monotonic) {
      writer.writeBulk("MONOTONIC");
    }
    if (needsQuorum) {
      writer.writeBulk("QUORUM");
    }
    writer.writeBulk("LOCAL");
    writer.writeBulk("DEADLINE");
    writer.writeBulkNumber(Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    writer.writeBulk("CLOCK");
    writer.writeBulkNumber(nowNanos + epochOffsetNanos);
    if (request.write) {
      // A second attempt could follow a later write.
      request.expiryNanos =
          request.ordered
              ? request.deadlineNanos
              : WriteFence.computeExpiryNanos(
                  nowNanos, remainingNanos, monitor.getKnownRoundTripNanos());
      request.beforeClock = writeFence.computeBeforeClock(nowNanos, request.expiryNanos);
      writer.writeBulk("AFTER");
      writer.writeBulkNumber(writeFence.getAfterClock());
      writer.writeBulk("BEFORE");
      writer.writeBulkNumber(request.beforeClock);
    }
  }

  void sendCancellation(ForwardedRequest write) {
    beginCommand(4, IGNORED_REPLY_ID);
    writer.writeBulk("CANCELWRITE");
    writer.writeBulkNumber(write.id);
  }

  private void sendProbe() {
    beginCommand(4, PROBE_ID);
    writer.writeBulk("HEALTH");
    writer.writeBulk(clusterId);
  }

  private void beginCommand(int argumentCount, long id) {
    if (writer.getSize() == 0) {
      eventLoop.execute(this::flushCommands);
    }
    writer.writeArrayHeader(argumentCount);
    writer.writeBulk("TAG");
    writer.writeBulkNumber(id);
  }

  private void flushCommands() {
    int size = writer.getSize();
    if (channel != null && size > 0) {
      var _ =
          channel.writeAndFlush(
              channel.alloc().directBuffer(size).writeBytes(writer.getBuffer(), 0, size));
    }
    writer.clearBytes();
  }

  private void resolveAddress() {

    connector.resolveAddress(
        address.host(),
        address.port(),
        resolved -> {
          if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> openChannel(resolved));
          }
        });
  }

  private void openChannel(InetSocketAddress resolved) {
    if (closed) {
      return;
    }
    Channel opened;
    try {
      opened = connector.createChannel();
    } catch (RuntimeException exception) {
      handleClose();
      return;
    }
    channel = opened;
    opened.config().setOption(ChannelOption.TCP_NODELAY, true);
    opened
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
    if (tls != null) {
      opened.pipeline().addLast(tls.createForwardingClient(nodeId));
    }
    opened.pipeline().addLast(new ReplyDecoder(), new ReplyHandler());
    var _ = eventLoop.register(opened);
    // In a task of its own, so that the router is never reentered.
    var _ = opened.closeFuture().addListener(_ -> eventLoop.execute(this::handleClose));
    var _ = opened.connect(resolved).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void handleClose() {
    channel = null;
    writer.clearBytes();
    monitor.observeDisconnect(clock.getMonotonicNanos());
    listener.observeDisconnect(this);
  }

  private final class ReplyHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (tls == null) {
        observeConnect();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        observeConnect();
      }
    }

    private void observeConnect() {
      monitor.observeConnect(clock.getMonotonicNanos());
      sendProbe();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      long nowNanos = clock.getMonotonicNanos();
      monitor.observeInput(nowNanos);
      long id = Long.parseLong(((Reply) message).getElement(0).getText());
      Reply reply = ((Reply) message).getElement(1);
      if (id != PROBE_ID) {
        listener.receiveReply(Link.this, id, reply);
      } else {
        monitor.observeProbeReply(nowNanos, readProbeReply(reply, nowNanos));
        listener.observeProbeReply(hasShardClock(reply));
      }
    }

    private boolean hasShardClock(Reply probeReply) {
      return probeReply.getErrorCode() == null && !target.isReadReplica();
    }

    private LinkMonitor.Health readProbeReply(Reply reply, long nowNanos) {
      if (reply.getErrorCode() != null) {
        return LinkMonitor.Health.DOWN;
      }
      HealthReply report = HealthReply.parseText(reply.getText());
      if (hasShardClock(reply)) {
        writeFence.recordHealthReply(
            monitor.getProbeStartNanos(),
            nowNanos,
            report.shardClock().orElseThrow(),
            report.degraded());
      }
      return report.degraded() ? LinkMonitor.Health.DEGRADED : LinkMonitor.Health.HEALTHY;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
