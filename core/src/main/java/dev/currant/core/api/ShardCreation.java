package dev.currant.core.api;

/** The result of {@link Replica#createShard}. */
public enum ShardCreation {
  /** The shard has a new identity and no rows. The other members join by themselves. */
  CREATED,
  /** Refused, since a voter has the shard's data. */
  HAS_DATA,
  /** Refused for now, since a silent voter may have data. */
  VOTER_MISSING,
  /** The replica has stopped to discard a partial copy. Repeat the call on its successor. */
  RESTARTING
}
