package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs 1744 and 1745: each voter takes 200 writes or updates a second, and one freezes for 2 s. */
class FaultyVoterWriteTest {
  private static final int FREEZE_START_MILLIS = 1000;

  /**
   * An expected failure: a quorum is healthy, so no request should fail. Only those fail that the
   * frozen voter had taken, although it gets no further one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueRequestsInProgressAtAFrozenVoterFail(boolean sendsUpdates) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.networkProfile = NetworkProfile.createWithLoss(0.001);
    ScriptedCounter counter = ScriptedCounter.startShard(scenario);
    ScriptedShard shard = counter.shard();
    Set<Integer> failedNodeIndexes = new TreeSet<>();
    List<CompletableFuture<?>> outcomes = new ArrayList<>();

    for (int timeMillis = 0; timeMillis < 3500; timeMillis += 5) {
      if (timeMillis == FREEZE_START_MILLIS) {
        shard.pauseReplicaThread(SEQUENCER_INDEX, 2000);
      }
      for (int nodeIndex : List.of(0, 1, 2)) {
        if (nodeIndex != SEQUENCER_INDEX || timeMillis < FREEZE_START_MILLIS) {
          CompletableFuture<?> request =
              sendsUpdates
                  ? counter.startIncrement(nodeIndex, 1, new RequestOptions())
                  : shard.startWrite(
                      nodeIndex, timeMillis % 100, new byte[10], new RequestOptions());
          outcomes.add(
              request.handle((_, error) -> error != null && failedNodeIndexes.add(nodeIndex)));
        }
      }
      shard.runFor(5);
    }
    shard.runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone));

    assertThat(failedNodeIndexes).containsExactly(SEQUENCER_INDEX);
  }
}
