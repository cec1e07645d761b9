package dev.currant.core.api;

/** The lifecycle of a replica. It moves forward only, and a read replica skips {@link #VOTING}. */
public enum ReplicaState {
  /** Catches up from its peers and serves as a donor; neither votes nor answers. */
  RECOVERING,
  /**
   * Has caught up and votes; waits for the entries that it recovered as pending to be committed.
   */
  VOTING,
  /** Coordinates writes and answers reads from its own copy. */
  SERVING,
  /** Closed, or superseded by a higher incarnation; the owner starts a new replica. */
  STOPPED
}
