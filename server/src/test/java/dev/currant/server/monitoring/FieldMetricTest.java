package dev.currant.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldMetricTest {
  /** Bug 1030. */
  @Test
  void millisecondsBecomeSeconds() {
    assertThat(
            Stream.of(
                    FieldMetric.NODE_METRICS,
                    FieldMetric.PEER_METRICS,
                    FieldMetric.READ_REPLICA_METRICS)
                .flatMap(List::stream))
        .filteredOn(metric -> metric.field().endsWith("_ms"))
        .isNotEmpty()
        .allMatch(
            metric -> metric.name().endsWith("_seconds") && metric.unitsPerBaseUnit() == 1000);
  }
}
