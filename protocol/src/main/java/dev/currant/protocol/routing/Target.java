package dev.currant.protocol.routing;

/** A copy of a shard, as one sender of requests sees it. */
public interface Target {
  /** Returns the bit that stands for this copy in the masks of a {@link RoutedRequest}. */
  int getAttemptBit();

  /** Returns whether the copy is in the sender's region. */
  boolean isLocal();

  boolean isVoter();

  /** Returns whether the copy serves and is not suspected. */
  boolean isHealthy();

  /** Returns whether the copy is healthy and not degraded. */
  boolean isReady();

  /** Returns whether the copy has reported that a peer would coordinate writes better. */
  boolean hasSlowWrites();

  long getRoundTripNanos();

  /** Returns when the current suspicion began, or {@link Times#NEVER}. */
  long getSuspectedNanos();
}
