package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Row;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a read without a token has found a key missing, no later one returns its old value. */
class MissingKeyOrderTest {
  private static final int KEY_INDEX = 0;
  private static final byte[] VALUE = {1};

  private ScriptedShard shard;

  /** Bug 1325. The deadline passes during the suspend, and voter 0 hears nothing at its end. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.RELEASE_0_3, FeatureLevel.RELEASE_0_4})
  void voterWithAStoppedClockReturnsNoExpiredValueIfWritesNeedAllVoters(int featureLevel) {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.initialFeatureLevel = featureLevel;
    scenario.setRoundTripsMillis(2);
    shard = new ScriptedShard(scenario);
    RequestOptions options = new RequestOptions();
    options.ttlMillis = 2000;
    shard.awaitSuccess(shard.startWrite(0, KEY_INDEX, VALUE, options));
    long deadlineMillis = shard.awaitSuccess(startRead(0)).row.getDeadlineMillis();
    shard.runUntil(
        () ->
            shard.awaitSuccess(startRead(0)).row.isDeadlineFinal()
                || shard.getReplica(0).getUnixMillis() >= deadlineMillis - 20);
    shard.changeLinksTo(0, link -> link.cutCount++);
    shard.suspendNode(0, 1500, /* stopsWallClock= */ true);
    shard.runFor(1400);

    CompletableFuture<ReadResult> earlierRead = startRead(1);
    shard.runFor(100);
    boolean wasMissing = earlierRead.isDone() && isMissing(earlierRead.resultNow());
    boolean isMissing = isMissing(shard.awaitSuccess(startRead(0)));

    assertThat(wasMissing && !isMissing).as("the value has returned").isFalse();
    shard.changeLinksTo(0, link -> link.cutCount--);
    assertThat(isMissing(shard.awaitSuccess(earlierRead))).isTrue();
  }

  /** Bug 1326. The voter could purge the tombstone before the delete reaches the region. */
  @Test
  void purgeDoesNotRevealADeleteBeforeItTakesEffect() {
    Scenario scenario = new Scenario(1, 1, 1);
    int farIndex = scenario.addReadingRegion(new long[] {120 * MILLISECOND});
    scenario.purgePolicy = new PurgePolicy(true, 10 * MILLISECOND);
    shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    shard.writeKey(KEY_INDEX, VALUE);

    var _ = shard.startWrite(0, KEY_INDEX, null, new RequestOptions());
    shard.runUntil(() -> shard.getReplica(0).getPurgeBound() > 0);
    shard.runFor(20);

    assertThat(isMissing(shard.awaitSuccess(startRead(0)))).isTrue();
    assertThat(isMissing(shard.awaitSuccess(startRead(farIndex)))).isTrue();
  }

  private CompletableFuture<ReadResult> startRead(int nodeIndex) {
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.tokenless = true;
    return shard.startRead(nodeIndex, KEY_INDEX, Runnable::run, options);
  }

  private static boolean isMissing(ReadResult result) {
    return result.row.valueLength == Row.NO_VALUE;
  }
}
