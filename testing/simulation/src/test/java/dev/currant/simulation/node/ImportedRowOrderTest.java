package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.RowTable;
import org.junit.jupiter.api.Test;

class ImportedRowOrderTest {
  private static final int FAR_VOTER = 2;
  private static final int READ_REPLICA = 3;

  private static long readWithoutToken(ScriptedShard shard, int nodeIndex, double confidence) {
    RequestOptions options = new RequestOptions();
    options.confidence = confidence;
    options.tokenless = true;
    return shard.awaitSuccess(shard.startRead(nodeIndex, 0, Runnable::run, options)).row.version;
  }

  @Test
  void readWithoutTokenDoesNotGoBackwardsFromARowOfASnapshot() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 140, 140);
    scenario.voluntarySnapshotProbability = 1;
    scenario.streamBufferBytes = 64 << 10;
    scenario.addReadReplica(0);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(500);
    // The read replica loses its streams, and its catch-up waits.
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount++);
    shard.writeKey(1, RandomValues.createValue(128 << 10, 1));
    shard.runFor(200);
    shard.pauseCatchUp(READ_REPLICA, 500);
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount--);
    shard.runFor(470);
    // No stream brings the write before the snapshot does.
    shard.pauseReplicaThread(READ_REPLICA, 100);
    var _ = shard.startWrite(0, 0, new byte[1], new RequestOptions());
    RowTable rows = shard.getProcess(READ_REPLICA).getStorage().getRowStore().getVisibleRows();
    shard.runUntil(() -> rows.getRow(0) != null);

    long firstVersion = readWithoutToken(shard, READ_REPLICA, 0);

    assertThat(firstVersion).isPositive();
    assertThat(readWithoutToken(shard, FAR_VOTER, 1)).isEqualTo(firstVersion);
  }
}
