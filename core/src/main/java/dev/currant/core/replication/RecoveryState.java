package dev.currant.core.replication;

/**
 * A state of {@link Recovery}, with the data that only this state needs.
 *
 * <pre>
 * voter:         CatchingUp ---------------> Flushing -> Confirming -> Serving
 *                    ^                          ^
 *                    +--------> Forcing --------+
 * read replica:  CatchingUp ---------------------------> Confirming -> Serving
 * </pre>
 */
sealed interface RecoveryState {
  /** Fetches rows until no committed entry can be missing. */
  record CatchingUp() implements RecoveryState {}

  /**
   * As {@link CatchingUp}, but also ends once a write quorum has agreed to exclude the other
   * voters. Another {@code FORCERECOVERY} replaces the attempt.
   */
  record Forcing(ForcedRecovery attempt) implements RecoveryState {}

  /**
   * Waits until the log covers {@code caughtUpClock}. Until then, this disk still counts among the
   * W-1 that may be lost.
   */
  record Flushing(long caughtUpClock) implements RecoveryState {}

  /**
   * Waits until every entry from before this state is visible, since a session may have read, from
   * the last incarnation, an entry that is now pending. A voter votes from this state on.
   */
  record Confirming(ServingDelay delay) implements RecoveryState {}

  /** Answers from the local copy. */
  record Serving() implements RecoveryState {}

  default boolean permitsTransition(RecoveryState next, boolean isReadReplica) {
    return switch (next) {
      case CatchingUp _ -> this instanceof Forcing;
      case Forcing _, Flushing _ ->
          !isReadReplica && (this instanceof CatchingUp || this instanceof Forcing);
      case Confirming _ -> isReadReplica ? this instanceof CatchingUp : this instanceof Flushing;
      case Serving _ -> this instanceof Confirming;
    };
  }
}
