package dev.currant.core.api;

/**
 * When and how far a shard without requests slows its heartbeats. See journal/idle-heartbeats.md.
 *
 * @param delayNanos a replica is idle after this long without a read or a write
 * @param heartbeatNanos the interval between watermarks while every replica is idle; it has no
 *     effect unless it exceeds {@link ReplicaConfig#heartbeatNanos}
 */
public record IdlePolicy(long delayNanos, long heartbeatNanos) {
  public static final IdlePolicy DEFAULT = new IdlePolicy(1_000_000_000, 25_000_000);
}
