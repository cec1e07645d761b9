package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.protocol.Versions;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bug 1090: the version of an expired key must differ from the version of every write. */
class ExpiredVersionTest {
  private static final int WRITER_INDEX = ScriptedCounter.SEQUENCER_INDEX + 1;

  private record Outcome(CompletableFuture<Long> write, long expiredVersion) {}

  @Test
  void writeThatReplacesAnExpiredRowHasAHigherVersion() {
    // The simulation is deterministic, so the first run reveals the stamp of the final rewrite.
    long rewriteStamp = delayWritePastExpiry(0).expiredVersion & ~Versions.REPLICA_INDEX_MASK;
    Outcome outcome = delayWritePastExpiry(rewriteStamp - 1);

    assertThat(outcome.expiredVersion & ~Versions.REPLICA_INDEX_MASK).isEqualTo(rewriteStamp);
    assertThat(outcome.write.join()).isGreaterThan(outcome.expiredVersion);
  }

  /**
   * Stamps a write above {@code afterClock}, and delivers it once the key has been read missing.
   */
  private static Outcome delayWritePastExpiry(long afterClock) {
    ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
    ScriptedShard shard = counter.shard();
    long deadlineClock = counter.setWithTtl(5, 1000);
    counter.runUntilClock(deadlineClock - 320 * MILLISECOND);
    RequestOptions options = ScriptedCounter.createLongDeadlineOptions();
    options.afterClock = afterClock;
    CompletableFuture<Long> write =
        shard.startPendingWrite(WRITER_INDEX, 0, ScriptedCounter.formatValue(7), options);
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount++);
    counter.runUntilClock(deadlineClock - 70 * MILLISECOND);
    shard.changeLinksFrom(WRITER_INDEX, link -> link.cutCount--);
    counter.runUntilClock(deadlineClock + 2 * MILLISECOND);
    Row row = shard.awaitSuccess(counter.startPlainRead(0)).row;
    assertThat(row.copyValue()).isNull();
    shard.runUntil(write::isDone);
    return new Outcome(write, row.version);
  }
}
