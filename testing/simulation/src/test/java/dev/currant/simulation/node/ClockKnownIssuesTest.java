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

  /** Bug 225. */
  @Test
  void slewOfAnIsolatedNodeMovesTheVersions() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount++);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    shard.getNode(FAR_NODE).getClock().changeSlew(83_333);
    shard.runFor(12_000);
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount--);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);
    shard.runFor(6000);

    assertThat(shard.getClockLeadNanos(0)).isGreaterThan(200 * MILLISECOND);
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
