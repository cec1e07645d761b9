package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bug 950: an update that is on its way to the sequencer when its client gives it up must not
 * change what that client writes next. The round trips are 12, 70 and 62 ms.
 */
class LateUpdateTest {
  private static final int FAR_INDEX = 2;
  private static final long LATER_VALUE = 100;

  enum Ending {
    CRASH,
    CLOSE
  }

  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();

  @ParameterizedTest
  @CsvSource({
    "CRASH, false, false", "CRASH, true, false", "CRASH, false, true", "CRASH, true, true",
    "CLOSE, false, false", "CLOSE, true, false", "CLOSE, false, true", "CLOSE, true, true"
  })
  void laterWriteWins(Ending ending, boolean isIncrement, boolean isLaterWriteAnUpdate) {
    shard.awaitSuccess(counter.startSet(0, 5));
    AtomicBoolean isClosed = new AtomicBoolean();
    Update update = isIncrement ? ScriptedCounter.createIncrement(1) : createReplace(7);
    shard
        .getReplica(FAR_INDEX)
        .submitUpdates(
            shard.getKey(0), List.of(update), new RequestOptions(), createCallback(isClosed));
    shard.runFor(10);

    if (ending == Ending.CRASH) {
      shard.killNode(FAR_INDEX, /* downMillis= */ 5000);
    } else {
      isClosed.set(true);
    }
    if (isLaterWriteAnUpdate) {
      shard.awaitSuccess(startReplace(SEQUENCER_INDEX, LATER_VALUE));
    } else {
      shard.awaitSuccess(counter.startSet(0, LATER_VALUE));
    }

    shard.runFor(1000);
    assertThat(counter.readValue(0)).isEqualTo(LATER_VALUE);
  }

  @Test
  void contendedUpdatesOfAllRegionsSucceed() {
    List<CompletableFuture<?>> updates = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      updates.add(startReplace(index % 3, index));
      shard.runFor(2);
    }
    shard.runFor(300);
    assertThat(updates).allSatisfy(update -> assertThat(update).isCompleted());
  }

  private CompletableFuture<List<UpdateReply>> startReplace(int nodeIndex, long value) {
    return counter.startUpdates(nodeIndex, List.of(createReplace(value)), new RequestOptions());
  }

  private static Update createReplace(long value) {
    return new Update.Replace(
        ScriptedCounter.formatValue(value), Update.Condition.ALWAYS, null, false, Expiry.NONE);
  }

  private static RequestCallback<List<UpdateReply>> createCallback(AtomicBoolean isClosed) {
    return new RequestCallback<>() {
      @Override
      public boolean isAbandoned() {
        return isClosed.get();
      }

      @Override
      public void onSuccess(List<UpdateReply> replies) {}

      @Override
      public void onFailure(ErrorCode code, String message) {}
    };
  }
}
