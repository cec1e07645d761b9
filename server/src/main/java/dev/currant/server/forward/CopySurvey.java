package dev.currant.server.forward;

import dev.currant.protocol.HealthState;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells I/O threads whether another copy of their shard is in a better state than the local one.
 * Copies that forwarded to each other would only add load to the link that delays them. See
 * journal/bug-1461-rebuild-overloads-its-shard.md. Thread-safe.
 */
public final class CopySurvey {
  private static final long REFRESH_INTERVAL_NANOS = 20_000_000;

  /** An older result belongs to an earlier fault. */
  private static final long MAX_AGE_NANOS = 1_000_000_000;

  private record Result(long nanos, HealthState bestCopyState, HealthState bestVoterState) {}

  private final Link.Context context;
  private final Supplier<List<Link>> linkProber;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile Result result;

  /** {@code linkProber} sends the due probes and returns the links, on their event loop. */
  CopySurvey(Link.Context context, Supplier<List<Link>> linkProber) {
    this.context = context;
    this.linkProber = linkProber;
    this.result =
        new Result(context.getNanos() - MAX_AGE_NANOS, HealthState.READY, HealthState.READY);
  }

  /** Returns false if no other copy has recently reported that it is ready for reads. */
  public boolean mayHaveReadyCopy() {
    return getRecentResult().bestCopyState.compareTo(HealthState.DEGRADED) < 0;
  }

  /** Returns false if no other voter has recently reported a better state than the local one. */
  public boolean mayHaveBetterVoter(HealthState localState) {
    return getRecentResult().bestVoterState.compareTo(localState) < 0;
  }

  /** Returns for how much longer the forwarded requests count as queued, or 0. */
  public long getQueuedNanos() {
    long endNanos = context.queueEndNanos().get();
    return endNanos == 0 ? 0 : Math.max(0, endNanos - context.getNanos());
  }

  /** Links are probed only on demand, and so only while the local copy is slow. */
  private Result getRecentResult() {
    Result latest = result;
    long ageNanos = context.getNanos() - latest.nanos;
    if (ageNanos >= REFRESH_INTERVAL_NANOS && isRefreshing.compareAndSet(false, true)) {
      context.eventLoop().execute(this::refreshResult);
    }
    return ageNanos < MAX_AGE_NANOS
        ? latest
        : new Result(latest.nanos, HealthState.READY, HealthState.READY);
  }

  private void refreshResult() {
    isRefreshing.set(false);
    List<Link> links = linkProber.get();
    result =
        new Result(
            context.getNanos(),
            findBestState(links.stream()),
            findBestState(links.stream().filter(Link::isVoter)));
  }

  private static HealthState findBestState(Stream<Link> links) {
    return links
        .map(CopySurvey::getState)
        .min(Comparator.naturalOrder())
        .orElse(HealthState.LOADING);
  }

  /** Most faults affect one copy, so a link without a recent probe counts as ready. */
  private static HealthState getState(Link link) {
    return switch (link.nodeHealth) {
      case null -> HealthState.READY;
      case HEALTHY -> link.hasSlowWrites() ? HealthState.SLOW_WRITES : HealthState.READY;
      case COLD_CACHE, DEGRADED -> HealthState.DEGRADED;
      case DOWN -> HealthState.LOADING;
    };
  }
}
