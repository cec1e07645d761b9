package dev.currant.client.micrometer;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.client.FakeCluster;
import dev.currant.client.Update;
import dev.currant.protocol.ErrorCode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CurrantClientMetricsTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();

  @Test
  void timesRequestsByOperationAndOutcome() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      new CurrantClientMetrics(client, Tags.of("cluster", "shop")).bindTo(registry);
      long startNanos = System.nanoTime();
      cluster.getNode(0).handler = command -> command.replyValue("value", 1);
      client.get("key", LONG_DEADLINE);
      client.get("key", LONG_DEADLINE);
      long readNanos = System.nanoTime() - startNanos;
      cluster.getNode(0).handler = command -> command.replyCommitted(2);
      client.set("key", "value", LONG_DEADLINE);
      cluster.getNode(0).handler = command -> command.replyError("CONFLICT scripted");
      assertThat(
              awaitErrorCode(
                  client.updateAsync(new byte[] {1}, Update.incrementValue(1), LONG_DEADLINE)))
          .isEqualTo(ErrorCode.CONFLICT);
      assertThat(registry.get("currant.client.connections").gauge().value()).isEqualTo(1);
      client.close();
      assertThat(awaitErrorCode(client.getAsync("key", LONG_DEADLINE)))
          .isEqualTo(ErrorCode.UNAVAILABLE);

      assertThat(getTimer("read", "OK").count()).isEqualTo(2);
      assertThat(getTimer("read", "OK").totalTime(TimeUnit.NANOSECONDS))
          .isBetween(1.0, 2.0 * readNanos);
      assertThat(getTimer("write", "OK").count()).isEqualTo(1);
      assertThat(getTimer("update", "CONFLICT").count()).isEqualTo(1);
      assertThat(getTimer("read", "UNAVAILABLE").count()).isEqualTo(1);
      assertThat(registry.get("currant.client.requests").timers()).hasSize(4);
    }
  }

  @Test
  void countsFailovers() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      new CurrantClientMetrics(client).bindTo(registry);
      cluster.getNode(0).handler = command -> command.replyError("UNAVAILABLE scripted");
      cluster.getNode(1).handler = command -> command.replyValue("value", 1);

      client.get("key", LONG_DEADLINE);

      assertThat(registry.get("currant.client.failovers").functionCounter().count()).isPositive();
      assertThat(registry.get("currant.client.cache.hits").functionCounter().count()).isZero();
    }
  }

  @Test
  void failingListenerFailsNoRequest() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      AtomicInteger callCount = new AtomicInteger();
      client.addRequestListener(
          (operation, durationNanos, errorCode) -> {
            throw new IllegalStateException("call " + callCount.incrementAndGet());
          });
      new CurrantClientMetrics(client, Tags.of("cluster", "shop")).bindTo(registry);
      cluster.getNode(0).handler = command -> command.replyValue("value", 1);

      client.get("key", LONG_DEADLINE);
      client.get("key", LONG_DEADLINE);

      assertThat(callCount).hasValue(1);
      assertThat(getTimer("read", "OK").count()).isEqualTo(2);
    }
  }

  private Timer getTimer(String operation, String outcome) {
    return registry
        .get("currant.client.requests")
        .tags("cluster", "shop", "operation", operation, "outcome", outcome)
        .timer();
  }
}
