package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadOrderTest {
  private static final byte[] KEY = {1};

  @Test
  void laterWritesOfItsKeyDoNotStarveARead() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 10, new SplittableRandom(1));
    MemoryHost host = shard.hosts.getFirst();
    shard.runUntilServing();
    shard.runSteps(1000);

    for (int step = 0; step < 250; step++) {
      if (step == 50) {
        RequestOptions options = new RequestOptions();
        options.awaitsOwnWrites = true;
        host.startRequests(KEY, KEY, options);
      }
      host.startWrite(KEY, KEY, _ -> {});
      shard.runStep();
    }

    assertThat(host.getSuccessCount()).as("a write and a quorum read").isEqualTo(2);
  }

  @Test
  void pendingEntryGatesReadsUntilItsRowIsInstalled() {
    MemoryShard shard = new MemoryShard(3, AckHold.ALWAYS, 10, new SplittableRandom(1));
    MemoryHost readerHost = shard.hosts.getLast();
    shard.runUntilServing();
    shard.runSteps(1000);
    readerHost.rowInstallListener = () -> assertThat(readerHost.tryRead(KEY)).isNull();

    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runSteps(100);

    assertThat(readerHost.tryRead(KEY).row.version).isPositive();
  }

  @Test
  void watermarkThatArrivesAfterTheRowWasReadDoesNotProveIt() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 2, new SplittableRandom(1));
    MemoryHost readerHost = shard.hosts.getLast();
    shard.runUntilServing();
    shard.runSteps(1000);
    readerHost.threadStalled = true;
    AtomicLong version = new AtomicLong();
    shard.hosts.getFirst().startWrite(KEY, KEY, version::set);
    shard.runUntil(() -> version.get() > 0);
    readerHost.rowReadListener =
        () -> {
          readerHost.rowReadListener = () -> {};
          readerHost.threadStalled = false;
          shard.runSteps(100);
        };

    ReadResult result = readerHost.tryRead(KEY);

    assertThat(result == null || result.row.version == version.get()).isTrue();
  }
}
