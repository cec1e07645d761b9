package dev.currant.server.forward;

import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.HealthReply;
import dev.currant.protocol.WriteFence;
import dev.currant.protocol.routing.ReadPolicy;
import dev.currant.protocol.routing.ShardRouter;
import dev.currant.protocol.routing.TimerWheel;
import dev.currant.server.config.Topology;
import dev.currant.server.resp.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the other nodes that store one shard, as a {@link ShardRouter} decides. Unlike
 * the Java client, it asks no node twice, and fails a request as soon as none is left. Monotonic
 * reads and ordered writes stay with the region's voter while that is healthy. Owned by its event
 * loop.
 */
final class ShardForwarder implements Link.Listener, ShardRouter.Sender<ForwardedRequest, Link> {
  private static final long TICK_MILLIS = 1;
  private static final int ALL_LINKS = -1;

  /** A target bounds a request's wait in its socket by the last two probes. */
  private static final int MAX_IMPOSSIBLE_DELAY_COUNT = 2;

  /** The interval between searches for cancelled writes grows with the requests to search. */
  private static final long SEARCH_INTERVAL_NANOS_PER_REQUEST = 1000;

  /** A shard can lose the lead of its clock in a longer outage. */
  private static final long MAX_CLOCK_REPORT_AGE_NANOS = 1_000_000_000;

  private record ClockReport(long shardClock, long arrivalNanos) {}

  final WriteFence writeFence = new WriteFence();
  final AtomicBoolean unreachable = new AtomicBoolean();
  final CopySurvey copySurvey;

  private final Link.Context context;
  private final int shardIndex;
  private final TimerWheel timers;
  private final ShardRouter<ForwardedRequest, Link> router;
  private final ObjLongConsumer<ForwardedRequest> timerHandler = this::handleRequestTimer;

  /** In the order of their member ids. */
  private final List<Link> links = new ArrayList<>();

  /** Bounded by the memory budget of the client requests that they belong to. */
  private final Map<Long, ForwardedRequest> requestsById = new LinkedHashMap<>();

  /** Finished reads whose later replies measure a copy, until their deadlines. Oldest first. */
  private final SequencedMap<Long, ForwardedRequest> timedReadsById = new LinkedHashMap<>();

  private boolean hasReadReplicas;
  private long lastRequestId;
  private boolean tickScheduled;
  private long lastSearchNanos;
  private volatile ClockReport clockReport = new ClockReport(0, 0);

  ShardForwarder(
      Link.Context context, int shardIndex, Map<Integer, Topology.Node> targetsByMemberId) {
    this.context = context;
    this.shardIndex = shardIndex;
    this.timers = new TimerWheel(context.getNanos());
    this.router = new ShardRouter<>(this, timers, writeFence, ReadPolicy.DEFAULT);
    this.copySurvey = new CopySurvey(context, this::refreshLinks);
    replaceLinks(targetsByMemberId);
  }

  private List<Link> refreshLinks() {
    if (!tickScheduled) {
      runTick();
    }
    return links;
  }

  /** Thread-safe. */
  void submitRequest(ForwardedRequest request) {
    context.eventLoop().execute(() -> startRequest(request));
  }

  /** Thread-safe. */
  void updateTargets(Map<Integer, Topology.Node> targetsByMemberId) {
    context.eventLoop().execute(() -> replaceLinks(targetsByMemberId));
  }

  /** Thread-safe. */
  CompletableFuture<Map<String, NodeHealth>> probeLinks(boolean mayLeaveRegion) {
    ShardProbe probe = new ShardProbe(context.clock(), context.eventLoop(), links, mayLeaveRegion);
    context.eventLoop().execute(probe::pollLinks);
    return probe.result;
  }

  /** Adds this region's copies to {@code survey}. Thread-safe. */
  CompletableFuture<?> surveyLinks(RegionSurvey survey) {
    return CompletableFuture.supplyAsync(
            () -> links.stream().filter(Link::isLocal).toList(), context.eventLoop())
        .thenComposeAsync(
            localLinks -> {
              ShardProbe probe =
                  new ShardProbe(
                      context.clock(),
                      context.eventLoop(),
                      localLinks,
                      /* mayLeaveRegion= */ false);
              var completion =
                  probe.result.thenAccept(
                      healthById -> {
                        survey.healthById().putAll(healthById);
                        localLinks.stream()
                            .filter(link -> link.isSilent(context.getNanos()))
                            .forEach(link -> survey.silentIds().add(link.nodeId));
                      });
              probe.pollLinks();
              return completion;
            },
            context.eventLoop());
  }

  /** Runs a {@link WriteDrain} at each of this region's copies. Thread-safe. */
  CompletableFuture<?> drainLinks(int slot) {
    return CompletableFuture.supplyAsync(
            () -> links.stream().filter(Link::isLocal).map(link -> startDrain(link, slot)).toList(),
            context.eventLoop())
        .thenCompose(
            results -> CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Boolean> startDrain(Link link, int slot) {
    WriteDrain drain = new WriteDrain(context, link, slot);
    drain.pollLink();
    return drain.result;
  }

  private void replaceLinks(Map<Integer, Topology.Node> targetsByMemberId) {
    List<Link> removedLinks =
        links.stream().filter(link -> !targetsByMemberId.containsValue(link.target)).toList();
    links.removeAll(removedLinks);
    router.selector.setTargets(links);
    // Before their successors take over their bits.
    for (Link link : removedLinks) {
      link.closeLink();
      releaseRequests(link);
    }
    targetsByMemberId.forEach(
        (memberId, target) -> {
          if (links.stream().noneMatch(link -> link.target.equals(target))) {
            links.add(new Link(context, target, 1 << memberId, this));
          }
        });
    links.sort(Comparator.comparingInt(link -> link.bit));
    router.selector.setTargets(links);
    hasReadReplicas = !links.stream().allMatch(Link::isVoter);
  }

  @Override
  public void receiveReply(Link link, long requestId, Reply reply) {
    ForwardedRequest request = requestsById.get(requestId);
    if (request == null) {
      request = timedReadsById.get(requestId);
    }
    if (request == null) {
      return;
    }
    Reply refusal = request.findRefusal(reply);
    long nowNanos = context.getNanos();
    boolean leavesRegion =
        router.recordReply(
            request, link, refusal == null && reply.getErrorCode() == null, nowNanos);
    if (request.finished && !request.hasTimedAttempt()) {
      timedReadsById.remove(requestId);
    }
    if (!endAttempt(request, link)) {
      return;
    }
    if (reply.getErrorCode() != null && tryRepeatAfterProbe(request, link, reply)) {
      return;
    }
    if (request.isRead()
        && reply.getErrorCode() == ErrorCode.BUSY
        && (router.hasHealthyAttempt(request) || tryHedgeRefusedRead(request, link, nowNanos))) {
      request.refusedMask |= link.bit;
    } else if (refusal == null) {
      settleRequest(request, reply);
      if (leavesRegion) {
        router.rerouteRequests(nowNanos);
      }
    } else if (refusal.getReason() == ErrorReason.CURSOR_BEFORE_LOG
        && link.isVoter()
        && ++request.expiredCursorCount == links.stream().filter(Link::isVoter).count()) {
      settleRequest(request, Reply.createError(ErrorCode.ERR, ErrorDetails.CURSOR_EXPIRED));
    } else {
      handleRefusal(request, link, refusal);
    }
  }

  /** An idle link has sent no probes, which would have shown a stop of this node's clock. */
  private boolean tryRepeatAfterProbe(ForwardedRequest request, Link link, Reply error) {
    long nowNanos = context.getNanos();
    if (!error
            .getReason()
            .isImpossibleDelay(
                nowNanos - request.sentNanos, request.deadlineNanos - request.sentNanos)
        || ++request.impossibleDelayCount > MAX_IMPOSSIBLE_DELAY_COUNT) {
      return false;
    }
    link.probeNow(nowNanos);
    router.routeRequest(request, nowNanos);
    router.resumeWrites(request, nowNanos);
    return true;
  }

  private boolean tryHedgeRefusedRead(ForwardedRequest read, Link link, long nowNanos) {
    read.refusedMask |= link.bit;
    return read.expectsImmediateReply() && router.tryHedge(read, nowNanos);
  }

  private void handleRefusal(ForwardedRequest request, Link link, Reply refusal) {
    long nowNanos = context.getNanos();
    request.lastRefusal = "; %s replied: %s".formatted(link.nodeId, refusal.getText());
    request.refusedMask |= link.bit;
    if (refusal.getReason() == ErrorReason.EXPIRED_WRITE) {
      long shardClock = ErrorReason.parseShardClock(refusal.getText());
      writeFence.recordProbe(request.sentNanos, nowNanos, shardClock);
      // The estimate of the clock was outdated, unless the BEFORE that has passed is the client's
      // own.
      if (shardClock >= request.beforeClock) {
        request.refusedMask &= ~link.bit;
      }
    }
    router.routeRequest(request, nowNanos);
    router.resumeWrites(request, nowNanos);
  }

  @Override
  public void observeDisconnect(Link link) {
    if (links.contains(link)) {
      releaseRequests(link);
    }
  }

  private void releaseRequests(Link link) {
    long nowNanos = context.getNanos();
    updateHealth(nowNanos);
    for (ForwardedRequest request : router.listRequests()) {
      if (endAttempt(request, link)) {
        request.refusedMask |= link.health == Link.Health.PROBING ? 0 : link.bit;
        if (request.write) {
          failRequest(request, ErrorCode.UNKNOWN, "the connection to " + link.nodeId + " closed");
        }
      }
    }
    router.rerouteRequests(nowNanos);
  }

  @Override
  public void observeProbeReply(
      Link link, @Nullable HealthReply reply, boolean wasServing, long sentNanos, long nowNanos) {
    boolean healthChanged = updateHealth(nowNanos);
    if (reply != null) {
      router.recordHealthReply(link, reply, wasServing, sentNanos, nowNanos);
      if (link.isVoter() && reply.shardClock().isPresent()) {
        clockReport = new ClockReport(reply.shardClock().getAsLong(), nowNanos);
      }
    }
    if (healthChanged) {
      router.rerouteRequests(nowNanos);
    }
  }

  /** See {@link Forwarder#findReportedClock}. */
  long findReportedClock() {
    ClockReport report = clockReport;
    return context.getNanos() - report.arrivalNanos < MAX_CLOCK_REPORT_AGE_NANOS
        ? report.shardClock
        : 0;
  }

  private void startRequest(ForwardedRequest request) {
    if (!tickScheduled) {
      runTick();
    }
    request.id = ++lastRequestId;
    request.monotonic &= hasReadReplicas;
    request.timerHandler = timerHandler;
    requestsById.put(request.id, request);
    router.addRequest(request, request.ordered ? request.keyHash : request.laneKey);
    router.routeRequest(request, context.getNanos());
  }

  /** Runs every millisecond while there are requests. */
  private void runTick() {
    long nowNanos = context.getNanos();
    for (Link link : links) {
      link.maintainConnection(nowNanos);
    }
    if (updateHealth(nowNanos)) {
      router.rerouteRequests(nowNanos);
    }
    timers.expireTimers(nowNanos);
    sendCancellations(nowNanos);
    while (!timedReadsById.isEmpty()
        && timedReadsById.firstEntry().getValue().deadlineNanos <= nowNanos) {
      timedReadsById.pollFirstEntry();
    }
    tickScheduled = !tickScheduled || !requestsById.isEmpty();
    if (tickScheduled) {
      var _ = context.eventLoop().schedule(this::runTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendCancellations(long nowNanos) {
    if (nowNanos - lastSearchNanos < requestsById.size() * SEARCH_INTERVAL_NANOS_PER_REQUEST) {
      return;
    }
    lastSearchNanos = nowNanos;
    for (ForwardedRequest request : requestsById.values()) {
      if (!request.cancellationSent && request.isCancelled()) {
        request.cancellationSent = true;
        links.stream()
            .filter(link -> (request.attemptMask & link.bit) != 0)
            .forEach(link -> link.sendCancellation(request));
      }
    }
  }

  /** Returns true if the health of any link changed. */
  private boolean updateHealth(long nowNanos) {
    boolean changed = false;
    for (Link link : links) {
      changed |= link.updateHealth(nowNanos);
    }
    return changed;
  }

  @Override
  public int findExcludedMask(ForwardedRequest request) {
    Link voter = findRequiredVoter(request);
    // An ordered write expires at its deadline. Instead of waiting that long, a later one fails.
    if (request.ordered && (voter == null || router.hasAbandonedWriteInLane(request))) {
      return ALL_LINKS;
    }
    return voter == null ? 0 : ~voter.bit;
  }

  /** Returns the region's voter if no other node may get {@code request} now. */
  private @Nullable Link findRequiredVoter(ForwardedRequest request) {
    Link voter = request.monotonic || request.ordered ? router.selector.getLocalVoter() : null;
    return voter != null
            && (request.refusedMask & voter.bit) == 0
            && (voter.nodeHealth == null || voter.nodeHealth == NodeHealth.HEALTHY)
        ? voter
        : null;
  }

  /**
   * Links open on demand, so a request waits for a local node's first answer before it takes a
   * worse one. A write cannot be repeated, so it also waits for a probe of a connection that was
   * idle.
   */
  @Override
  public long findStartNanos(ForwardedRequest request, Link link, long nowNanos) {
    boolean awaitsProbe =
        !(link.isLocal() && link.isReady())
            && (findRequiredVoter(request) != null
                || links.stream()
                    .anyMatch(
                        other ->
                            other.isLocal()
                                && other.health == Link.Health.PROBING
                                && isEligible(request, other)));
    return awaitsProbe
            || (request.write && link.nodeHealth == null)
            || nowNanos >= request.deadlineNanos
        ? NEVER
        : nowNanos;
  }

  @Override
  public void ensureAttempt(ForwardedRequest request, Link link, long nowNanos) {
    if ((request.attemptMask & link.bit) != 0) {
      return;
    }
    if (request.isCancelled()) {
      settleRequest(
          request, Reply.createError(ErrorCode.UNAVAILABLE, ErrorDetails.ABANDONED_WRITE));
      return;
    }
    if (link.isBacklogged()) {
      failRequest(request, ErrorCode.BUSY, "the connection to " + link.nodeId + " is backlogged");
      return;
    }
    if (request.write) {
      router.setExpiry(
          request,
          link,
          request.deadlineNanos - nowNanos,
          /* isLastAttempt= */ request.ordered || request.mayAwaitHandoff,
          nowNanos);
    }
    sendAttempt(request, link, nowNanos);
  }

  @Override
  public void sendDuplicate(ForwardedRequest read, Link link, long nowNanos) {
    if (!link.isBacklogged()) {
      sendAttempt(read, link, nowNanos);
    }
  }

  private static void sendAttempt(ForwardedRequest request, Link link, long nowNanos) {
    request.attemptMask |= link.bit;
    request.sentMask |= link.bit;
    link.awaitedReplyCount++;
    link.sendRequest(request, nowNanos);
    link.maintainConnection(nowNanos);
  }

  @Override
  public long handleMissingTarget(ForwardedRequest request, long nowNanos) {
    if (router.hasAbandonedWriteInLane(request)) {
      failRequest(request, ErrorCode.UNAVAILABLE, "an earlier write of the key may still appear");
    } else if (findRequiredVoter(request) != null) {
      return NEVER;
    } else if (request.ordered) {
      failRequest(request, ErrorCode.UNAVAILABLE, "this region's voter takes no write");
    } else if (request.attemptMask == 0
        && links.stream()
            .noneMatch(link -> link.health != Link.Health.DOWN && isEligible(request, link))) {
      failRequest(request, ErrorCode.UNAVAILABLE, "no replica is serving");
    }
    return NEVER;
  }

  private static boolean isEligible(ForwardedRequest request, Link link) {
    return (request.refusedMask & link.bit) == 0 && (request.allowsReadReplica() || link.isVoter());
  }

  /** Returns true if {@code request} was awaiting a reply on {@code link}. */
  private static boolean endAttempt(ForwardedRequest request, Link link) {
    if ((request.attemptMask & link.bit) == 0) {
      return false;
    }
    link.awaitedReplyCount--;
    return request.endAttempt(link);
  }

  private void handleRequestTimer(ForwardedRequest request, long nowNanos) {
    if (request.unknownOutcome != null) {
      settleRequest(request, request.unknownOutcome);
    } else if (router.isSuperseded(request)) {
      failRequest(request, ErrorCode.UNAVAILABLE, "a later write of the key was accepted");
    } else if (nowNanos >= request.deadlineNanos) {
      ErrorCode writeCode = request.sentMask != 0 ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE;
      failRequest(
          request,
          request.write ? writeCode : ErrorCode.DEADLINE,
          "no replica answered before the deadline");
    } else if (router.isStalledUpdate(request, nowNanos)) {
      failRequest(request, ErrorCode.UNKNOWN, "the replica stopped answering");
    } else {
      router.startDueHedges(request, nowNanos);
      router.routeRequest(request, nowNanos);
    }
  }

  private void failRequest(ForwardedRequest request, ErrorCode code, String reason) {
    unreachable.set(true);
    settleRequest(
        request,
        Reply.createError(code, "shard " + shardIndex + ": " + reason + request.lastRefusal));
  }

  /** Finishes a request, but a write that may still appear only once no replica can stamp it. */
  private void settleRequest(ForwardedRequest request, Reply lastReply) {
    Reply reply = request.interpretReply(lastReply);
    request.ignoreSentAttempts();
    for (Link link : links) {
      endAttempt(request, link);
    }
    if (request.write && reply.getErrorCode() == ErrorCode.UNKNOWN) {
      boolean hasExpired = router.abandonWrite(request, context.getNanos());
      request.unknownOutcome = hasExpired ? null : reply;
      if (!hasExpired || router.tryRepeatUpdate(request, context.getNanos())) {
        return;
      }
    }
    requestsById.remove(request.id);
    if (request.hasTimedAttempt()) {
      timedReadsById.put(request.id, request);
    }
    router.removeRequest(request, reply.getErrorCode());
    request.callback.accept(reply);
    router.resumeWrites(request, context.getNanos());
  }
}
