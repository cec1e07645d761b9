package dev.currant.server.membership;

/** The reply to {@code INITSHARD}: what the node's data directory holds after the command. */
public enum InitState {
  /** The directory has not joined a shard. */
  EMPTY,
  /** It has had {@link InitAction#PREPARE}, and lacks the shard's data. */
  PREPARED,
  /** It has joined a shard, but has never caught up. */
  PARTIAL,
  /** It has created its shard or has caught up, and may be old. */
  HAS_DATA
}
