package dev.currant.client.internal.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;

import dev.currant.client.internal.connection.SendCoalescer;
import dev.currant.client.internal.request.Request;
import dev.currant.protocol.Limits;
import dev.currant.protocol.routing.TimerWheel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a second attempt of one shard's failover reads, on extra connections to the same replica.
 * On a distant link, one lost segment stalls a connection for a round trip, and with it every read
 * in flight. The extra connections take turns, so each has few segments to lose. They exist only
 * during a busy failover. Owned by the shard's I/O thread. See journal/client-failover.md.
 */
final class ReadDuplicator extends TimerWheel.Timer {
  static final int CONNECTION_COUNT = 8;

  /** With fewer requests in flight, a loss delays too few of them to justify the handshakes. */
  static final int MIN_IN_FLIGHT_COUNT = 16;

  /** Excludes false suspicions, which are shorter. */
  private static final long MIN_FAILOVER_NANOS = 40 * NANOS_PER_MILLI;

  /** A standing queue of this length means overload, to which duplicates would add. */
  private static final long MAX_STANDING_DELAY_NANOS = 16 * NANOS_PER_MILLI;

  private static final long IDLE_TIMEOUT_NANOS = 5000 * NANOS_PER_MILLI;
  private static final long TURN_NANOS = 1 << 21;
  private static final int MAX_DUPLICATES_PER_TURN = 48;
  private static final int ATTEMPT_BIT = 1 << Limits.MAX_REPLICA_COUNT;

  private final ClientContext context;
  private final TimerWheel timers;
  private final Node.Factory nodeFactory;
  private final List<Node> nodes = new ArrayList<>();
  private long lastUseNanos;
  private int turnDuplicateCount;

  ReadDuplicator(ClientContext context, TimerWheel timers, Node.Factory nodeFactory) {
    this.context = context;
    this.timers = timers;
    this.nodeFactory = nodeFactory;
  }

  /** Considers a read that goes to {@code target}, {@code failoverNanos} into a failover. */
  void duplicateRead(Request request, Node target, long failoverNanos, long nowNanos) {
    if (nodes.isEmpty()) {
      if (failoverNanos >= MIN_FAILOVER_NANOS && needsDuplicates(target)) {
        openConnections(target.regionIndex, nowNanos);
      }
      return;
    }
    long turnNumber = nowNanos / TURN_NANOS;
    if (turnNumber != lastUseNanos / TURN_NANOS) {
      turnDuplicateCount = 0;
    }
    Node node = selectNode(turnNumber);
    if (node != null
        && turnDuplicateCount < MAX_DUPLICATES_PER_TURN
        && (request.attemptMask & ATTEMPT_BIT) == 0) {
      turnDuplicateCount++;
      lastUseNanos = nowNanos;
      node.enqueueRequest(request);
    }
  }

  @Override
  public void handleTimer(long nowNanos) {
    if (nowNanos < lastUseNanos + IDLE_TIMEOUT_NANOS) {
      timers.scheduleTimer(this, lastUseNanos + IDLE_TIMEOUT_NANOS);
      return;
    }
    List<Node> idleNodes = List.copyOf(nodes);
    nodes.clear();
    context.duplicatorPermits.release();
    idleNodes.forEach(Node::retireNode);
  }

  /** Closes the connections, and leaves their requests to the caller. */
  void closeConnections() {
    nodes.forEach(Node::closeConnection);
  }

  private static boolean needsDuplicates(Node target) {
    return target.getInFlightCount() >= MIN_IN_FLIGHT_COUNT
        && target.getRoundTripNanos() >= SendCoalescer.MAX_ROUND_TRIP_NANOS
        && hasCapacity(target);
  }

  private static boolean hasCapacity(Node node) {
    return node.isReady() && node.getStandingDelayNanos() < MAX_STANDING_DELAY_NANOS;
  }

  private void openConnections(int regionIndex, long nowNanos) {
    if (!context.duplicatorPermits.tryAcquire()) {
      return;
    }
    while (nodes.size() < CONNECTION_COUNT) {
      nodes.add(nodeFactory.startNode(regionIndex, ATTEMPT_BIT, null));
    }
    timers.scheduleTimer(this, nowNanos + IDLE_TIMEOUT_NANOS);
  }

  private @Nullable Node selectNode(long turnNumber) {
    for (int offset = 0; offset < CONNECTION_COUNT; offset++) {
      Node node = nodes.get(Math.floorMod(turnNumber + offset, CONNECTION_COUNT));
      if (hasCapacity(node)) {
        return node;
      }
    }
    return null;
  }
}
