package dev.currant.server.command;

import dev.currant.server.config.Address;
import org.jspecify.annotations.Nullable;

/**
 * Moves Redis Cluster clients to the region's other copy of the shard just before this node stops.
 * Nothing tells such a client from a standalone one, to which {@code MOVED} is an error. So a
 * connection gets only a few redirects, and none once it has named another shard's key during the
 * shutdown. Thread-safe.
 */
public final class ClientRedirector {
  /** redis-py reloads its slot map after this many redirects at most. */
  static final int MAX_REDIRECT_COUNT = 10;

  private volatile @Nullable Address target;

  public void startRedirects(Address address) {
    target = address;
  }

  /** Returns the error for a command on {@code slot} at a leaving node, or null to execute it. */
  @Nullable String findRedirect(ClientSession session, int slot, boolean ownsSlot) {
    Address address = target;
    if (!ownsSlot) {
      session.remainingRedirectCount = 0;
    }
    if (address == null || session.remainingRedirectCount == 0) {
      return null;
    }
    session.remainingRedirectCount--;
    return "MOVED %d %s:%d".formatted(slot, address.host(), address.port());
  }
}
