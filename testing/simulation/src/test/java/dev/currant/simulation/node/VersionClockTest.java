package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No fault of one node's clocks moves the shard's version clock ahead of the true time. */
class VersionClockTest {
  private static final int FAR_NODE = 2;

  private final Scenario scenario = new Scenario(1, 3, 2);

  VersionClockTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
  }

  @Test
  void suspendBesideAOneWayCutMovesNoVersion() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.getLink(0, FAR_NODE).cutCount++;
    shard.runFor(50);
    shard.suspendNode(FAR_NODE, 10_000, false);
    shard.runFor(20_000);

    assertClocksNearTrueTime(shard);
  }

  @Test
  void slewOfOneClockMovesNoVersion() {
    scenario.wallSkewNanos[FAR_NODE] = -SECOND;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.getNode(FAR_NODE).getClock().changeSlew(83_333);
    shard.runFor(12_000);
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);
    shard.runFor(3000);

    assertClocksNearTrueTime(shard);
  }

  /** Bug 36. The lead is below the one-way delay. */
  @Test
  void wallClockThatIsSlightlyAheadMovesNoVersion() {
    scenario.wallSkewNanos[FAR_NODE] = 25 * MILLISECOND;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    assertClocksNearTrueTime(shard);

    shard.runFor(60_000);
    assertClocksNearTrueTime(shard);
  }

  /** Bug 225. */
  @Test
  void slewOfAnIsolatedNodeMovesNoVersion() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount++);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    shard.getNode(FAR_NODE).getClock().changeSlew(83_333);
    shard.runFor(12_000);
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount--);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);
    shard.runFor(6000);

    assertClocksNearTrueTime(shard);
  }

  /** The oscillators gain or lose 30 ms meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {-250, 250})
  void versionsFollowTheWallClocksAtTheHighestDrift(int driftPpm) {
    ScriptedShard shard = new ScriptedShard(scenario);
    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      shard.getNode(nodeIndex).getClock().setRawDrift(driftPpm);
    }
    shard.runFor(120_000);

    assertThat(shard.getClockLeadNanos(0)).isBetween(-2 * MILLISECOND, 2 * MILLISECOND);
  }

  @Test
  void restartWithAWallClockAheadMovesNoVersion() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.killNode(FAR_NODE, 2000);
    shard.getNode(FAR_NODE).getClock().stepWallClock(200 * MILLISECOND);
    shard.runFor(5000);

    assertClocksNearTrueTime(shard);
  }

  /** Each node overestimates the next one's clock, so estimates would add up around the cycle. */
  @Test
  void skewedWallClocksOnAsymmetricLinksMoveNoVersion() {
    scenario.wallSkewNanos[0] = -10 * SECOND;
    scenario.wallSkewNanos[FAR_NODE] = 10 * SECOND;
    scenario.delayNanos[0][FAR_NODE] += 40 * MILLISECOND;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(10_000);

    assertClocksNearTrueTime(shard);
  }

  /** With two voters the shard has the lower wall clock's time, and steps when that is repaired. */
  @Test
  void stepOfTheVersionClockDoesNotShortenTheRetention() {
    Scenario pair = new Scenario(1, 2, 2);
    pair.setRoundTripsMillis(70);
    pair.wallSkewNanos[1] = -3600 * SECOND;
    pair.purgePolicy = new PurgePolicy(true, 10 * SECOND);
    ScriptedShard shard = new ScriptedShard(pair);
    long version = shard.writeKey(0, null);
    shard.getNode(1).getClock().stepWallClock(3600 * SECOND);

    shard.runFor(9000);
    assertThat(shard.getReplica(0).getPurgeBound()).isLessThan(version);
    shard.runUntil(() -> shard.getReplica(0).getPurgeBound() >= version);
  }

  @Test
  void stepAtTheRestartOfTheProposerDoesNotShortenTheRetention() {
    scenario.purgePolicy = new PurgePolicy(true, 10 * SECOND);
    ScriptedShard shard = new ScriptedShard(scenario);
    long firstVersion = shard.writeKey(0, null);
    shard.runUntil(() -> shard.getReplica(0).getPurgeBound() >= firstVersion);
    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      shard.getNode(nodeIndex).getClock().stepWallClock(600 * SECOND);
    }
    long version = shard.writeKey(1, null);
    shard.runFor(1000);

    shard.killNode(0, 1500);
    shard.runFor(8000);

    assertThat(shard.getReplica(0).getPurgeBound()).isLessThan(version);
    shard.runUntil(() -> shard.getReplica(0).getPurgeBound() >= version);
  }

  @Test
  void nodeThatOnceStartedWithItsClockAheadOpensOnlyOnce() {
    Scenario pair = new Scenario(1, 2, 2);
    pair.setRoundTripsMillis(70);
    pair.wallSkewNanos[1] = 3600 * SECOND;
    ScriptedShard shard = new ScriptedShard(pair);
    shard.getNode(1).getClock().stepWallClock(-3600 * SECOND);
    shard.killNode(1, 1500);
    shard.getLink(0, 1).cutCount++;
    shard.runFor(2000);
    NodeProcess restarted = shard.getProcess(1);
    shard.getLink(0, 1).cutCount--;

    shard.runUntilServing();
    assertThat(shard.getProcess(1)).isSameAs(restarted);
  }

  private static void assertClocksNearTrueTime(ScriptedShard shard) {
    for (int nodeIndex = 0; nodeIndex <= FAR_NODE; nodeIndex++) {
      assertThat(shard.getClockLeadNanos(nodeIndex)).isBetween(-50 * MILLISECOND, 10 * MILLISECOND);
    }
  }
}
