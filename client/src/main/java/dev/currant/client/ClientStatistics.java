package dev.currant.client;

/**
 * Counters since the client connected. A batch counts once per shard, but once per key for the near
 * cache.
 *
 * @param hedgedReadCount reads sent to a second replica because a responsive node was slow
 * @param failoverCount requests sent to another region because the local replica was suspected,
 *     disconnected or not serving
 * @param suspicionCount times that a node was suspected because its connection was silent
 * @param openConnectionCount connections that are established now
 * @param nearCacheHitCount keys that the near cache answered
 * @param nearCacheMissCount keys that it was asked for and that went to a node
 * @param lapsedLeaseCount lookups that found a key, not known to have changed, without a lease that
 *     was valid for the session
 */
public record ClientStatistics(
    long hedgedReadCount,
    long failoverCount,
    long suspicionCount,
    long openConnectionCount,
    long nearCacheHitCount,
    long nearCacheMissCount,
    long lapsedLeaseCount) {
  /** Creates the statistics of a client without a near cache. */
  public ClientStatistics(
      long hedgedReadCount, long failoverCount, long suspicionCount, long openConnectionCount) {
    this(hedgedReadCount, failoverCount, suspicionCount, openConnectionCount, 0, 0, 0);
  }
}
