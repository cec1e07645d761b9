package dev.currant.core;

import static dev.currant.core.time.Times.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Slots;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads at confidence 0 of a replica that is cut off. */
class ForecastReadTest {
  private static final byte[] OLD_KEY = "old".getBytes(US_ASCII);
  private static final byte[] RECENT_KEY = "recent".getBytes(US_ASCII);

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
  private final MemoryHost host = shard.hosts.getLast();

  @BeforeEach
  void storeRows() {
    shard.runUntilServing();
    host.storeRow(new Entry(OLD_KEY, OLD_KEY, (shard.getWallNanos() - 86_400 * SECOND) & -8));
    host.storeRow(new Entry(RECENT_KEY, RECENT_KEY, shard.getWallNanos() & -8));
    shard.runSteps(1_000);
  }

  @Test
  void statesAConfidenceThatFallsWithTheGapAndRisesWithTheAgeOfTheVersion() {
    assertThat(readKey(RECENT_KEY).confidence).isEqualTo(1);
    shard.isLinkCut = (_, receiverIndex) -> receiverIndex == 2;
    shard.runSteps(1_000);
    ReadResult earlyAnswer = readKey(OLD_KEY);
    assertThat(earlyAnswer.path).isEqualTo(ReadPath.ESTIMATE);
    assertThat(earlyAnswer.confidence).isStrictlyBetween(0.9999, 1.0);
    assertThat(readKey(RECENT_KEY).confidence).isBetween(0.2, 0.5);

    shard.runSteps(9_000);
    assertThat(readKey(OLD_KEY).confidence).isStrictlyBetween(0.999, 0.9999);
    assertThat(readKey(RECENT_KEY).confidence).isLessThan(0.1);
  }

  @Test
  void readsBeforeTheCutCalibrateTheConfidence() {
    for (int step = 0; step < 8_000; step++) {
      shard.runStep();
      readKey(RECENT_KEY);
      readKey(RECENT_KEY);
    }
    host.storeRow(new Entry(RECENT_KEY, RECENT_KEY, (shard.getWallNanos() - 2 * SECOND) & -8));
    shard.isLinkCut = (_, receiverIndex) -> receiverIndex == 2;
    shard.runSteps(2_000);

    // Without evidence, a version that is as old as the gap is current with probability 0.3.
    assertThat(readKey(RECENT_KEY).confidence).isGreaterThan(0.8);
  }

  private ReadResult readKey(byte[] key) {
    RequestOptions options = new RequestOptions();
    options.confidence = 0;
    ReadResult result = new ReadResult();
    host.reader.beginPipeline();
    assertThat(host.reader.tryRead(key, 0, key.length, Slots.computeSlot(key), options, result))
        .isTrue();
    return result;
  }
}
