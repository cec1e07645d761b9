package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequencer's streams overflow while a short cut keeps a reservation in them. */
class LostReservationTest {
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  @ParameterizedTest
  @ValueSource(ints = {32, 48, 64, 80, 96, 112})
  void roundDoesNotWaitForItsDeadline(int writeDelayMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.streamBufferBytes = STREAM_BUFFER_BYTES;
    ScriptedCounter counter = ScriptedCounter.startShard(scenario);
    ScriptedShard shard = counter.shard();
    byte[] value = new byte[2 * STREAM_BUFFER_BYTES];
    new SplittableRandom(1).nextBytes(value);

    CompletableFuture<UpdateReply> update = counter.startIncrement(SEQUENCER_INDEX, 1);
    shard.runFor(writeDelayMillis);
    var _ = shard.startWrite(SEQUENCER_INDEX, /* keyIndex= */ 1, value, new RequestOptions());
    shard.changeLinksFrom(SEQUENCER_INDEX, link -> link.cutCount++);
    shard.runFor(60);
    shard.changeLinksFrom(SEQUENCER_INDEX, link -> link.cutCount--);
    shard.runFor(2000);

    assertThat(update).isCompleted();
  }
}
