package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;

/** Expected failures: each test asserts that a known issue of the README still shows. */
class ClockKnownIssuesTest {
  private static final int FAR_NODE = 2;

  private final Scenario scenario = new Scenario(1, 3, 2);

  ClockKnownIssuesTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
  }

  /** Bug 36. */
  @Test
  void oneWallClockThatIsSlightlyAheadMovesTheVersions() {
    scenario.wallSkewNanos[FAR_NODE] = 25 * MILLISECOND;

    assertThat(startShard().getClockLeadNanos(FAR_NODE)).isGreaterThan(10 * MILLISECOND);
  }

  private ScriptedShard startShard() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    return shard;
  }
}
