package dev.currant.server.forward;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.WriteFence;
import dev.currant.server.config.Topology;
import dev.currant.server.forward.LinkMonitor.Health;
import dev.currant.server.io.Connector;
import dev.currant.server.resp.Reply;
import dev.currant.server.security.PeerTls;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to the other nodes that store one shard: the own region's voter or read replica
 * if it is healthy, else the nearest healthy one, else a degraded one. A read moves on when its
 * link is suspected or degraded, and the first answer wins. A write moves on only after an {@code
 * UNAVAILABLE} reply. Owned by its event loop.
 */
final class ShardRouter implements Link.Listener {
  private static final long TICK_MILLIS = 1;

  /** The interval between searches for abandoned writes grows with the requests to search. */
  private static final long SEARCH_INTERVAL_NANOS_PER_REQUEST = 1000;

  /** Below the age from which {@link WriteFence} shortens the time of an attempt. */
  private static final long MAX_PROBE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Comparator<Link> PREFERENCE =
      Comparator.<Link>comparingLong(
              link -> link.sameRegion ? -1 : link.monitor.getMinRoundTripNanos())
          .thenComparingInt(link -> link.bit);

  final WriteFence writeFence = new WriteFence();
  final AtomicBoolean unreachable = new AtomicBoolean();

  private final Clock clock;
  private final EventLoop eventLoop;
  private final int shardIndex;

  /** In order of preference. */
  private final List<Link> links = new ArrayList<>();

  /** Bounded by the memory budget of the client requests that they belong to. */
  private final Map<Long, ForwardedRequest> requests = new LinkedHashMap<>();

  /** By key hash, the last ordered write in {@link #requests}. */
  private final Map<Long, ForwardedRequest> lastOrderedWrites = new HashMap<>();

  /** By key hash, the ordered writes that are abandoned and may still be stamped. */
  private final Map<Long, Integer> abandonedCounts = new HashMap<>();

  private final BiFunction<Topology.Node, Integer, Link> linkFactory;
  private boolean hasReadReplicas;
  private long lastRequestId;
  private boolean tickScheduled;
  private long lastSearchNanos;
  private long lastProbeReplyNanos;

  ShardRouter(
      Clock clock,
      Connector connector,
      EventLoop eventLoop,
      String clusterId,
      int shardIndex,
      String region,
      Map<Integer, Topology.Node> targetsByMemberId,
      @Nullable PeerTls tls) {
    this.clock = clock;
    this.lastSearchNanos = clock.getMonotonicNanos();
    this.lastProbeReplyNanos = lastSearchNanos;
    this.eventLoop = eventLoop;
    this.shardIndex = shardIndex;
    this.linkFactory =
        (target, memberId) ->
            new Link(
                clock,
                connector,
                eventLoop,
                target,
                region,
                1 << memberId,
                tls,
                clusterId,
                writeFence,
                this);
    replaceLinks(targetsByMemberId);
  }

  /** Thread-safe. */
  void submitRequest(ForwardedRequest request) {
    eventLoop.execute(() -> startRequest(request));
  }

  /** Thread-safe. */
  void updateTargets(Map<Integer, Topology.Node> targetsByMemberId) {
    eventLoop.execute(() -> replaceLinks(targetsByMemberId));
  }

  /** Thread-safe. */
  CompletableFuture<Map<String, NodeHealth>> probeLinks(boolean mayLeaveRegion) {
    ShardProbe probe = new ShardProbe(clock, eventLoop, links, mayLeaveRegion);
    eventLoop.execute(probe::pollLinks);
    return probe.result;
  }

  private void replaceLinks(Map<Integer, Topology.Node> targetsByMemberId) {
    for (Link link : List.copyOf(links)) {
      if (!targetsByMemberId.containsValue(link.target)) {
        link.closeLink();
        links.remove(link);
        // Before a successor takes over its bit.
        releaseRequests(link);
      }
    }
    targetsByMemberId.forEach(
        (memberId, target) -> {
          if (links.stream().noneMatch(link -> link.target.equals(target))) {
            links.add(linkFactory.apply(target, memberId));
          }
        });
    links.sort(PREFERENCE);
    hasReadReplicas = links.stream().anyMatch(link -> link.target.isReadReplica());
  }

  @Override
  public void receiveReply(Link link, long requestId, Reply reply) {
    ForwardedRequest request = requests.get(requestId);
    if (request == null) {
      return;
    }
    Reply refusal = request.findRefusal(reply);
    if (refusal != null
        && refusal.getReason() == ErrorReason.CURSOR_BEFORE_LOG
        && !link.target.isReadReplica()
        && ++request.expiredCursorCount
            == links.stream().filter(other -> !other.target.isReadReplica()).count()) {
      completeRequest(request, Reply.createError(ErrorCode.ERR, ErrorDetails.CURSOR_EXPIRED));
    } else if (refusal != null) {
      request.lastRefusal = "; %s replied: %s".formatted(link.nodeId, refusal.getText());
      stopAwaiting(request, link);
      long nowNanos = clock.getMonotonicNanos();
      if (refusal.getReason() == ErrorReason.EXPIRED_WRITE) {
        handleExpiredWrite(request, link, refusal.getText(), nowNanos);
      }
      routeRequest(request, nowNanos);
    } else if (request.write && reply.getErrorCode() == ErrorCode.UNKNOWN) {
      abandonWrite(request, reply);
    } else {
      completeRequest(request, reply);
    }
  }

  /** An idle link's clock may be outdated, so the same replica gets another attempt. */
  private void handleExpiredWrite(
      ForwardedRequest request, Link link, String detail, long nowNanos) {
    long shardClock = ErrorReason.parseShardClock(detail);
    writeFence.recordProbe(request.sentNanos, nowNanos, shardClock);
    // Otherwise the BEFORE that has passed is the client's own.
    if (shardClock >= request.beforeClock && !request.hasSuccessor) {
      request.triedLinks &= ~link.bit;
    }
  }

  @Override
  public void observeDisconnect(Link link) {
    if (links.contains(link)) {
      releaseRequests(link);
    }
  }

  private void releaseRequests(Link link) {
    for (ForwardedRequest request : List.copyOf(requests.values())) {
      if (stopAwaiting(request, link) && request.write) {
        failRequest(request, ErrorCode.UNKNOWN, "the connection to " + link.nodeId + " closed");
      }
    }
    long nowNanos = clock.getMonotonicNanos();
    updateHealth(nowNanos);
    routeAllRequests(nowNanos);
  }

  @Override
  public void observeProbeReply(boolean hasShardClock) {
    links.sort(PREFERENCE);
    long nowNanos = clock.getMonotonicNanos();
    boolean wasIdle = hasShardClock && isProbeOutdated(nowNanos);
    if (hasShardClock) {
      lastProbeReplyNanos = nowNanos;
    }
    if (updateHealth(nowNanos) || wasIdle) {
      routeAllRequests(nowNanos);
    }
  }

  private boolean isProbeOutdated(long nowNanos) {
    return nowNanos - lastProbeReplyNanos > MAX_PROBE_AGE_NANOS;
  }

  private void startRequest(ForwardedRequest request) {
    long nowNanos = clock.getMonotonicNanos();
    if (!tickScheduled) {
      runTick();
    }
    request.id = ++lastRequestId;
    request.monotonic &= hasReadReplicas;
    requests.put(request.id, request);
    ForwardedRequest previous =
        request.ordered ? lastOrderedWrites.put(request.keyHash, request) : null;
    if (previous != null) {
      previous.hasSuccessor = true;
    }
    request.deadlineTimer =
        eventLoop.schedule(
            () -> expireRequest(request), request.deadlineNanos - nowNanos, TimeUnit.NANOSECONDS);
    routeRequest(request, nowNanos);
  }

  /** Runs every millisecond while there are requests. */
  private void runTick() {
    long nowNanos = clock.getMonotonicNanos();
    for (Link link : links) {
      link.maintainConnection(nowNanos);
    }
    if (updateHealth(nowNanos)) {
      routeAllRequests(nowNanos);
    }
    cancelAbandonedWrites(nowNanos);
    tickScheduled = !tickScheduled || !requests.isEmpty();
    if (tickScheduled) {
      var _ = eventLoop.schedule(this::runTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void cancelAbandonedWrites(long nowNanos) {
    if (nowNanos - lastSearchNanos < requests.size() * SEARCH_INTERVAL_NANOS_PER_REQUEST) {
      return;
    }
    lastSearchNanos = nowNanos;
    for (ForwardedRequest request : requests.values()) {
      if (!request.cancellationSent && request.isAbandoned()) {
        request.cancellationSent = true;
        links.stream()
            .filter(link -> (request.awaitedLinks & link.bit) != 0)
            .forEach(link -> link.sendCancellation(request));
      }
    }
  }

  /** Returns true if the health of any link changed. */
  private boolean updateHealth(long nowNanos) {
    boolean changed = false;
    for (Link link : links) {
      Health health = link.monitor.getHealth(nowNanos);
      NodeHealth nodeHealth = link.monitor.findNodeHealth(nowNanos);
      changed |= health != link.health || nodeHealth != link.nodeHealth;
      link.nodeHealth = nodeHealth;
      link.health = health;
    }
    return changed;
  }

  private void routeAllRequests(long nowNanos) {
    for (ForwardedRequest request : List.copyOf(requests.values())) {
      routeRequest(request, nowNanos);
    }
  }

  /** Sends {@code request} on a further link if it needs one, or fails it if none can take it. */
  private void routeRequest(ForwardedRequest request, long nowNanos) {
    if (request.deadlineNanos - nowNanos <= 0
        || (request.write && request.awaitedLinks != 0)
        || ((request.monotonic || request.ordered) && tryRouteToRegionVoter(request, nowNanos))
        || isAwaiting(request, Health.HEALTHY)) {
      return;
    }
    if (request.ordered) {
      failRequest(request, ErrorCode.UNAVAILABLE, "this region's voter takes no write");
      return;
    }
    boolean mayRecover = request.awaitedLinks != 0;
    Link degradedLink = null;
    for (Link link : links) {
      if ((request.triedLinks & link.bit) != 0 || (request.write && link.target.isReadReplica())) {
        continue;
      }
      if (link.health == Health.HEALTHY) {
        sendRequest(request, link, nowNanos);
        return;
      }
      if (link.health == Health.PROBING && link.sameRegion) {
        return;
      }
      if (link.health == Health.DEGRADED && degradedLink == null) {
        degradedLink = link;
      }
      mayRecover |= link.health != Health.DOWN;
    }
    if (degradedLink != null && !isAwaiting(request, Health.DEGRADED)) {
      sendRequest(request, degradedLink, nowNanos);
    } else if (!mayRecover) {
      failRequest(request, ErrorCode.UNAVAILABLE, "no replica is serving");
    }
  }

  /** Returns false if the voter has refused the read or is absent, so another node may answer. */
  private boolean tryRouteToRegionVoter(ForwardedRequest request, long nowNanos) {
    Link voter = links.isEmpty() ? null : links.getFirst();
    if (voter == null
        || !voter.isRegionVoter()
        || (voter.nodeHealth != null && voter.nodeHealth != NodeHealth.HEALTHY)) {
      return false;
    }
    if ((request.triedLinks & voter.bit) != 0) {
      return (request.awaitedLinks & voter.bit) != 0;
    }
    // An ordered write may get only one attempt, so its BEFORE needs a recent clock.
    if (voter.health == Health.HEALTHY && !(request.ordered && isProbeOutdated(nowNanos))) {
      sendRequest(request, voter, nowNanos);
    }
    return true;
  }

  private boolean isAwaiting(ForwardedRequest request, Health health) {
    for (Link link : links) {
      if ((request.awaitedLinks & link.bit) != 0 && link.health == health) {
        return true;
      }
    }
    return false;
  }

  private void sendRequest(ForwardedRequest request, Link link, long nowNanos) {
    if (request.isAbandoned()) {
      completeRequest(
          request, Reply.createError(ErrorCode.UNAVAILABLE, ErrorDetails.ABANDONED_WRITE));
      return;
    }
    if (link.isBacklogged()) {
      failRequest(request, ErrorCode.BUSY, "the connection to " + link.nodeId + " is backlogged");
      return;
    }
    if (request.ordered && abandonedCounts.containsKey(request.keyHash)) {
      failRequest(request, ErrorCode.UNAVAILABLE, "an earlier write of the key may still appear");
      return;
    }
    request.triedLinks |= link.bit;
    request.awaitedLinks |= link.bit;
    link.awaitedReplyCount++;
    link.sendRequest(request, nowNanos);
    link.maintainConnection(nowNanos);
  }

  /** Returns true if {@code request} was awaiting a reply on {@code link}. */
  private static boolean stopAwaiting(ForwardedRequest request, Link link) {
    boolean awaited = (request.awaitedLinks & link.bit) != 0;
    if (awaited) {
      request.awaitedLinks &= ~link.bit;
      link.awaitedReplyCount--;
    }
    return awaited;
  }

  private void expireRequest(ForwardedRequest request) {
    ErrorCode writeCode = request.awaitedLinks != 0 ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE;
    failRequest(
        request,
        request.write ? writeCode : ErrorCode.DEADLINE,
        "no replica answered before the deadline");
  }

  private void failRequest(ForwardedRequest request, ErrorCode code, String reason) {
    unreachable.set(true);
    Reply error =
        Reply.createError(code, "shard " + shardIndex + ": " + reason + request.lastRefusal);
    if (code == ErrorCode.UNKNOWN) {
      abandonWrite(request, error);
    } else {
      completeRequest(request, error);
    }
  }

  /** Reports {@code error} once no replica can stamp the write any more. */
  private void abandonWrite(ForwardedRequest request, Reply error) {
    removeRequest(request);
    addToAbandonedCount(request, 1);
    reportAfterExpiry(request, error);
  }

  private void reportAfterExpiry(ForwardedRequest write, Reply error) {
    Runnable report =
        () -> {
          // The event loop's timers follow another clock, which a slew can speed up.
          if (write.expiryNanos > clock.getMonotonicNanos()) {
            reportAfterExpiry(write, error);
            return;
          }
          addToAbandonedCount(write, -1);
          writeFence.recordAbandonedWrite(write.beforeClock);
          write.callback.accept(error);
        };
    var _ =
        eventLoop.schedule(
            report, write.expiryNanos - clock.getMonotonicNanos(), TimeUnit.NANOSECONDS);
  }

  private void addToAbandonedCount(ForwardedRequest write, int delta) {
    if (write.ordered) {
      abandonedCounts.merge(
          write.keyHash, delta, (count, _) -> count == -delta ? null : count + delta);
    }
  }

  private void completeRequest(ForwardedRequest request, Reply reply) {
    removeRequest(request);
    request.callback.accept(reply);
  }

  private void removeRequest(ForwardedRequest request) {
    requests.remove(request.id);
    if (request.ordered) {
      lastOrderedWrites.remove(request.keyHash, request);
    }
    for (Link link : links) {
      stopAwaiting(request, link);
    }
    if (request.deadlineTimer != null) {
      request.deadlineTimer.cancel(false);
    }
  }
}
