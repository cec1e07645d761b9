package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clock faults that a second fault hides. Each test has a control with one fault left out. */
class HiddenClockFaultTest {
  private static final int FAR_NODE = 2;
  private static final int KEY_COUNT = 200;
  private static final int MAX_SLEW_PPM = 83_333;
  private static final byte[] VALUE = {1};

  /** Bug 31. */
  @Test
  void slewBehindAGrowingDelayGivesNoStaleRead() {
    assertThat(countStaleReads(MAX_SLEW_PPM, /* readerSlewPpm= */ 0, MAX_SLEW_PPM)).isZero();
    assertThat(countStaleReads(/* slewPpm= */ 0, -MAX_SLEW_PPM, MAX_SLEW_PPM)).isZero();
  }

  /** Bug 31. */
  @Test
  void oppositeSlewsBehindAGrowingDelayGiveNoStaleRead() {
    assertThat(countStaleReads(MAX_SLEW_PPM, -MAX_SLEW_PPM, 2 * MAX_SLEW_PPM)).isZero();
  }

  @Test
  void slewOrGrowingDelayAloneGivesNoStaleRead() {
    assertThat(countStaleReads(MAX_SLEW_PPM, 0, /* delayGrowthPpm= */ 0)).isZero();
    assertThat(countStaleReads(MAX_SLEW_PPM, -MAX_SLEW_PPM, /* delayGrowthPpm= */ 0)).isZero();
    assertThat(countStaleReads(/* slewPpm= */ 0, 0, /* delayGrowthPpm= */ MAX_SLEW_PPM)).isZero();
  }

  /** Bug 126. */
  @Test
  void successiveSuspendsBehindACutLoseNoWrite() {
    assertThat(losesAcknowledgedWrite(/* suspendsSecondVoter= */ true)).isFalse();
  }

  @Test
  void oneSuspendBehindACutLosesNoWrite() {
    assertThat(losesAcknowledgedWrite(/* suspendsSecondVoter= */ false)).isFalse();
  }

  /**
   * The far node hears only node 1, whose clock has {@code slewPpm}. Their link stays symmetric.
   */
  private static long countStaleReads(int slewPpm, int readerSlewPpm, int delayGrowthPpm) {
    ScriptedShard shard = startShard();
    shard.getLink(0, FAR_NODE).cutCount++;
    shard.getLink(FAR_NODE, 0).cutCount++;
    shard.runFor(2000);
    shard.getNode(1).getClock().changeSlew(slewPpm);
    shard.getNode(FAR_NODE).getClock().changeSlew(readerSlewPpm);
    long growthNanos = MILLISECOND * delayGrowthPpm / 1_000_000;
    List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
    while (reads.size() < KEY_COUNT) {
      int keyIndex = reads.size();
      shard.getLink(1, FAR_NODE).extraDelayNanos += growthNanos;
      shard.getLink(FAR_NODE, 1).extraDelayNanos += growthNanos;
      reads.add(
          shard
              .startWrite(1, keyIndex, VALUE, new RequestOptions())
              .thenCompose(_ -> shard.startRead(FAR_NODE, keyIndex, Runnable::run)));
      shard.runFor(1);
    }
    return reads.stream().filter(read -> shard.awaitSuccess(read).row.version == 0).count();
  }

  /** Node 1 stamps a write as it resumes, and no voter hears node 0 from then on. */
  private static boolean losesAcknowledgedWrite(boolean suspendsSecondVoter) {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(1, link -> link.cutCount++);
    shard.runFor(35);
    shard.suspendNode(1, 300, /* stopsWallClock= */ true);
    shard.runFor(100);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(200);
    assertThat(first).isCompleted();

    shard.getLink(0, FAR_NODE).cutCount++;
    shard.getLink(FAR_NODE, 1).cutCount--;
    CompletableFuture<Long> second = shard.startWrite(1, 0, VALUE, new RequestOptions());
    if (suspendsSecondVoter) {
      shard.suspendNode(FAR_NODE, 600, /* stopsWallClock= */ true);
    }
    shard.runUntil(second::isDone);
    return second.exceptionally(_ -> Long.MAX_VALUE).join() < first.join();
  }

  private static ScriptedShard startShard() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.keyCount = KEY_COUNT;
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    return shard;
  }
}
