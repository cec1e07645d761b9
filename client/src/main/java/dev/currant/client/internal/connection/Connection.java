package dev.currant.client.internal.connection;

import static dev.currant.client.internal.loop.MonotonicClock.NANOS_PER_MILLI;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.ClientSettings;
import dev.currant.client.internal.cache.LeaseChannel;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.connection.FailureDetector.NodeState;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.RequestEncoder;
import dev.currant.client.internal.resp.ReplyBuffer;
import dev.currant.client.internal.resp.RespReader;
import dev.currant.client.internal.resp.RespWriter;
import dev.currant.client.internal.routing.Node;
import dev.currant.client.internal.tls.TlsChannel;
import dev.currant.client.internal.topology.Topology;
import dev.currant.client.internal.topology.TopologyRefresher;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.HealthReply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.ByteChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** One TCP connection to a node, with its unanswered requests. Owned by one I/O thread. */
public final class Connection {
  private static final long PROBE_TAG = 0;

  public final InetSocketAddress address;
  public final long openedNanos;
  public final FailureDetector detector = new FailureDetector();
  public final InFlightTable inFlight;
  public final RequestSender sender;
  public final SendCoalescer coalescer;

  private final Node node;
  private final @Nullable LeaseChannel leases;
  private final TopologyRefresher refresher;
  private final MonotonicClock clock;
  private final SocketChannel channel;
  private final @Nullable TlsChannel tlsChannel;
  private final SelectionKey key;
  private final ReplyBuffer replies = new ReplyBuffer();
  private boolean awaitingAuthReply;
  private boolean writeBlocked;
  private boolean established;
  private boolean moving;
  private long probeQueuedNanos;

  /** Since when every poll has left replies in the socket during a backlog, or {@code NEVER}. */
  private long localLagStartNanos = MonotonicClock.NEVER;

  private long localBacklogEndNanos;
  private String probeError = "";

  /** Starts to connect without blocking. */
  public Connection(Node node, InetSocketAddress address, EventLoop loop) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    ClientSettings settings = loop.context.settings;
    settings.checkPasswordProtection(address);
    this.node = node;
    NearCache cache = loop.context.nearCache;
    this.leases = cache != null && node.isInClientRegion() ? new LeaseChannel(cache) : null;
    this.refresher = loop.context.refresher;
    this.coalescer = new SendCoalescer(refresher.getTopology().shards.size());
    this.address = address;
    this.clock = loop.context.clock;
    this.openedNanos = clock.getNanos();
    this.inFlight = new InFlightTable(settings.maxInFlightRequests());
    this.channel = SocketChannel.open();
    try {
      this.tlsChannel =
          settings.tlsConnector() == null
              ? null
              : new TlsChannel(channel, settings.tlsConnector().createEngine(address));
      this.sender = new RequestSender(getStream(), inFlight, loop.encoder, node.attemptBit, leases);
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      int operations = channel.connect(address) ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT;
      this.key = channel.register(loop.selector, operations, node);
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
    if (settings.password() != null) {
      sender.enqueueControlCommand(RespWriter.encodeCommand("AUTH", settings.password()));
      awaitingAuthReply = true;
    }
  }

  public static byte[] encodeProbe(Topology topology) {
    return RespWriter.encodeCommand(
        "TAG",
        Long.toString(PROBE_TAG),
        "HEALTH",
        topology.clusterId,
        Long.toString(topology.version));
  }

  /** Returns whether the TCP and TLS handshakes are over, so that commands can be sent. */
  public boolean isEstablished() {
    return established;
  }

  /** Returns whether the last probe reply reported a slot move of the shard. */
  public boolean isMoving() {
    return moving;
  }

  /** Returns the last error that a probe got, which says why the node does not serve. */
  public String getProbeError() {
    return probeError;
  }

  public void handleReadiness() throws IOException {
    int readyOperations = key.readyOps();
    if (!isEstablished()) {
      if (channel.finishConnect()) {
        established = tlsChannel == null || tlsChannel.finishHandshake();
        updateInterest();
        if (established) {
          sendProbe();
        }
      }
      return;
    }
    if ((readyOperations & SelectionKey.OP_READ) != 0) {
      readReplies();
    }
    if ((readyOperations & SelectionKey.OP_WRITE) != 0) {
      writeBlocked = false;
      node.requestFlush();
    }
  }

  public void sendProbe() throws IOException {
    sender.window.recordProbeQueued();
    probeQueuedNanos = clock.getNanos();
    sender.enqueueControlCommand(refresher.getProbeCommand());
    flushCommands();
    // The clock is read after the system call, so a pause of this process is not charged to it.
    detector.recordProbeSent(clock.getNanos());
  }

  /**
   * Flushes, unless the I/O thread or the node is busy and the requests should wait to share a
   * packet.
   */
  public void flushRequests(boolean isThreadBusy) throws IOException {
    // A caller that waits for each reply has nothing in flight, and a hold would only slow it.
    boolean isCongested =
        inFlight.hasReads()
            && detector.delay.getStandingNanos() >= SendCoalescer.MIN_CONGESTED_DELAY_NANOS;
    if (!(isThreadBusy || isCongested) || !sender.hasQueuedRequests()) {
      flushCommands();
      return;
    }
    long nowNanos = clock.getNanos();
    if (coalescer.holdRequests(nowNanos)) {
      return;
    }
    if (detector.needsDelaySample(nowNanos)) {
      sendProbe();
    } else {
      flushCommands();
    }
  }

  void flushCommands() throws IOException {
    coalescer.endHold();
    refuseOverdueRequests();
    boolean hasRequests = sender.hasQueuedRequests();
    if (!writeBlocked) {
      writeBlocked =
          (tlsChannel != null && !tlsChannel.flushOutput()) || !sender.flushCommands(clock);
      updateInterest();
    }
    long nowNanos = clock.getNanos();
    if (hasRequests) {
      detector.recordRequestSent(nowNanos);
      coalescer.recordSend(
          detector.getShortestRoundTripNanos(), detector.delay.getStandingNanos(), nowNanos);
    }
    sender.updateBacklog(nowNanos);
    node.reportBacklog(
        sender.isOverloadSustained(nowNanos) ? sender.getBacklogDelayNanos(nowNanos) : 0);
    if (sender.window.needsProbe()) {
      detector.requestProbe(nowNanos);
    }
  }

  private ByteChannel getStream() {
    return tlsChannel == null ? channel : tlsChannel;
  }

  private void updateInterest() {
    boolean hasOutput = writeBlocked || (tlsChannel != null && tlsChannel.hasBufferedOutput());
    key.interestOps(SelectionKey.OP_READ | (hasOutput ? SelectionKey.OP_WRITE : 0));
  }

  private void refuseOverdueRequests() {
    long nowNanos = clock.getNanos();
    boolean isBacklogLocal = nowNanos < localBacklogEndNanos;
    Request request = sender.pollOverdueRequest(isBacklogLocal, nowNanos);
    if (request == null) {
      return;
    }
    CurrantException error = node.createBacklogError();
    for (; request != null; request = sender.pollOverdueRequest(isBacklogLocal, nowNanos)) {
      request.router.handleReply(request, node, error, nowNanos);
    }
  }

  /** Reads the socket and handles the complete replies. Returns whether any byte had arrived. */
  public boolean readReplies() throws IOException {
    boolean hasInput = readSocket();
    // A second read shows whether this thread is the bottleneck, and not the node.
    if (hasInput && sender.hasBacklog() && readSocket()) {
      long nowNanos = clock.getNanos();
      localLagStartNanos = Math.min(localLagStartNanos, nowNanos);
      // The backlog gets as long to drain as this thread took to build it up.
      localBacklogEndNanos = Math.max(localBacklogEndNanos, 2 * nowNanos - localLagStartNanos);
    } else {
      localLagStartNanos = MonotonicClock.NEVER;
    }
    return hasInput;
  }

  private boolean readSocket() throws IOException {
    boolean hasInput = readChunk();
    while (tlsChannel != null && tlsChannel.hasBufferedInput()) {
      readChunk();
    }
    return hasInput;
  }

  private boolean readChunk() throws IOException {
    if (replies.readFrom(getStream()) == 0) {
      return false;
    }
    long nowNanos = clock.getNanos();
    for (RespReader reader = replies.pollReply(); reader != null; reader = replies.pollReply()) {
      if (awaitingAuthReply) {
        // After a wrong password, the probe fails with NOAUTH.
        awaitingAuthReply = false;
      } else {
        handleReply(reader, nowNanos);
      }
    }
    detector.recordReceive(nowNanos, inFlight.hasReads());
    if (inFlight.hasWrites()) {
      detector.recordUnansweredWrites(nowNanos);
    }
    if (sender.hasQueuedRequests()) {
      if (sender.window.isFull()) {
        detector.recordOverload(nowNanos);
      }
      node.requestFlush();
    }
    return true;
  }

  public void closeChannel() {
    try {
      channel.close();
    } catch (IOException exception) {
      System.getLogger(Connection.class.getName())
          .log(System.Logger.Level.DEBUG, "closing the connection failed", exception);
    }
  }

  private NodeState readProbeReply(
      RespReader reader, @Nullable CurrantException error, long nowNanos) throws IOException {
    if (error != null) {
      probeError = String.valueOf(error.getMessage());
      // An exception has the code UNAVAILABLE for a LOADING reply too.
      return error.getCode() == ErrorCode.UNAVAILABLE ? NodeState.LOADING : NodeState.READY;
    }
    HealthReply reply;
    try {
      reply = HealthReply.parseText(reader.readText());
    } catch (NumberFormatException exception) {
      throw new ProtocolException("the clock in the HEALTH reply is not a decimal number");
    }
    if (reply.shardClock().isPresent() && node.readReplicaAddress == null) {
      node.getWriteFence()
          .recordHealthReply(
              probeQueuedNanos, nowNanos, reply.shardClock().getAsLong(), reply.degraded());
    }
    moving = reply.moving();
    reply.topologyVersion().ifPresent(node::reportTopologyVersion);
    return reply.degraded() ? NodeState.DEGRADED : NodeState.READY;
  }

  private void handleReply(RespReader reader, long nowNanos) throws IOException {
    CurrantException connectionError = reader.pollError();
    if (connectionError != null) {
      throw new IOException(connectionError.getMessage());
    }
    reader.expectArray(2);
    long tag = reader.readDecimalString();
    CurrantException error = reader.pollError();
    if (tag == PROBE_TAG) {
      if (error != null && error.getCode() == ErrorCode.NOAUTH) {
        throw new IOException(error.getMessage());
      }
      detector.recordProbeReply(nowNanos, readProbeReply(reader, error, nowNanos));
      sender.window.recordProbeReply(detector.getShortestRoundTripNanos());
      return;
    }
    if (tag == HealthReply.VERSION_NOTICE_TAG && error == null) {
      node.reportTopologyVersion(reader.readInteger());
      detector.requestProbe(nowNanos);
      return;
    }
    if (tag == RequestEncoder.LEASE_TAG && leases != null) {
      leases.receiveGrant(error == null ? reader.readLeaseGrant() : null);
      return;
    }
    Request request = inFlight.removeRequest(tag);
    sender.window.confirmBytes(inFlight.getSendOffset(tag));
    request.replyingNode = node;
    // The token of a cancelled write orders the session's later writes at other nodes.
    if (error == null && !request.finished && !(request.isRead() && request.isCancelled())) {
      try {
        error = request.decodeReply(reader);
      } catch (ProtocolException exception) {
        // Back in the table, it is handled like the other requests of the failed connection.
        inFlight.addRequest(request);
        throw exception;
      }
    }
    if (error != null
        && nowNanos
            < request.deadlineNanos - request.options.getDeadlineMillis() * NANOS_PER_MILLI / 2
        && String.valueOf(error.getMessage()).endsWith(ErrorDetails.EXPIRED_IN_SOCKET)) {
      // The node takes a stop of this client's clock for queueing.
      error = CurrantException.createForCode(ErrorCode.UNAVAILABLE, ErrorDetails.EXPIRED_IN_SOCKET);
    }
    if (error != null
        && (error.getCode() == ErrorCode.UNAVAILABLE || error.getCode() == ErrorCode.BUSY)) {
      // The probe tells whether the node has stopped serving, and shows it how long requests queue.
      detector.requestProbe(nowNanos);
    }
    request.router.handleReply(request, node, error, nowNanos);
  }
}
