package dev.currant.server.metrics;

import dev.currant.core.spi.Clock;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What a node's sampled requests show. Thread-safe. */
public final class RequestMetrics {
  public final RequestHistogram reads = new RequestHistogram();
  public final RequestHistogram writes = new RequestHistogram();
  public final RequestHistogram updates = new RequestHistogram();
  public final LongAdder commandCount = new LongAdder();
  public final FrequentKeys readKeys;
  public final FrequentKeys writtenKeys;
  public final FrequentKeys refusedKeys;
  public final SlowLog slowLog;
  public final ReadStages readStages;
  private final WaitingKeys waitingKeys;
  private final Clock clock;

  public RequestMetrics(Clock clock, long slowLogThresholdNanos) {
    this.clock = clock;
    long nowNanos = clock.getMonotonicNanos();
    readKeys = new FrequentKeys(nowNanos);
    writtenKeys = new FrequentKeys(nowNanos);
    refusedKeys = new FrequentKeys(nowNanos);
    waitingKeys = new WaitingKeys(nowNanos);
    readStages = new ReadStages(clock);
    slowLog = new SlowLog(slowLogThresholdNanos, clock);
  }

  public RequestSample createSample(RequestHistogram histogram, long arrivalNanos, int weight) {
    return new RequestSample(clock, histogram, refusedKeys, waitingKeys, arrivalNanos, weight);
  }

  /** Adds the fields of {@code INFO}. */
  public void describeStatus(Map<String, Object> fields) {
    fields.put("reads_refused", refusedKeys.getTotalCount());
    fields.put("read_latency_us", reads.formatBuckets());
    fields.put("write_latency_us", writes.formatBuckets());
    fields.put("update_latency_us", updates.formatBuckets());
    fields.put(
        "request_errors",
        Stream.of(reads, writes, updates)
            .flatMap(histogram -> histogram.getErrorCounts().values().stream())
            .mapToLong(Long::longValue)
            .sum());
    fields.put("total_commands_processed", commandCount.sum());
  }

  /** Adds the fields of {@code INFO} that name keys. */
  public void describeFrequentKeys(Map<String, Object> fields) {
    describeKeys(fields, "read_key", readKeys);
    describeKeys(fields, "written_key", writtenKeys);
    describeKeys(fields, "refused_key", refusedKeys);
    int rank = 0;
    for (WaitingKeys.KeyWait wait : waitingKeys.listWaits(clock.getMonotonicNanos())) {
      fields.put(
          "waiting_key" + rank++,
          String.format(
              Locale.ROOT,
              "ms_per_second=%.1f,reason=%s,key=%s",
              wait.millisPerSecond(),
              wait.reason().getWireName(),
              wait.keyText()));
    }
  }

  private void describeKeys(Map<String, Object> fields, String prefix, FrequentKeys keys) {
    int rank = 0;
    for (FrequentKeys.KeyRate rate : keys.listKeys(clock.getMonotonicNanos())) {
      fields.put(
          prefix + rank++,
          String.format(Locale.ROOT, "per_second=%.1f,key=%s", rate.perSecond(), rate.keyText()));
    }
  }
}
