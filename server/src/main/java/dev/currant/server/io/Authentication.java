package dev.currant.server.io;

import dev.currant.core.spi.Clock;
import dev.currant.server.security.Role;

/** A connection's role, and its limits until it has one. Owned by its I/O thread. */
public final class Authentication {
  static final int MAX_INCOMPLETE_COMMAND_BYTES = 4 << 10;
  private static final int MAX_COMMAND_COUNT = 32;
  private static final long TIMEOUT_NANOS = 10_000_000_000L;

  private final Clock clock;
  private long startNanos;
  private Role role = Role.UNAUTHENTICATED;
  private int commandCount;

  Authentication(Clock clock) {
    this.clock = clock;
    this.startNanos = clock.getMonotonicNanos();
  }

  public boolean isComplete() {
    return role != Role.UNAUTHENTICATED;
  }

  public Role getRole() {
    return role;
  }

  public void grantRole(Role role) {
    this.role = role;
  }

  /** Returns to the state of a new connection. */
  public void revokeRole() {
    role = Role.UNAUTHENTICATED;
    startNanos = clock.getMonotonicNanos();
    commandCount = 0;
  }

  /** Counts a command that has been executed; returns true if the connection must close. */
  boolean exceedsCommandLimit() {
    return !isComplete() && ++commandCount >= MAX_COMMAND_COUNT;
  }

  boolean exceedsInputLimit(int incompleteCommandBytes) {
    return !isComplete() && incompleteCommandBytes > MAX_INCOMPLETE_COMMAND_BYTES;
  }

  boolean hasTimedOut(long nowNanos) {
    return !isComplete() && nowNanos - startNanos > TIMEOUT_NANOS;
  }
}
