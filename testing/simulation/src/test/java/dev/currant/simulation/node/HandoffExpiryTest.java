package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1384: keys expire every 5 ms while their slots move between shards with different times. */
class HandoffExpiryTest {
  private static final int KEY_COUNT = 200;
  private static final long MOVE_NANOS = 15 * SECOND;

  private final BitSet expiredKeys = new BitSet();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void expiredKeyStaysMissingAtBothShards(int leadingShardIndex) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 2, 2);
    scenario.maxHoldNanos = 20 * MILLISECOND;
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(MOVE_NANOS, new SlotMove(1, 0, 1, slots)));
    ScriptedShard source = new ScriptedShard(scenario);
    CorrectedClockExpiryTest.restartWithCorrectedClocks(source, leadingShardIndex, 3 * SECOND);
    long moveMillis = (MachineClock.EPOCH_NANOS + MOVE_NANOS) / MILLISECOND;
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      RequestOptions options = new RequestOptions();
      options.attributes = options.attributes.withDeadline(moveMillis + 5L * keyIndex);
      source.awaitSuccess(source.startWrite(0, keyIndex, new byte[1], options));
    }
    source.runUntil(() -> source.getNode(0).getClock().readWallNanos() >= moveMillis * MILLISECOND);

    for (int millis = 0; millis < 3000; millis++) {
      for (Shard shard :
          List.of(source.getCluster().getShard(1), source.getCluster().getShard(0))) {
        readKeys(shard);
      }
      source.runFor(1);
    }

    source.runFor(4000);
    readKeys(source.getCluster().getShard(1));
    assertThat(expiredKeys.cardinality()).isEqualTo(KEY_COUNT);
  }

  private void readKeys(Shard shard) {
    NodeProcess process = Objects.requireNonNull(shard.getNode(0).getProcess());
    ReplicaReader reader = process.getReplica().createReader(process.getReplicaThread());
    reader.beginPipeline();
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    ReadResult result = new ReadResult();
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      byte[] key = shard.getKeySpace().getKey(keyIndex);
      if (reader.tryRead(key, 0, key.length, Slots.computeSlot(key), options, result)) {
        boolean isMissing = result.row.copyValue() == null;
        assertThat(isMissing || !expiredKeys.get(keyIndex)).as("key %d", keyIndex).isTrue();
        expiredKeys.set(keyIndex, isMissing);
      }
    }
  }
}
