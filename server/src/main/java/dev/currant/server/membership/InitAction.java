package dev.currant.server.membership;

/** The last argument of {@code INITSHARD}. See journal/shard-generations.md. */
public enum InitAction {
  /** Changes nothing. */
  STATUS,
  /** Records that the node's shard has no rows to lose. */
  PREPARE,
  /** Creates the shard, at a prepared voter of the first region. */
  CREATE,
  /** As {@link #CREATE}, for a shard that has lost its data. */
  FORCE
}
