package dev.currant.bench.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeStagesTest {
  @Test
  void firstSnapshotIsSubtractedUnlessTheNodeHasRestarted() {
    Iterator<Map<String, Map<String, String>>> snapshots =
        List.of(
                Map.of(
                    "a0", Map.of("tagged_64", "count=10,input=100"),
                    "b0", Map.of("untagged_64", "count=10,input=100")),
                Map.of(
                    "a0", Map.of("tagged_64", "count=15,input=160,gate_disk=7"),
                    "b0", Map.of("untagged_64", "count=2,input=30")))
            .iterator();
    NodeStages stages = new NodeStages(new StageOptions(1, null), _ -> snapshots.next());

    try (TaskGroup tasks = new TaskGroup()) {
      stages.startMeasurement(new Timeline(System.nanoTime()), tasks);
      assertThat(stages.finishMeasurement())
          .containsExactlyInAnyOrder(
              new StageBucket(
                  new StageBucket.Key("java", "", "a0", 64),
                  5,
                  Map.of("socket", 0L, "input", 60L, "gate_disk", 7L, "order", 0L, "send", 0L)),
              new StageBucket(
                  new StageBucket.Key("plain", "", "b0", 64),
                  2,
                  Map.of("socket", 0L, "input", 30L, "order", 0L, "send", 0L)));
    }
  }
}
