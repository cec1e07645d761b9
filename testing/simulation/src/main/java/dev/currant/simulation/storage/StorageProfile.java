package dev.currant.simulation.storage;

/**
 * The behavior of every node's storage outside faults.
 *
 * @param flushNanos a flush takes from half to one and a half times this long
 * @param cacheRowCount the capacity of the row cache
 * @param truncateProbability the probability that the log is truncated after a batch
 */
public record StorageProfile(long flushNanos, int cacheRowCount, double truncateProbability) {}
