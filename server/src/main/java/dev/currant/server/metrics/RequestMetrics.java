package dev.currant.server.metrics;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What a node's sampled requests show. Thread-safe. */
public final class RequestMetrics {
  public final RequestHistogram reads = new RequestHistogram();
  public final RequestHistogram writes = new RequestHistogram();
  public final LongAdder commandCount = new LongAdder();
  public final FrequentKeys readKeys = new FrequentKeys(System.nanoTime());
  public final FrequentKeys writtenKeys = new FrequentKeys(System.nanoTime());
  public final FrequentKeys refusedKeys = new FrequentKeys(System.nanoTime());
  public final SlowLog slowLog;

  public RequestMetrics(long slowLogThresholdNanos) {
    slowLog = new SlowLog(slowLogThresholdNanos, System.nanoTime());
  }

  public RequestSample createSample(boolean isWrite, long arrivalNanos, int weight) {
    return new RequestSample(isWrite ? writes : reads, refusedKeys, arrivalNanos, weight);
  }

  /** Adds the fields of {@code INFO}. */
  public void describeStatus(Map<String, Object> fields) {
    fields.put("reads_refused", refusedKeys.getTotalCount());
    fields.put("read_latency_us", reads.formatBuckets());
    fields.put("write_latency_us", writes.formatBuckets());
    fields.put(
        "request_errors",
        Stream.of(reads, writes)
            .flatMap(histogram -> histogram.getErrorCounts().values().stream())
            .mapToLong(Long::longValue)
            .sum());
    fields.put("total_commands_processed", commandCount.sum());
    describeKeys(fields, "read_key", readKeys);
    describeKeys(fields, "written_key", writtenKeys);
    describeKeys(fields, "refused_key", refusedKeys);
  }

  private static void describeKeys(Map<String, Object> fields, String prefix, FrequentKeys keys) {
    int rank = 0;
    for (FrequentKeys.KeyRate rate : keys.listKeys(System.nanoTime())) {
      fields.put(
          prefix + rank++,
          String.format(Locale.ROOT, "per_second=%.1f,key=%s", rate.perSecond(), rate.keyText()));
    }
  }
}
