package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2421: voters 0 and 1 are a write quorum, and voter 2 is far from both. */
class FarVoterBurstTest {
  @ParameterizedTest
  @ValueSource(ints = {70, 300, 450})
  void burstOfWritesWaitsForItsAdmission(int farRoundTripMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.keyCount = 6000;
    scenario.setRoundTripsMillis(12, farRoundTripMillis, farRoundTripMillis);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(3000);

    List<CompletableFuture<Long>> writes =
        IntStream.range(0, scenario.keyCount)
            .mapToObj(index -> shard.startWrite(0, index, new byte[100], new RequestOptions()))
            .toList();
    shard.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    assertThat(writes.stream().filter(CompletableFuture::isCompletedExceptionally).count())
        .as("failed writes")
        .isZero();
  }
}
