package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1151: a deadline clock keeps the true time while the wall clocks' bounds are wide. */
class DeadlineClockErrorTest {
  private static final long HOUR = 3600 * SECOND;

  /** A voter with a wrong wall clock has only its peers' packets, whose delay varies. */
  @ParameterizedTest
  @CsvSource({"3600000, 0, 5", "200, 0, 5", "3600000, 60000, 30", "3600000, -60000, 30"})
  void restartedVoterHasTheTrueTimeBeforeItsLinksAreMeasured(
      long shardLeadMillis, long localErrorMillis, long maxErrorMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    long leadNanos = shardLeadMillis * MILLISECOND;
    Arrays.fill(scenario.wallSkewNanos, leadNanos);
    ScriptedShard script = new ScriptedShard(scenario);
    script.getCluster().listNodes().forEach(node -> node.getClock().stepWallClock(-leadNanos));
    script.getNode(0).getClock().stepWallClock(localErrorMillis * MILLISECOND);
    script.killNode(0, /* downMillis= */ 2000);
    for (int step = 0; step < 120; step++) {
      long extraDelayNanos = step % 4 * 5L * MILLISECOND;
      script.changeLinksTo(0, link -> link.extraDelayNanos = extraDelayNanos);
      assertErrorWithin(script, script.getNode(0), /* durationMillis= */ 60, maxErrorMillis);
    }
    assertThat(script.getNode(0).isServing()).isTrue();
  }

  /** The two remaining wall clocks allow both the true time and the source's. */
  @Test
  void moveFromALeadingShardStepsNoDeadlineClock() {
    Scenario scenario = new Scenario(1, 3, 2);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(15 * SECOND, new SlotMove(1, 0, 1, slots)));
    ScriptedShard script = new ScriptedShard(scenario);
    CorrectedClockExpiryTest.restartWithCorrectedClocks(script, 0, HOUR);
    Shard destination = script.getCluster().getShard(1);
    destination.getNode(0).getClock().stepWallClock(2 * HOUR);
    script.getLink(0, 2).cutCount++;
    script.getLink(2, 0).cutCount++;
    script.runUntil(() -> script.getCluster().getCompletedMoveCount() == 1);

    assertErrorWithin(script, destination.getNode(0), /* durationMillis= */ 1000, 5);
  }

  private static void assertErrorWithin(
      ScriptedShard script, Node node, long durationMillis, long maxErrorMillis) {
    LongSummaryStatistics errorsMillis = new LongSummaryStatistics();
    errorsMillis.accept(0);
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      script.runFor(1);
      NodeProcess process = node.getProcess();
      if (process != null && node.isServing()) {
        long trueNanos =
            MachineClock.EPOCH_NANOS + script.getCluster().getShard(0).getContext().getNowNanos();
        errorsMillis.accept(process.getReplica().getUnixMillis() - trueNanos / MILLISECOND);
      }
    }
    assertThat(errorsMillis.getMin()).isGreaterThanOrEqualTo(-maxErrorMillis);
    assertThat(errorsMillis.getMax()).isLessThanOrEqualTo(maxErrorMillis);
  }
}
