package dev.currant.bench.measure;

import dev.currant.client.ClientStatistics;

/**
 * One client after the warm-up.
 *
 * @param reads of all traffic entries and conditions
 * @param stealCores see {@link StealMeter}
 */
public record ClientSummary(
    int processIndex,
    int regionIndex,
    RequestSummary reads,
    double sendDelayP99Millis,
    double stealCores,
    ClientStatistics counters) {

  /** Returns the increase of each counter from {@code start} to {@code end}. */
  public static ClientStatistics subtractCounters(ClientStatistics end, ClientStatistics start) {
    return new ClientStatistics(
        end.hedgedReadCount() - start.hedgedReadCount(),
        end.failoverCount() - start.failoverCount(),
        end.suspicionCount() - start.suspicionCount(),
        end.openConnectionCount(),
        end.nearCacheHitCount() - start.nearCacheHitCount(),
        end.nearCacheMissCount() - start.nearCacheMissCount(),
        end.lapsedLeaseCount() - start.lapsedLeaseCount());
  }
}
