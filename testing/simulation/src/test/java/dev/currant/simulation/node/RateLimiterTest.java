package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2322: a client awaits {@code SET NX} and then sends {@code INCR}. */
class RateLimiterTest {
  private static final List<Update> CREATION =
      List.of(
          new Update.Replace(
              ScriptedCounter.formatValue(0),
              Update.Condition.ABSENT,
              /* expectedValue= */ null,
              /* returnsValue= */ false,
              new Expiry(Expiry.Kind.RELATIVE, 60_000)));

  private static final int NO_NODE = -1;

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void counterKeepsItsTtlWhileAVoterIsDown(int deadNodeIndex, int nodeIndex) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);

    assertThat(listLeadsWithLostTtl(scenario, deadNodeIndex, nodeIndex)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void counterKeepsItsTtlWithoutANearVoter(int nodeIndex) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(70, 70, 70);

    assertThat(listLeadsWithLostTtl(scenario, NO_NODE, nodeIndex)).isEmpty();
  }

  /** An expected failure: the wait and a repetition do not fit into the default deadline. */
  @Test
  void knownIssueCounterLosesItsTtlIfAnUpdateTakesHalfASecond() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 110, 110);

    assertThat(listLeadsWithLostTtl(scenario, /* deadNodeIndex= */ 1, /* nodeIndex= */ 2))
        .isNotEmpty();
  }

  /** Returns the times before the deadline, in ms, at which a request leaves a key without TTL. */
  private static List<Integer> listLeadsWithLostTtl(
      Scenario scenario, int deadNodeIndex, int nodeIndex) {
    ScriptedShard shard = new ScriptedShard(scenario);
    ScriptedCounter counter = new ScriptedCounter(shard);
    shard.runFor(1000);
    if (deadNodeIndex != NO_NODE) {
      shard.killNode(deadNodeIndex, /* downMillis= */ 600_000);
    }
    shard.runFor(5000);
    List<Integer> leadsMillis = new ArrayList<>();

    for (int leadMillis = 900; leadMillis > 0; leadMillis -= 20) {
      RequestOptions options = new RequestOptions();
      options.ttlMillis = 1500;
      shard.awaitSuccess(shard.startWrite(nodeIndex, 0, ScriptedCounter.formatValue(5), options));
      long deadlineClock =
          counter.getRow(nodeIndex).getAttributes().getDeadlineClock(/* shardLeadMillis= */ 0);
      shard.runFor(
          (deadlineClock - shard.getReplica(nodeIndex).getShardClock()) / MILLISECOND - leadMillis);

      shard.awaitSuccess(counter.startUpdates(nodeIndex, CREATION, new RequestOptions()));
      shard.awaitSuccess(counter.startIncrement(nodeIndex, 1));

      Entry row = counter.getRow(nodeIndex);
      if (row.getValue() != null && !row.getAttributes().hasDeadline()) {
        leadsMillis.add(leadMillis);
      }
    }
    return leadsMillis;
  }
}
