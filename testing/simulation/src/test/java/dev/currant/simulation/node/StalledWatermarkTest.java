package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;

class StalledWatermarkTest {
  /** The peer is measured again while the reader still has only watermarks from before its stop. */
  @Test
  void newOffsetRevivesNoExpiredWatermark() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 4, 4);
    scenario.holdMarginNanos = 700 * MILLISECOND;
    scenario.maxHoldNanos = 700 * MILLISECOND;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.getNode(0).getDiskConditions().overloadCount++;
    var _ = shard.startWrite(1, 0, new byte[1], new RequestOptions());
    shard.runFor(50);
    shard.suspendNode(2, 1000, true);
    shard.runFor(900);

    for (int count = 0; count < 200; count++) {
      shard.runFor(10);
      assertThat(Double.parseDouble(shard.getReplica(0).describeStatus().get("gap_ms")))
          .isPositive();
    }
  }
}
