package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bug 1520: a clock that is ahead of the voters' makes no key missing. */
class FalseExpiryTest {
  private static final int READ_REPLICA_INDEX = 3;

  @Test
  void tokenOfALeadingShardReadsAKeyThatIsReplacedBeforeItsDeadline() {
    ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
    ScriptedShard shard = counter.shard();
    long deadlineClock = counter.setWithTtl(5, 1000);
    counter.runUntilClock(deadlineClock - 140 * MILLISECOND);
    RequestOptions options = new RequestOptions();
    options.sessionClock = deadlineClock + 60 * SECOND;
    CompletableFuture<ReadResult> read =
        shard.startRead(0, 0, shard.getProcess(0).getReplicaThread(), options);
    shard.runFor(20);

    shard.awaitSuccess(counter.startSet(0, 6));

    assertThat(shard.getReplica(0).getShardClock()).isLessThan(deadlineClock);
    assertThat(shard.awaitSuccess(read).row.copyValue()).isNotNull();
  }

  @Test
  void readReplicaWithAFastOscillatorKeepsTheVotersTime() {
    ScriptedShard shard = startShardWithReadReplica();
    shard.getNode(READ_REPLICA_INDEX).getClock().setRawDrift(250);

    shard.runFor(100_000);

    assertReadReplicaHasVotersTime(shard);
  }

  @Test
  void readReplicaLosesTheLeadThatTheVotersHaveLost() {
    ScriptedShard shard = startShardWithReadReplica();
    CorrectedClockExpiryTest.restartWithCorrectedClocks(shard, 0, 3 * SECOND);
    assertThat(shard.getClockLeadNanos(READ_REPLICA_INDEX)).isGreaterThan(2 * SECOND);
    for (int nodeIndex = 0; nodeIndex < READ_REPLICA_INDEX; nodeIndex++) {
      shard.killNode(nodeIndex, /* downMillis= */ 6000);
    }

    shard.runFor(9000);

    assertThat(shard.getClockLeadNanos(0)).isLessThan(SECOND);
    assertReadReplicaHasVotersTime(shard);
  }

  private static ScriptedShard startShardWithReadReplica() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.addReadReplica(0);
    return new ScriptedShard(scenario);
  }

  private static void assertReadReplicaHasVotersTime(ScriptedShard shard) {
    assertThat(shard.getClockLeadNanos(READ_REPLICA_INDEX) - shard.getClockLeadNanos(0))
        .isBetween(-10 * MILLISECOND, 10 * MILLISECOND);
    assertThat(shard.getReplica(READ_REPLICA_INDEX).getUnixMillis())
        .isBetween(
            shard.getReplica(0).getUnixMillis() - 10, shard.getReplica(0).getUnixMillis() + 10);
  }
}
