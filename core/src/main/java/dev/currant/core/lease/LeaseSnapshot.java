package dev.currant.core.lease;

/**
 * A promise to clients: before {@code endNanos}, on the local monotonic clock, every acknowledged
 * write was installed before {@code ringPosition}, unless its key is in {@code excludedKeys}.
 */
public record LeaseSnapshot(long endNanos, long ringPosition, KeyTable excludedKeys) {}
