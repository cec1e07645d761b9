package dev.currant.client.micrometer;

import dev.currant.client.ClientStatistics;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestListener;
import dev.currant.protocol.ErrorCode;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a client's request latencies and {@link ClientStatistics} as meters named {@code
 * currant.client.*}. Bind it once to each registry. Thread-safe.
 */
public final class CurrantClientMetrics implements MeterBinder {
  private static final String PREFIX = "currant.client.";

  private final CurrantClient client;
  private final Tags tags;

  public CurrantClientMetrics(CurrantClient client) {
    this(client, Tags.empty());
  }

  /** Several clients in one registry need different {@code tags}. */
  public CurrantClientMetrics(CurrantClient client, Iterable<Tag> tags) {
    this.client = client;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    client.addRequestListener(new RequestTimers(registry, tags));
    addCounter(
        registry, "hedges", "Reads that went to a second copy", ClientStatistics::hedgedReadCount);
    addCounter(
        registry, "failovers", "Requests that left the region", ClientStatistics::failoverCount);
    addCounter(
        registry, "suspicions", "Times that a node was silent", ClientStatistics::suspicionCount);
    addCounter(
        registry,
        "cache.hits",
        "Keys that the near cache answered",
        ClientStatistics::nearCacheHitCount);
    addCounter(
        registry,
        "cache.misses",
        "Keys that the near cache passed to a node",
        ClientStatistics::nearCacheMissCount);
    addCounter(
        registry,
        "cache.lapsed.leases",
        "Cached keys without a valid lease",
        ClientStatistics::lapsedLeaseCount);
    Gauge.builder(
            PREFIX + "connections", client, source -> source.getStatistics().openConnectionCount())
        .description("Established connections")
        .tags(tags)
        .register(registry);
  }

  private void addCounter(
      MeterRegistry registry,
      String name,
      String description,
      ToLongFunction<ClientStatistics> field) {
    FunctionCounter.builder(
            PREFIX + name, client, source -> field.applyAsLong(source.getStatistics()))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  /** Registers the timer of each operation and outcome at its first request. */
  private static final class RequestTimers implements RequestListener {
    private static final int OUTCOME_COUNT = 1 + ErrorCode.values().length;

    private final MeterRegistry registry;
    private final Tags tags;
    private final AtomicReferenceArray<@Nullable Timer> timers =
        new AtomicReferenceArray<>(Operation.values().length * OUTCOME_COUNT);

    RequestTimers(MeterRegistry registry, Tags tags) {
      this.registry = registry;
      this.tags = tags;
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The index never leaves this process.
    public void recordRequest(
        Operation operation, long durationNanos, @Nullable ErrorCode errorCode) {
      int index =
          operation.ordinal() * OUTCOME_COUNT + (errorCode == null ? 0 : 1 + errorCode.ordinal());
      Timer timer = timers.get(index);
      if (timer == null) {
        timer =
            Timer.builder(PREFIX + "requests")
                .description("From the call to the outcome")
                .tags(tags)
                .tag("operation", operation.name().toLowerCase(Locale.ROOT))
                .tag("outcome", errorCode == null ? "OK" : errorCode.name())
                .register(registry);
        timers.set(index, timer);
      }
      timer.record(durationNanos, TimeUnit.NANOSECONDS);
    }
  }
}
