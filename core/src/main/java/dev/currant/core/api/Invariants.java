package dev.currant.core.api;

/**
 * Assertions of the protocol that stay on in production. A violation stops the replica, which then
 * recovers as after a crash, instead of giving a wrong answer.
 */
public final class Invariants {
  private Invariants() {}

  /** Throws unless {@code holds}. {@code clock} is the version or hybrid clock concerned. */
  public static void checkInvariant(boolean holds, String invariant, long clock) {
    if (!holds) {
      throw new IllegalStateException(
          "invariant violated at clock %016x: %s".formatted(clock, invariant));
    }
  }
}
