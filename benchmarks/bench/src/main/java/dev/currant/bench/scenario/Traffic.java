package dev.currant.bench.scenario;

import dev.currant.client.RequestOptions;
import java.util.List;

/**
 * One source of requests.
 *
 * @param name labels its rows in the report; sources with one name share their rows
 * @param readsPerSecond items, not requests, summed over {@code readRegions}
 * @param confidences each read request draws one of them
 * @param fallbackMillis the {@code FALLBACK} of each read, or {@link RequestOptions#NO_FALLBACK}
 * @param firstKeyIndex with {@code keyCount}, the range of keys; it may lie past the catalog
 * @param stock the initial value of a checkout's counter
 */
public record Traffic(
    Kind kind,
    String name,
    ClientMode client,
    Timing timing,
    double readsPerSecond,
    double writesPerSecond,
    List<Integer> readRegions,
    List<Integer> writeRegions,
    List<Double> confidences,
    boolean isQuorum,
    int fallbackMillis,
    int pageSize,
    double deleteShare,
    int firstKeyIndex,
    int keyCount,
    int stock) {

  /** How keys are chosen and what is done with them. */
  public enum Kind {
    /** Zipf 0.99 reads, half of the items in pages, and Zipf 0.6 writes. */
    STANDARD,
    /** Uniform single reads and writes of a few keys, which are reported separately. */
    SALE,
    /** Reads and decrements of one stock counter, which has its own check. */
    CHECKOUT,
    /** Writes the keys in turn, each with a TTL of 2 s, beside Zipf 0.99 reads. */
    EXPIRY,
    /** One write of each key in the range, in order. */
    REPRICE,
    /** Like {@link #REPRICE}, and each acknowledgement triggers a read of its key. */
    FOLLOWERS,
    /** Sessions that send each request from a random region, with the previous reply's token. */
    SESSIONS,
    /** One write of each key in the range, as fast as the cluster accepts them. */
    BULK,
    /** Like {@link #BULK}, but in batches, and for keys outside the checked history. */
    IMPORT;

    public boolean isBulk() {
      return this == BULK || this == IMPORT;
    }
  }

  /**
   * Active from start to end, in bursts of {@code burstSeconds} with gaps between them. The rate
   * rises linearly from 0 during the first {@code rampSeconds} of activity.
   */
  public record Timing(
      double startSeconds,
      double endSeconds,
      double burstSeconds,
      double gapSeconds,
      double rampSeconds) {}

  /** Returns the share of one of {@code divisor} processes that send from the same region. */
  public Traffic divideRates(int divisor) {
    return new Traffic(
        kind,
        name,
        client,
        timing,
        readsPerSecond / divisor,
        writesPerSecond / divisor,
        readRegions,
        writeRegions,
        confidences,
        isQuorum,
        fallbackMillis,
        pageSize,
        deleteShare,
        firstKeyIndex,
        keyCount,
        stock);
  }

  public boolean hasFallback() {
    return fallbackMillis != RequestOptions.NO_FALLBACK;
  }

  /** Returns whether the reads need no other region, unless they bring a token from one. */
  public boolean acceptsUnprovenRows() {
    return hasFallback() || (!isQuorum && confidences.stream().allMatch(value -> value == 0));
  }

  /** Returns the index of a checkout's counter. It is negative, and so outside the history. */
  public int computeStockKeyIndex() {
    return -1 - firstKeyIndex;
  }

  public boolean containsKey(int keyIndex) {
    return keyIndex >= firstKeyIndex && keyIndex - firstKeyIndex < keyCount;
  }
}
