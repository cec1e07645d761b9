package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static dev.currant.protocol.routing.Times.NEVER;

/** Hedges slow reads to another region, within a budget. Owned by the router's thread. */
final class RemoteHedges<R extends RoutedRequest<R>, T extends Target> {
  /** The delay of a hedge beyond the round trips that its read needs. */
  static final long HEDGE_MARGIN_NANOS = 8 * NANOS_PER_MILLI;

  private static final double MAX_TOKEN_COUNT = 20;

  /**
   * One stall of the local copy would spend every token. Its oldest read has the hedge that is most
   * likely to win, and {@link RegionFailover} needs wins from several stalls.
   */
  private static final double RESERVED_TOKEN_COUNT = 10;

  private static final long STANDBY_INTERVAL_NANOS = 500 * NANOS_PER_MILLI;

  private final ShardRouter.Sender<R, T> sender;
  private final TargetSelector<T> selector;
  private final ReadPolicy policy;
  private double tokenCount;
  private long nextStandbyNanos;

  RemoteHedges(ShardRouter.Sender<R, T> sender, TargetSelector<T> selector, ReadPolicy policy) {
    this.sender = sender;
    this.selector = selector;
    this.policy = policy;
  }

  void countRead() {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + policy.hedgeBudgetRatio());
  }

  /**
   * Now and then spends unused budget on a duplicate for the copy that a failover would use. A node
   * answers by quorum until it has confirmed the connection's clock, which takes two reads.
   */
  void maybeWarmStandby(R read, int excludedMask, long nowNanos) {
    if (nowNanos < nextStandbyNanos
        || tokenCount < MAX_TOKEN_COUNT
        || selector.getLocalCopies().size() != 1) {
      return;
    }
    nextStandbyNanos = nowNanos + STANDBY_INTERVAL_NANOS;
    T standby =
        selector.selectTarget(
            /* allowsReadReplica= */ false, excludedMask | selector.getLocalMask());
    if (standby != null) {
      tokenCount--;
      sender.sendDuplicate(read, standby, nowNanos);
    }
  }

  /** Gives a read with an attempt at {@code target} a hedge time, if it can have one. */
  void scheduleHedge(R read, T target, long nowNanos) {
    if (read.hedgeDecided || read.hedgeNanos != NEVER) {
      return;
    }
    T alternative = selector.selectTarget(/* allowsReadReplica= */ false, getRegionMask(target));
    if (alternative != null) {
      // Any other read may take a quorum read's round trip.
      long roundTripNanos =
          target.isLocal() && read.expectsImmediateReply()
              ? 0
              : alternative.getRoundTripNanos() + target.getRoundTripNanos();
      read.hedgeNanos = nowNanos + roundTripNanos + HEDGE_MARGIN_NANOS;
    }
  }

  /**
   * Starts an attempt at another copy if the budget allows, and returns whether it did.
   *
   * @param mayUseReserve whether the last {@link #RESERVED_TOKEN_COUNT} tokens are available
   */
  boolean tryHedge(R read, int excludedMask, boolean mayUseReserve, long nowNanos) {
    T target = selector.selectTarget(read.allowsReadReplica(), excludedMask | read.attemptMask);
    read.hedgeDecided |= target != null;
    if (target == null || tokenCount < 1 + (mayUseReserve ? 0 : RESERVED_TOKEN_COUNT)) {
      return false;
    }
    tokenCount--;
    policy.hedgeListener().run();
    sender.sendDuplicate(read, target, nowNanos);
    return true;
  }

  private int getRegionMask(T target) {
    return target.isLocal() ? selector.getLocalMask() : target.getAttemptBit();
  }
}
