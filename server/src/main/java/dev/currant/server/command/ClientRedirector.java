package dev.currant.server.command;

import dev.currant.server.config.Address;
import org.jspecify.annotations.Nullable;

/**
 * Moves Redis Cluster clients to the region's other copy of the shard just before this node stops.
 * Nothing tells such a client from a standalone one, to which {@code MOVED} is an error. So a
 * connection gets only a few redirects, and none once it has named another shard's key.
 *
 * <p>Only reads are redirected, since a client may repeat a redirected write after a later one. See
 * journal/bug-01-redirect-order.md. Thread-safe.
 */
public final class ClientRedirector {
  /** redis-py reloads its slot map after this many redirects at most. */
  private static final int INITIAL_REDIRECT_COUNT = 10;

  private static final long LATER_REDIRECT_INTERVAL_NANOS = 500_000_000;

  /** Lettuce ignores redirects for 5 s after it has reloaded its slot map. */
  private static final long MAX_DURATION_NANOS = 6_000_000_000L;

  /** A blocking client is silent during each read, which may last for its deadline of 1 s. */
  private static final long IDLE_TIMEOUT_NANOS = 2_000_000_000;

  /** The redirects that one connection may still get. Owned by its I/O thread. */
  static final class Quota {
    private boolean standalone;
    private int redirectCount;
    private long lastRedirectNanos;

    /**
     * If true, the connection's writes must be refused: nothing orders them with the commands that
     * its client now sends to the other copy.
     */
    boolean hasRedirected() {
      return redirectCount > 0;
    }
  }

  private volatile @Nullable Address target;
  private volatile long startNanos;
  private volatile long lastCommandNanos;
  private volatile boolean redirected;

  public boolean hasRedirected() {
    return redirected;
  }

  boolean isRedirecting() {
    return target != null;
  }

  public void startRedirects(Address address, long nowNanos) {
    startNanos = nowNanos;
    lastCommandNanos = nowNanos;
    target = address;
  }

  /** Returns how much longer the node should serve, for clients that have not moved yet. */
  public long getRemainingNanos(long nowNanos) {
    return Math.min(
        startNanos + MAX_DURATION_NANOS - nowNanos,
        lastCommandNanos + IDLE_TIMEOUT_NANOS - nowNanos);
  }

  /** Returns the error for a read of {@code slot} at a leaving node, or null to execute it. */
  @Nullable String findRedirect(Quota quota, int slot, boolean ownsSlot, long nowNanos) {
    Address address = target;
    quota.standalone |= !ownsSlot;
    if (address == null || quota.standalone) {
      return null;
    }
    lastCommandNanos = nowNanos;
    if (quota.redirectCount >= INITIAL_REDIRECT_COUNT
        && nowNanos - quota.lastRedirectNanos < LATER_REDIRECT_INTERVAL_NANOS) {
      return null;
    }
    redirected = true;
    quota.redirectCount++;
    quota.lastRedirectNanos = nowNanos;
    return "MOVED %d %s:%d".formatted(slot, address.host(), address.port());
  }
}
