package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2420: updates with the lowest {@code stream_buffer_mb}. */
class SmallStreamBufferTest {
  private static final int STREAM_BUFFER_BYTES = 4 << 20;

  /** Below the size from which the sequencer limits a row by the streams' backlog. */
  private static final int VALUE_BYTES = 15_000;

  private static final Update RENEWAL =
      new Update.Expire(
          new Expiry(Expiry.Kind.RELATIVE, 600_000),
          /* conditionMask= */ 0,
          /* returnsValue= */ true);

  private final ScriptedShard shard = startShard();

  @ParameterizedTest
  @ValueSource(ints = {0, SEQUENCER_INDEX, 2})
  void burstOfUpdatesThatReturnValuesClosesNoStream(int nodeIndex) {
    int keyCount = 8;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      shard.writeKey(keyIndex, RandomValues.createValue(VALUE_BYTES, keyIndex));
    }

    List<CompletableFuture<List<UpdateReply>>> outcomes =
        IntStream.range(0, 540)
            .mapToObj(index -> startUpdate(nodeIndex, index % keyCount, RENEWAL))
            .toList();

    for (int millis = 0; millis < 1500; millis++) {
      shard.runFor(1);
      assertThat(shard.getReplica(0).describeStatus().get("peer" + SEQUENCER_INDEX))
          .as("the sequencer's stream after %d ms", millis)
          .contains("trusted=1");
    }
    assertThat(listErrors(outcomes)).allMatch(error -> error.startsWith("BUSY"));
  }

  @Test
  void plainWritesInFlightDoNotStopTheForwardingOfUpdates() {
    List<CompletableFuture<List<UpdateReply>>> outcomes = new ArrayList<>();
    for (int millis = 0; millis < 2000; millis++) {
      var _ =
          shard.startWrite(
              2, 1 + millis % 500, RandomValues.createValue(10_000, millis), new RequestOptions());
      if (millis % 20 == 0) {
        outcomes.add(startUpdate(2, /* keyIndex= */ 0, ScriptedCounter.createIncrement(1)));
      }
      shard.runFor(1);
    }

    assertThat(listErrors(outcomes)).isEmpty();
  }

  private static ScriptedShard startShard() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.keyCount = 1000;
    scenario.streamBufferBytes = STREAM_BUFFER_BYTES;
    return ScriptedCounter.startShard(scenario).shard();
  }

  private CompletableFuture<List<UpdateReply>> startUpdate(
      int nodeIndex, int keyIndex, Update update) {
    CompletableFuture<List<UpdateReply>> outcome = new CompletableFuture<>();
    shard
        .getReplica(nodeIndex)
        .submitUpdates(
            shard.getKey(keyIndex),
            List.of(update),
            new RequestOptions(),
            ScriptedShard.createCallback(outcome));
    return outcome;
  }

  private Stream<String> listErrors(List<CompletableFuture<List<UpdateReply>>> outcomes) {
    shard.runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone));
    return outcomes.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(outcome -> String.valueOf(outcome.exceptionNow().getMessage()))
        .distinct();
  }
}
