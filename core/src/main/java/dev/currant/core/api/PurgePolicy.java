package dev.currant.core.api;

/**
 * When tombstones are purged. No promise depends on it.
 *
 * @param enabled false on any voter suspends purging in its shard
 * @param retentionNanos the lowest age of a purged tombstone
 */
public record PurgePolicy(boolean enabled, long retentionNanos) {
  public static final PurgePolicy DEFAULT = new PurgePolicy(true, 3_600_000_000_000L);
}
