package dev.currant.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledVoterTest {
  private static final int OWN_WRITE_COUNT = 260;
  private static final int PEER_WRITE_COUNT = 20;

  private final MemoryShard shard = new MemoryShard(3, AckHold.ALWAYS, 20, new SplittableRandom(1));
  private final MemoryHost voter = shard.hosts.get(2);
  private int startedCount;
  private int acknowledgedCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void readsStayCurrentWhenTheReplicaThreadStallsAfterALargeFlush(int stallDelayMillis) {
    shard.runUntilServing();
    for (int heartbeatPhase = 0; heartbeatPhase < 2; heartbeatPhase++) {
      voter.diskStalled = true;
      startWrites(voter, 1);
      shard.runSteps(50);
      startWrites(voter, OWN_WRITE_COUNT);
      shard.runSteps(70);
      startWrites(shard.hosts.get(0), PEER_WRITE_COUNT);
      shard.runSteps(30 + heartbeatPhase);
      voter.diskStalled = false;
      shard.runSteps(stallDelayMillis);
      voter.threadStalled = true;
      shard.runSteps(50);
      voter.threadStalled = false;
      shard.runSteps(1_000);
    }
    assertThat(acknowledgedCount).isEqualTo(startedCount);
  }

  private void startWrites(MemoryHost coordinator, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      byte[] key = ("key" + startedCount++).getBytes(UTF_8);
      coordinator.startWrite(
          key,
          shard.createValue(200),
          version -> {
            acknowledgedCount++;
            ReadResult result = voter.tryRead(key);
            if (result != null) {
              assertThat(result.row.version).isEqualTo(version);
            }
          });
    }
  }
}
