package dev.currant.client.internal.routing;

import static dev.currant.client.internal.platform.ClientClock.NANOS_PER_MILLI;
import static dev.currant.client.internal.platform.ClientClock.NEVER;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.request.ReadRequest;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.WriteRequest;
import dev.currant.client.internal.session.ShardState;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.client.internal.topology.Topology;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.WriteFence;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas for one shard's requests, and decides on failover, hedging and retries.
 * Owned by the shard's I/O thread. See journal/client-failover.md.
 *
 * <p>An active read always has an attempt at the best healthy replica that has not refused it;
 * earlier attempts keep racing. An active write has at most one attempt.
 */
public final class ShardRouter
    implements Request.Owner, Node.Owner, EventLoop.Shard, SharedMisses.Listener {
  /** Added to the round trip that a quorum read takes, so that such a read is not hedged. */
  private static final long HEDGE_MARGIN_NANOS = 10 * NANOS_PER_MILLI;

  private static final double MAX_HEDGE_TOKEN_COUNT = 20;

  /** How long writes wait for a suspected local node. Unlike reads, they cannot race. */
  private static final long WRITE_GRACE_NANOS = 20 * NANOS_PER_MILLI;

  /**
   * Copies in one region see a version within a few heartbeats; a fresh token costs a link delay.
   */
  private static final long MAX_VERSION_POLLING_NANOS = 20 * NANOS_PER_MILLI;

  private static final long RETRY_DELAY_NANOS = 50 * NANOS_PER_MILLI;

  /**
   * A call is refused at once if the backlog already exceeds this fraction of its deadline. The
   * calls admitted until then wait several times as long, since they arrived faster than they
   * leave.
   */
  private static final int DEADLINE_TO_BACKLOG_RATIO = 16;

  private record Backlog(long delayNanos, CurrantException error) {}

  /** Completes once each node's first connection attempt has succeeded or failed. */
  final CompletableFuture<@Nullable Void> firstAttempts = new CompletableFuture<>();

  private final ShardState shard;
  private final ClientContext context;
  private final EventLoop loop;

  private final @Nullable CacheReader cacheReader;
  private final @Nullable SharedMisses sharedMisses;
  private final Node[] nodes;
  private final Node localNode;
  private final WriteOrder writeOrder;
  private final LocalCopies localCopies;
  private final NodeSelector selector;
  private Topology appliedTopology;
  private final ReadDuplicator duplicator;
  private final RequestList activeRequests = new RequestList();
  private int missingFirstAttemptCount;
  private double hedgeTokenCount;
  private long lastLocalAttemptNanos;

  /** The backlog at the node that new requests go to, or null. */
  private volatile @Nullable Backlog backlog;

  /** May run on any thread. */
  ShardRouter(int shardIndex, ClientContext context, EventLoop loop, Topology topology) {
    this.appliedTopology = topology;
    this.missingFirstAttemptCount =
        topology.regions.size() + topology.readReplicas.get(shardIndex).size();
    this.shard =
        new ShardState(shardIndex, topology, context.clock, context.settings.callbackExecutor());
    this.loop = loop;
    this.context = context;
    NearCache cache = context.nearCache;
    VersionTracker tracker =
        cache == null
            ? null
            : new VersionTracker(shard.replyToken, cache, context.clock.getNanos());
    shard.tracker = tracker;
    this.cacheReader =
        cache == null || tracker == null
            ? null
            : new CacheReader(this, loop, topology, cache, tracker);
    this.sharedMisses = cacheReader == null ? null : new SharedMisses(this, loop, cacheReader);
    this.nodes = new Node[topology.regions.size()];
    Arrays.setAll(nodes, index -> new Node(this, context, loop, index, 1 << index, null));
    this.localNode = nodes[topology.regions.indexOf(topology.localRegion)];
    this.localCopies = new LocalCopies(context, this::startNode, localNode);
    this.selector = new NodeSelector(nodes, localNode, localCopies);
    this.writeOrder = new WriteOrder(shard, this::routeRequest);
    this.duplicator = new ReadDuplicator(context, loop.timers, this::startNode);
  }

  @Override
  public ShardState getShard() {
    return shard;
  }

  @Override
  public void submitRequest(Request request) {
    loop.submitRequest(request, checkAdmission(request));
  }

  @Override
  public void countFirstAttempt() {
    if (--missingFirstAttemptCount == 0) {
      firstAttempts.complete(null);
    }
  }

  private Node startNode(
      int regionIndex, int attemptBit, Topology.@Nullable NodeAddress readReplicaAddress) {
    Node node = new Node(this, context, loop, regionIndex, attemptBit, readReplicaAddress);
    node.scheduleConnection();
    return node;
  }

  @Override
  public void startConnections() {
    Arrays.stream(nodes).forEach(Node::scheduleConnection);
    applyTopology(appliedTopology);
  }

  @Override
  public Topology getTopology() {
    Topology latest = context.refresher.getTopology();
    return shard.shardIndex < latest.shards.size() ? latest : appliedTopology;
  }

  private void applyTopology(Topology topology) {
    appliedTopology = topology;
    List<Topology.NodeAddress> readReplicas = topology.readReplicas.get(shard.shardIndex);
    if (shard.tracker == null && !readReplicas.isEmpty()) {
      shard.tracker =
          new VersionTracker(topology.createEmptyToken(), null, context.clock.getNanos());
    }
    localCopies.updateReadReplicas(readReplicas);
  }

  /** Returns null unless the near cache may answer a read with {@code options}. Thread-safe. */
  public @Nullable CacheReader getCacheReader(RequestOptions options) {
    return CacheReader.allowsHit(options) ? cacheReader : null;
  }

  /** Returns the error for a request that would wait too long, or null. Thread-safe. */
  private @Nullable CurrantException checkAdmission(Request request) {
    Backlog current = backlog;
    return current != null
            && current.delayNanos() > request.getTimeoutNanos() / DEADLINE_TO_BACKLOG_RATIO
        ? current.error()
        : null;
  }

  @Override
  public void updateBacklog(Node node, long delayNanos) {
    if ((delayNanos > 0 || backlog != null) && node.equals(selector.selectReadNode(0))) {
      backlog = delayNanos == 0 ? null : new Backlog(delayNanos, node.createBacklogError());
    }
  }

  @Override
  public void startRequest(Request request, long nowNanos) {
    Topology topology = getTopology();
    if (!topology.equals(appliedTopology)) {
      applyTopology(topology);
    }
    activeRequests.addRequest(request);
    if (request.isRead()) {
      hedgeTokenCount =
          Math.min(MAX_HEDGE_TOKEN_COUNT, hedgeTokenCount + context.settings.hedgeBudgetRatio());
    }
    if (request instanceof WriteRequest write) {
      writeOrder.addWrite(write);
    }
    VersionTracker currentTracker = shard.tracker;
    if (currentTracker != null) {
      request.captureMinimumVersions(currentTracker);
    }
    // Another region grants no lease in time, so its answer could not be shared.
    boolean shared =
        sharedMisses != null
            && localCopies.selectCopy(0) != null
            && request instanceof ReadRequest read
            && read.isCacheMiss
            && sharedMisses.tryShareRequest(read, nowNanos);
    if (!shared) {
      routeRequest(request, nowNanos);
    }
  }

  @Override
  public void setExpiry(Request write, long timeoutNanos, long nowNanos) {
    Node node = nodes[Integer.numberOfTrailingZeros(write.attemptMask)];
    // A write that expired in a handoff could not be repeated past a later one of its key.
    write.expiryNanos =
        node.isMoving()
            ? nowNanos + timeoutNanos
            : WriteFence.computeExpiryNanos(nowNanos, timeoutNanos, node.getRoundTripNanos());
    write.beforeClock = shard.writeFence.computeBeforeClock(nowNanos, write.expiryNanos);
  }

  @Override
  public void rerouteRequests() {
    backlog = null;
    long nowNanos = context.clock.getNanos();
    for (Request request = activeRequests.getOldestRequest();
        request != null;
        request = request.nextRequest) {
      routeRequest(request, nowNanos);
    }
  }

  @Override
  public void handleReply(
      Request request, Node node, @Nullable CurrantException error, long nowNanos) {
    localCopies.recordReply(
        request, node, error == null || error.equals(Request.OLDER_VERSION_ERROR), nowNanos);
    if (!endAttempt(request, node)) {
      return;
    }
    if (error == null) {
      settleRequest(request, null, nowNanos);
      return;
    }
    if (error.equals(Request.OLDER_VERSION_ERROR)) {
      repeatOutdatedRead(request, node, nowNanos);
      return;
    }
    if (error.getReason() == ErrorReason.FORWARDING_REQUIRED) {
      request.allowsForwarding = true;
      routeRequest(request, nowNanos);
      return;
    }
    error = request.interpretError(error);
    request.lastError = error;
    request.refusedMask |= node.attemptBit;
    boolean hasOtherCopy =
        request.minimumVersions != null && localCopies.hasUsableCopy(request.refusedMask);
    if (error.getCode() == ErrorCode.UNAVAILABLE
        || (error.getCode() == ErrorCode.BUSY && hasOtherCopy)) {
      routeRequest(request, nowNanos);
      if (request instanceof WriteRequest write) {
        writeOrder.resumeWrites(write);
      }
    } else if (request.attemptMask == 0
        && !(request.isRead() && error.getCode() == ErrorCode.BUSY && hedgeRead(request))) {
      settleRequest(request, error, nowNanos);
    }
  }

  /**
   * Asks the other local copies, then all of them every millisecond, and last with the whole token.
   */
  private void repeatOutdatedRead(Request request, Node node, long nowNanos) {
    request.behindMask |= node.attemptBit;
    Node other = localCopies.selectCopy(request.behindMask | request.refusedMask);
    if (!node.isInClientRegion()
        || nowNanos - request.getStartNanos() > MAX_VERSION_POLLING_NANOS) {
      request.sendsCurrentToken = true;
      routeRequest(request, nowNanos);
      return;
    }
    if (other != null) {
      ensureAttempt(request, other, nowNanos);
    }
    loop.timers.advanceTimer(request, nowNanos + NANOS_PER_MILLI / 2);
  }

  @Override
  public void handleLostAttempt(Request request, Node node, String reason) {
    if (!endAttempt(request, node)) {
      return;
    }
    long nowNanos = context.clock.getNanos();
    if (request.isRead()) {
      routeRequest(request, nowNanos);
    } else {
      String detail = "the connection to " + node.getNodeId() + " failed: " + reason;
      settleRequest(request, CurrantException.createForCode(ErrorCode.UNKNOWN, detail), nowNanos);
    }
  }

  @Override
  public void handleSkippedAttempt(Request request, long nowNanos) {
    if (!request.isRead() && !request.finished) {
      // WriteOrder takes a write with an attempt to be on the node's current connection.
      request.attemptMask = 0;
      loop.timers.advanceTimer(request, nowNanos);
    }
  }

  @Override
  public void handleRequestTimer(Request request, long nowNanos) {
    if (request.abandoned) {
      settleRequest(request, request.lastError, nowNanos);
      return;
    }
    if (nowNanos >= request.deadlineNanos
        || request.isCancelled()
        || (request instanceof WriteRequest write && writeOrder.isSuperseded(write))) {
      settleRequest(request, createTimeoutError(request), nowNanos);
      return;
    }
    if (nowNanos >= request.localHedgeNanos) {
      localCopies.hedgeRead(request, nowNanos);
    }
    if (!hasHealthyAttempt(request)) {
      request.refusedMask = 0;
    } else if (nowNanos >= request.hedgeNanos) {
      hedgeRead(request);
    }
    if (nowNanos >= request.hedgeNanos) {
      request.hedgeNanos = NEVER;
    }
    routeRequest(request, nowNanos);
  }

  @Override
  public void closeShard() {
    for (Node node : nodes) {
      node.closeConnection();
    }
    duplicator.closeConnections();
    localCopies.closeConnections();
    for (Request request = activeRequests.getOldestRequest();
        request != null;
        request = activeRequests.getOldestRequest()) {
      CurrantException error =
          request.abandoned ? request.lastError : EventLoop.createClosedError(request);
      request.abandoned |= request.sentMask != 0 && request.hasVersionBounds();
      finishRequest(request, error);
    }
  }

  /** Starts an attempt if the request needs one and a replica can take it, and sets its timer. */
  @Override
  public void routeRequest(Request request, long nowNanos) {
    if (request.abandoned) {
      return;
    }
    if (request.checksVersions()) {
      localCopies.startRead(request, nowNanos);
    }
    long retryNanos = NEVER;
    if (request.isRead() || request.attemptMask == 0) {
      Node node = selector.selectNode(request, request.refusedMask);
      if (!request.isRead() && nowNanos - WRITE_GRACE_NANOS < getLocalSuspectedNanos()) {
        retryNanos = localNode.getSuspectedNanos() + WRITE_GRACE_NANOS;
      } else if (node == null && request.refusedMask != 0) {
        long delayNanos =
            context.platform.getRandom().nextLong(RETRY_DELAY_NANOS / 2, RETRY_DELAY_NANOS);
        retryNanos = nowNanos + delayNanos;
      } else if (node != null) {
        long startNanos =
            request instanceof WriteRequest write
                ? writeOrder.reserveAttempt(write, node, nowNanos)
                : nowNanos;
        if (startNanos > nowNanos) {
          retryNanos = startNanos;
        } else {
          ensureAttempt(request, node, nowNanos);
          if (request instanceof WriteRequest write) {
            writeOrder.resumeWrites(write);
          }
        }
      }
    }
    loop.timers.advanceTimer(
        request,
        Math.min(
            request.deadlineNanos,
            Math.min(retryNanos, Math.min(request.hedgeNanos, request.localHedgeNanos))));
  }

  /** Ensures that {@code node} has an attempt, and that a read has a hedge time if it can. */
  private void ensureAttempt(Request request, Node node, long nowNanos) {
    boolean remote = !node.isInClientRegion();
    if ((request.attemptMask & node.attemptBit) == 0) {
      node.enqueueRequest(request);
      request.hedgeNanos = NEVER;
      if (remote) {
        context.failoverCount.increment();
      } else {
        lastLocalAttemptNanos = nowNanos;
      }
      if (remote && request.isRead()) {
        duplicator.duplicateRead(request, node, nowNanos - lastLocalAttemptNanos, nowNanos);
      }
    }
    if (request.isRead() && !request.hedgeDecided && request.hedgeNanos == NEVER) {
      Node alternative = selector.selectNode(node.attemptBit | (remote ? 0 : localNode.attemptBit));
      if (alternative != null) {
        long roundTripNanos =
            alternative.getRoundTripNanos() + (remote ? node.getRoundTripNanos() : 0);
        request.hedgeNanos = nowNanos + roundTripNanos + HEDGE_MARGIN_NANOS;
      }
    }
  }

  /** Starts an attempt at another replica if the budget allows, and returns whether it did. */
  private boolean hedgeRead(Request request) {
    Node node = selector.selectNode(request, request.attemptMask | request.refusedMask);
    request.hedgeDecided |= node != null;
    if (node == null || hedgeTokenCount < 1) {
      return false;
    }
    hedgeTokenCount--;
    context.hedgedReadCount.increment();
    node.enqueueRequest(request);
    return true;
  }

  /** Returns when the suspicion of the local node began, or 0 if it is not suspected. */
  private long getLocalSuspectedNanos() {
    long suspectedNanos = localNode.getSuspectedNanos();
    return suspectedNanos == NEVER ? 0 : suspectedNanos;
  }

  private boolean hasHealthyAttempt(Request request) {
    return selector.selectNode(request, ~request.attemptMask) != null;
  }

  /** Returns whether the request is still active. */
  private static boolean endAttempt(Request request, Node node) {
    request.attemptMask &= ~node.attemptBit;
    request.sentMask &= ~node.attemptBit;
    return !request.finished && !request.abandoned;
  }

  private CurrantException createTimeoutError(Request request) {
    ErrorCode code = ErrorCode.UNAVAILABLE;
    if (request.isRead() ? request.attemptMask != 0 : request.sentMask != 0) {
      code = request.isRead() ? ErrorCode.DEADLINE : ErrorCode.UNKNOWN;
    }
    StringJoiner detail = new StringJoiner("; ");
    detail.add(
        (code == ErrorCode.UNAVAILABLE ? "no replica accepted the request" : "no reply")
            + " within the deadline of "
            + request.options.getDeadlineMillis()
            + " ms");
    for (Node node : nodes) {
      detail.add(node.describeState());
    }
    if (request.lastError != null) {
      detail.add("last reply: " + request.lastError.getMessage());
    }
    return CurrantException.createForCode(code, detail.toString());
  }

  /** Finishes a request, but a write that may still appear only once no replica can stamp it. */
  private void settleRequest(Request request, @Nullable CurrantException error, long nowNanos) {
    if (request.hasVersionBounds()
        && (error instanceof CurrantException.UnknownOutcomeException
            || request.hasUnknownRows())) {
      if (nowNanos < request.expiryNanos) {
        request.abandoned = true;
        request.lastError = error;
        loop.timers.scheduleTimer(request, request.expiryNanos);
        return;
      }
      shard.writeFence.recordAbandonedWrite(request.beforeClock);
      SlotRoutes routes = Objects.requireNonNull(request.routes);
      long afterClock = shard.writeFence.getAfterClock();
      request.visitWrittenSlots(slot -> routes.recordAbandonedWrite(slot, afterClock));
    }
    finishRequest(request, error);
  }

  @Override
  public void finishRequest(Request request, @Nullable CurrantException error) {
    request.finished = true;
    activeRequests.removeRequest(request);
    loop.timers.cancelTimer(request);
    if (request.routes != null && request.routes.isReplaced()) {
      request.session.mergeShardTokens();
    }
    loop.completeRequest(request, error);
    if (sharedMisses != null && request instanceof ReadRequest read) {
      sharedMisses.releaseWaitingReads(read);
    } else if (request instanceof WriteRequest write) {
      writeOrder.removeWrite(write, error);
    }
  }
}
