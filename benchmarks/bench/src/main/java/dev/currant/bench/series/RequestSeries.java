package dev.currant.bench.series;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of each interval in which a group of requests was sent.
 *
 * @param timeSeconds the start of each such interval
 */
public record RequestSeries(
    Group group,
    List<Double> timeSeconds,
    List<Double> p50Millis,
    List<Double> p99Millis,
    List<Double> maxMillis,
    List<Long> watermarkItemCounts,
    List<Long> estimateItemCounts,
    List<Long> quorumItemCounts,
    List<Long> leaseItemCounts,
    List<Long> failedItemCounts,
    List<Long> itemCounts) {

  /** Selects the requests of one traffic name, or of all if {@code trafficName} is null. */
  public record Group(@Nullable String trafficName, boolean isWrite, int regionIndex) {}
}
