package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlowDiskTest {
  @Test
  void diskIsSlowDuringALongFlushAndShortlyAfterIt() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
    shard.runUntilServing();
    MemoryHost host = shard.hosts.getFirst();

    host.diskStalled = true;
    host.startRequests(new byte[] {1}, new byte[] {2});
    shard.runSteps(40);
    assertThat(host.replica.isDiskSlow()).isFalse();
    shard.runSteps(20);
    assertThat(host.replica.isDiskSlow()).isTrue();

    host.diskStalled = false;
    shard.runSteps(490);
    assertThat(host.replica.isDiskSlow()).isTrue();
    shard.runSteps(20);
    assertThat(host.replica.isDiskSlow()).isFalse();
  }
}
