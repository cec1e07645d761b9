package dev.currant.server.forward;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One survey of a shard's links. It uses those to other regions only if no node in this region is
 * healthy. Owned by the router's event loop.
 */
final class ShardProbe {
  /** A first connection to a far region is silent for several round trips. */
  private static final long TIMEOUT_NANOS = 1_500_000_000;

  private final LongSupplier clock;
  private final EventLoop eventLoop;
  private final List<Link> links;
  private final boolean mayLeaveRegion;
  private final long startNanos;

  /** By node id. */
  final CompletableFuture<Map<String, NodeHealth>> result = new CompletableFuture<>();

  ShardProbe(LongSupplier clock, EventLoop eventLoop, List<Link> links, boolean mayLeaveRegion) {
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.eventLoop = eventLoop;
    this.links = links;
    this.mayLeaveRegion = mayLeaveRegion;
  }

  void pollLinks() {
    long nowNanos = clock.getAsLong();
    Map<String, NodeHealth> healthById = new HashMap<>();
    boolean isComplete = probeLinks(true, nowNanos, healthById);
    if (isComplete && mayLeaveRegion && !healthById.containsValue(NodeHealth.HEALTHY)) {
      isComplete =
          (probeLinks(false, nowNanos, healthById)
                  && links.stream().noneMatch(Link::hasUnansweredProbe))
              || healthById.containsValue(NodeHealth.HEALTHY);
    }
    if (isComplete || nowNanos - startNanos > TIMEOUT_NANOS) {
      result.complete(healthById);
    } else {
      var _ = eventLoop.schedule(this::pollLinks, 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns whether each of the selected links has a result. */
  private boolean probeLinks(
      boolean sameRegion, long nowNanos, Map<String, NodeHealth> healthById) {
    boolean isComplete = true;
    for (Link link : links) {
      if (link.sameRegion == sameRegion) {
        link.maintainConnection(nowNanos);
        NodeHealth health = link.findNodeHealth(nowNanos);
        if (health == null) {
          isComplete = false;
        } else {
          healthById.put(link.nodeId, health);
        }
      }
    }
    return isComplete;
  }
}
