package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WakingVoterTest {
  private static final int VALUE_BYTES = 1000;
  private static final int WRITE_COUNT = 4000;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
  private long deliveredBytes;

  @Test
  void backlogOfALongFreezeIsLeftToTheCatchUp() {
    shard.runUntilServing();
    MemoryHost frozenHost = shard.hosts.getLast();
    frozenHost.threadStalled = true;
    for (int index = 0; index < WRITE_COUNT; index++) {
      shard.hosts.getFirst().startWrite(new byte[] {1}, shard.createValue(VALUE_BYTES), _ -> {});
      shard.runStep();
    }
    shard.runSteps(200);

    shard.packetFilter =
        packet -> {
          deliveredBytes += packet.length;
          return packet;
        };
    frozenHost.threadStalled = false;
    shard.runSteps(600);

    // Two streams to the voter and its own relays would carry each value three times.
    assertThat(deliveredBytes).isLessThan((long) WRITE_COUNT * VALUE_BYTES);
    assertThat(frozenHost.tryRead(new byte[] {1})).isNotNull();
  }
}
