package dev.currant.server.forward;

import dev.currant.protocol.HealthReply;
import dev.currant.protocol.HealthState;
import dev.currant.protocol.routing.FailureDetector;
import dev.currant.protocol.routing.Target;
import dev.currant.protocol.routing.Times;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.io.Connector;
import dev.currant.server.resp.Reply;
import dev.currant.server.resp.ReplyDecoder;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.Login;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one other node's client port, opened on demand. A connection attempt counts as
 * a probe. Owned by its event loop.
 */
final class Link implements Target {
  /**
   * What the links of one shard share. Without {@code tls}, they are plaintext.
   *
   * @param queueEndNanos until when the requests of any link count as queued, or 0
   */
  record Context(
      LongSupplier clock,
      Connector connector,
      EventLoop eventLoop,
      String clusterId,
      String localRegion,
      @Nullable PeerTls tls,
      AtomicLong queueEndNanos) {
    /**
     * Returns monotonic time, anchored once to Unix-epoch nanoseconds as the CLOCK option requires.
     */
    long getNanos() {
      return clock.getAsLong();
    }
  }

  enum Health {
    READY,

    /** The target serves, but hears no quorum, is resuming or is about to stop. */
    DEGRADED,

    /** The target was not serving, or is unknown, and a probe is not yet overdue. */
    PROBING,

    /** A probe is overdue and nothing else has arrived. */
    SUSPECTED,

    /** The target refused the connection or is not serving. */
    DOWN
  }

  /** Receives a link's events. */
  interface Listener {
    void receiveReply(Link link, long requestId, Reply reply);

    /** No request that was sent on {@code link} will get a reply. */
    void observeDisconnect(Link link);

    /**
     * {@code reply} is null if the target does not serve. {@code wasServing} describes the previous
     * reply on the same connection.
     */
    void observeProbeReply(
        Link link, @Nullable HealthReply reply, boolean wasServing, long sentNanos, long nowNanos);
  }

  private static final long PROBE_ID = 0;
  private static final long IGNORED_REPLY_ID = Long.MAX_VALUE;
  private static final int MAX_UNSENT_BYTES = 16 << 20;
  private static final int ADDED_ARGUMENT_COUNT = 7;

  /** Longer than the Java client's, which reads its socket once more before it suspects a node. */
  private static final long PROBE_TIMEOUT_NANOS = 5_000_000;

  private static final long BUSY_PROBE_INTERVAL_NANOS = 2_000_000;
  private static final long IDLE_PROBE_INTERVAL_NANOS = 100_000_000;
  private static final long RECONNECT_SILENCE_NANOS = 3_000_000_000L;

  final Topology.Node target;
  final String nodeId;
  final boolean sameRegion;

  /** This link's bit in a request's link sets. */
  final int bit;

  Health health = Health.DOWN;
  @Nullable NodeHealth nodeHealth;
  int awaitedReplyCount;

  private final Context linkContext;
  private final FailureDetector detector = new FailureDetector(PROBE_TIMEOUT_NANOS);
  private final QueueDetector queueDetector = new QueueDetector();
  private final EventLoop eventLoop;
  private final Address address;
  private final @Nullable PeerTls tls;

  private final Listener listener;
  private final RespWriter writer = new RespWriter();

  /** The unanswered drains, whose ids descend from {@link #IGNORED_REPLY_ID}. */
  private final Map<Long, CompletableFuture<Boolean>> drainsById = new LinkedHashMap<>();

  private long lastDrainId = IGNORED_REPLY_ID;
  private @Nullable Channel channel;
  private boolean closed;

  /** Whether the current connection is being closed for its silence, and whether the last was. */
  private boolean isTimingOut;

  private boolean hasTimedOut;
  private boolean hasColdCache;

  /** The signature by which the target knows this node on the current connection. */
  private String sentSignatureHex = "";

  private boolean isHandshakeComplete;
  private long probeSentNanos;

  /** Whether the current connection has had a probe reply, even one that reported no service. */
  private boolean established;

  /** When a probe was last answered or a connection last ended, or 0 before that. */
  private long reportNanos;

  Link(Context linkContext, Topology.Node target, int bit, Listener listener) {
    this.linkContext = linkContext;
    this.eventLoop = linkContext.eventLoop();
    this.nodeId = target.id();
    this.target = target;
    this.address = target.getAddress(linkContext.localRegion());
    this.sameRegion = target.region().equals(linkContext.localRegion());
    this.tls = linkContext.tls();
    this.bit = bit;
    this.listener = listener;
    detector.setIdleProbeIntervalNanos(IDLE_PROBE_INTERVAL_NANOS);
  }

  @Override
  public int getAttemptBit() {
    return bit;
  }

  @Override
  public boolean isLocal() {
    return sameRegion;
  }

  @Override
  public boolean isVoter() {
    return !target.isReadReplica();
  }

  @Override
  public boolean isHealthy() {
    return health == Health.READY || health == Health.DEGRADED;
  }

  @Override
  public boolean isReady() {
    return health == Health.READY;
  }

  @Override
  public boolean hasSlowWrites() {
    return detector.hasSlowWrites();
  }

  @Override
  public long getRoundTripNanos() {
    return detector.hasProbeReply() ? detector.getShortestRoundTripNanos() : 0;
  }

  @Override
  public long getSuspectedNanos() {
    return detector.getSuspectedNanos();
  }

  boolean hasUnansweredProbe() {
    return detector.getProbeSilenceStartNanos() != Times.NEVER;
  }

  /** Updates {@link #health} and {@link #nodeHealth}, and returns whether either has changed. */
  boolean updateHealth(long nowNanos) {
    if (nowNanos >= detector.getSuspicionDueNanos()) {
      detector.recordSuspicion(nowNanos);
    }
    Health previousHealth = health;
    NodeHealth previousNodeHealth = nodeHealth;
    if (detector.isHealthy()) {
      health = detector.isDegraded() ? Health.DEGRADED : Health.READY;
    } else if (detector.isServing() || nowNanos >= detector.getProbeOverdueNanos()) {
      health = Health.SUSPECTED;
    } else {
      health = hasUnansweredProbe() ? Health.PROBING : Health.DOWN;
    }
    nodeHealth = findNodeHealth(nowNanos);
    return health != previousHealth || nodeHealth != previousNodeHealth;
  }

  /** Unlike {@link #health}, ignores a brief silence. Returns null without a recent result. */
  @Nullable NodeHealth findNodeHealth(long nowNanos) {
    if (nowNanos - detector.getProbeSilenceStartNanos() > Forwarder.TAKEOVER_SILENCE_NANOS) {
      return NodeHealth.DOWN;
    }
    if (reportNanos == 0 || probeSentNanos - reportNanos >= 2 * IDLE_PROBE_INTERVAL_NANOS) {
      return null;
    }
    if (!detector.isServing()) {
      return NodeHealth.DOWN;
    }
    if (!detector.isDegraded()) {
      return NodeHealth.HEALTHY;
    }
    return hasColdCache ? NodeHealth.COLD_CACHE : NodeHealth.DEGRADED;
  }

  /** Returns whether the target neither replies nor refuses connections, also across reconnects. */
  boolean isSilent(long nowNanos) {
    return hasTimedOut
        || nowNanos - detector.getProbeSilenceStartNanos() > Forwarder.TAKEOVER_SILENCE_NANOS;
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
    if (awaitedReplyCount > 0) {
      detector.requestProbe(probeSentNanos + BUSY_PROBE_INTERVAL_NANOS);
    }
    if (channel != null
        && nowNanos - detector.getProbeSilenceStartNanos() > RECONNECT_SILENCE_NANOS) {
      isTimingOut = true;
      var _ = channel.close();
    } else if (nowNanos >= detector.getProbeDueNanos()) {
      recordProbeSent(nowNanos);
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
    long timeoutNanos = remainingNanos - getRoundTripNanos();
    int addedCount = ADDED_ARGUMENT_COUNT + (request.write ? request.countWriteOptions() : 0);
    boolean needsQuorum = request.monotonic && !isRegionVoter();
    addedCount += (request.monotonic ? 1 : 0) + (needsQuorum ? 1 : 0);
    addedCount += request.abandonmentCheck == null ? 0 : 2;
    addedCount += request.countFallbackArguments();
    beginCommand(request.argumentCount + addedCount, request.id);
    writer.writeRaw(request.encodedArguments);
    request.encodeFallback(writer, nowNanos);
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
    writer.writeBulkNumber(nowNanos);
    if (request.write) {

      request.encodeWriteOptions(writer);
    }
  }

  /** Sends a probe before the next request, unless one is unanswered. */
  void probeNow(long nowNanos) {
    detector.requestProbe(nowNanos);
    maintainConnection(nowNanos);
  }

  void sendCancellation(ForwardedRequest write) {
    beginCommand(4, IGNORED_REPLY_ID);
    writer.writeBulk("CANCELWRITE");
    writer.writeBulkNumber(write.id);
  }

  /** Completes at the target's reply, or at the end of the connection. See {@link WriteDrain}. */
  CompletableFuture<Boolean> requestDrain(int slot) {
    boolean hasSlot = slot != RelayedWrites.ALL_SLOTS;
    beginCommand(hasSlot ? 5 : 4, --lastDrainId);
    writer.writeBulk("CLUSTER");
    writer.writeBulk("DRAINWRITES");
    if (hasSlot) {
      writer.writeBulkNumber(slot);
    }
    return drainsById.computeIfAbsent(lastDrainId, _ -> new CompletableFuture<>());
  }

  boolean isEstablished() {
    return established;
  }

  boolean isClosed() {
    return closed;
  }

  private void recordProbeSent(long nowNanos) {
    probeSentNanos = nowNanos;
    detector.recordProbeSent(nowNanos);
  }

  private void sendProbe() {
    beginCommand(4, PROBE_ID);
    writer.writeBulk("HEALTH");
    writer.writeBulk(linkContext.clusterId());
  }

  /** Keeps the connection open once the target retires the previous cluster secret. */
  private void renewAuthentication() {
    if (tls != null && isHandshakeComplete && !sentSignatureHex.equals(tls.getSignatureHex())) {
      sentSignatureHex = tls.getSignatureHex();
      beginCommand(5, IGNORED_REPLY_ID);
      List.of("AUTH", Login.NodeLogin.USER_NAME, sentSignatureHex).forEach(writer::writeBulk);
    }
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

    linkContext
        .connector()
        .resolveAddress(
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
      opened = linkContext.connector().createChannel();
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
      sentSignatureHex = tls.getSignatureHex();
      opened.pipeline().addLast(tls.createForwardingClient(nodeId));
      Runnable removal =
          tls.addSignatureListener(() -> eventLoop.execute(this::renewAuthentication));
      var _ = opened.closeFuture().addListener(_ -> removal.run());
    }
    opened.pipeline().addLast(new ReplyDecoder(), new ReplyHandler());
    var _ = eventLoop.register(opened);
    // In a task of its own, so that the router is never reentered.
    var _ = opened.closeFuture().addListener(_ -> eventLoop.execute(this::handleClose));
    var _ = opened.connect(resolved).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void handleClose() {
    channel = null;
    isHandshakeComplete = false;
    hasTimedOut = isTimingOut;
    isTimingOut = false;
    writer.clearBytes();
    long nowNanos = linkContext.getNanos();
    boolean wasIdle = established && findNodeHealth(nowNanos) == null;
    established = false;
    detector.recordDisconnect(nowNanos);
    if (wasIdle) {
      // The target may have rebooted long ago, so only a new connection shows its state.
      probeNow(nowNanos);
    } else {
      reportNanos = nowNanos;
    }
    drainsById.values().forEach(drain -> drain.complete(false));
    drainsById.clear();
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
        isHandshakeComplete = true;
        renewAuthentication();
        observeConnect();
      }
    }

    private void observeConnect() {
      recordProbeSent(linkContext.getNanos());
      sendProbe();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      long nowNanos = linkContext.getNanos();
      detector.recordReceive(nowNanos, /* hasUnansweredReads= */ false);
      long id = Long.parseLong(((Reply) message).getElement(0).getText());
      Reply reply = ((Reply) message).getElement(1);
      CompletableFuture<Boolean> drain = id >= lastDrainId ? drainsById.remove(id) : null;
      if (drain != null) {
        drain.complete(true);
      } else if (id != PROBE_ID) {
        listener.receiveReply(Link.this, id, reply);
      } else {
        readProbeReply(reply, nowNanos);
      }
    }

    private void readProbeReply(Reply reply, long nowNanos) {
      HealthReply report =
          reply.getErrorCode() == null ? HealthReply.parseText(reply.getText()) : null;
      established = true;
      hasTimedOut = false;
      HealthState state = report == null ? HealthState.LOADING : report.state();
      reportNanos = nowNanos;
      hasColdCache = report != null && report.coldCache();
      boolean wasServing = detector.isServing();
      detector.recordProbeReply(nowNanos, state);
      long queuedNanos = queueDetector.recordProbe(nowNanos - probeSentNanos, getRoundTripNanos());
      if (queuedNanos > 0 && awaitedReplyCount > 0) {
        linkContext.queueEndNanos().accumulateAndGet(nowNanos + queuedNanos, Math::max);
      }
      listener.observeProbeReply(Link.this, report, wasServing, probeSentNanos, nowNanos);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
