package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bug 1730. A write of voter 0 stays pending, since that voter is cut off. */
class PendingEntryLogTest {
  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 1, new SplittableRandom(1));
  private final MemoryHost host = shard.hosts.getFirst();
  private final List<LogBatch> batches = new ArrayList<>();

  @BeforeEach
  void createPendingEntry() {
    shard.runUntilServing();
    host.batchListener = batches::add;
    host.startRequests(new byte[] {1}, new byte[] {1}, new RequestOptions());
    shard.runUntilPendingAt(0);
    shard.isLinkCut = (senderIndex, receiverIndex) -> senderIndex == 0 || receiverIndex == 0;
    shard.runSteps(10_000);
  }

  @Test
  void pendingEntryMovesToALaterBatchWhileTheLogGrows() {
    long clock = host.replica.getShardClock();
    byte[] value = new byte[1 << 20];
    for (int index = 0; index < 20; index++) {
      Entry row = new Entry(shard.createValue(8), value, clock - 20 * Times.SECOND + 8L * index);
      host.replica.repairRows(List.of(row), clock, clock, () -> {});
      shard.runSteps(10);
    }

    assertThat(listClocksWithPendingEntries())
        .hasSize(2)
        .endsWith(batches.getLast().oldestPendingClock());
    assertThat(batches.getLast().oldestPendingClock()).isGreaterThan(clock);
  }

  /** The log may delete the batches before {@code oldestPendingClock}. */
  @Test
  void pendingEntryKeepsABoundedPartOfTheLog() {
    long clock = host.replica.getShardClock();
    byte[] value = new byte[1 << 20];
    for (int index = 0; index < 100; index++) {
      Entry row = new Entry(shard.createValue(8), value, clock - 20 * Times.SECOND + 8L * index);
      host.replica.repairRows(List.of(row), clock, clock, () -> {});
      shard.runSteps(4000);

      assertThat(measureLogBytesFrom(batches.getLast().oldestPendingClock())).isLessThan(18 << 20);
    }

    assertThat(measureLogBytesFrom(0)).isGreaterThan(100 << 20);
    assertThat(listClocksWithPendingEntries()).endsWith(batches.getLast().oldestPendingClock());
  }

  private long measureLogBytesFrom(long clock) {
    return batches.stream()
        .filter(batch -> batch.clock() >= clock)
        .flatMap(batch -> batch.committedEntries().stream())
        .mapToLong(Payload::getSizeBytes)
        .sum();
  }

  @Test
  void idleLogHasThePendingEntryOnce() {
    assertThat(listClocksWithPendingEntries())
        .containsExactly(batches.getLast().oldestPendingClock());
  }

  private List<Long> listClocksWithPendingEntries() {
    return batches.stream()
        .filter(batch -> !batch.pendingEntries().isEmpty())
        .map(LogBatch::clock)
        .toList();
  }
}
