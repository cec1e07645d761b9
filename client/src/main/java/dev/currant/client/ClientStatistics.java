package dev.currant.client;

/**
 * Counters since the client connected. A batch counts once per shard.
 *
 * @param hedgedReadCount reads sent to a second replica because a responsive node was slow
 * @param failoverCount requests sent to another region because the local replica was suspected,
 *     disconnected or not serving
 * @param suspicionCount times that a node was suspected because its connection was silent
 * @param openConnectionCount connections that are established now
 */
public record ClientStatistics(
    long hedgedReadCount, long failoverCount, long suspicionCount, long openConnectionCount) {}
