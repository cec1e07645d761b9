package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expected failures: each test asserts that a known issue of the README still shows. */
class ClockKnownIssuesTest {
  private static final int FAR_NODE = 2;
  private static final byte[] VALUE = {1};

  private final Scenario scenario = new Scenario(1, 3, 2);

  ClockKnownIssuesTest() {
    scenario.setRoundTripsMillis(12, 70, 62);
  }

  /** Bug 118. */
  @Test
  void writeOfTwoResumedVotersLosesToAnEarlierUnknownOne() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount++);
    shard.suspendNode(0, 400, true);
    shard.suspendNode(1, 400, true);
    shard.runFor(200);
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<Long> first = shard.startWrite(FAR_NODE, 0, VALUE, options);
    shard.runFor(200);
    assertThat(first.exceptionNow()).hasMessageStartingWith("UNKNOWN");

    long version = shard.writeKey(0, VALUE);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount--);

    assertThat(isReplaced(shard, version)).isTrue();
  }

  /** Bug 127. A delay that grows by as much hides the stop. */
  @Test
  void writeAfterAShortSuspendIsBelowAnAcknowledgedOneOfAnotherKey() {
    scenario.ackHold = AckHold.OFF;
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 25 * MILLISECOND);
    shard.runFor(35);
    shard.suspendNode(FAR_NODE, 25, true);
    CompletableFuture<Long> first = shard.startWrite(0, 0, VALUE, new RequestOptions());
    shard.runFor(25);
    assertThat(first).isCompleted();
    CompletableFuture<Long> second = shard.startWrite(FAR_NODE, 1, VALUE, new RequestOptions());
    shard.runUntil(second::isDone);
    assertThat(second.join()).isLessThan(first.join());
  }

  /** Bug 220. The slew cancels the stop before any packet shows it. */
  @Test
  void writeBeforeASlewBehindACutIsBelowAnAcknowledgedOneOfAnotherKey() {
    assertThat(
            VersionOrderTest.acknowledgesLowStampAfterSlew(
                /* keyIndex= */ 1, /* isolatesNode= */ true))
        .isTrue();
  }

  /** Bug 225. */
  @Test
  void slewOfAnIsolatedNodeMovesTheVersions() {
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount++);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    shard.getNode(FAR_NODE).getClock().changeSlew(83_333);
    shard.runFor(12_000);
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);
    shard.changeLinksFrom(FAR_NODE, link -> link.cutCount--);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);
    shard.runFor(6000);

    assertThat(shard.getClockLeadNanos(0)).isGreaterThan(200 * MILLISECOND);
  }

  /** Bug 36. */
  @Test
  void oneWallClockThatIsSlightlyAheadMovesTheVersions() {
    scenario.wallSkewNanos[FAR_NODE] = 25 * MILLISECOND;

    assertThat(startShard().getClockLeadNanos(FAR_NODE)).isGreaterThan(10 * MILLISECOND);
  }

  /** Bug 138, without a hold. */
  @Test
  void slewFailsWritesOfAContendedKey() {
    scenario.ackHold = AckHold.OFF;
    ScriptedShard shard = startShard();
    shard.getNode(FAR_NODE).getClock().changeSlew(-83_333);

    assertContendedWriteFails(shard);
  }

  /** Bug 138, as in seed 9011555. A faster link voids the clock offsets as a slew does. */
  @Test
  void fasterLinksFailWritesOfAContendedKey() {
    scenario.ackHold = AckHold.OFF;
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 40 * MILLISECOND);
    shard.runFor(2000);
    shard.changeLinksTo(FAR_NODE, link -> link.extraDelayNanos = 0);

    assertContendedWriteFails(shard);
  }

  /** Bug 224, beside a voter whose stamp limit has not expired yet. */
  @Test
  void slowerLinkFailsWriteOfAContendedKey() {
    ScriptedShard shard = startShard();
    shard.killNode(1, 60_000);
    shard.runFor(100);
    shard.getLink(FAR_NODE, 0).extraDelayNanos = 30 * MILLISECOND;
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(20);
    shard.writeKey(0, VALUE);
    shard.runUntil(write::isDone);

    assertThat(write.exceptionNow()).hasMessageContaining("did not confirm the clock");
  }

  /** Bug 220. The echoes look as they do after ordinary jitter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 83_333})
  void writeAfterAShortStopThatADelayHidesLosesToAnUnknownOne(int slewPpm) {
    ScriptedShard shard = startShard();
    CompletableFuture<Long> write =
        SilentVoterTest.startWriteAfterHiddenStop(shard, /* stopMillis= */ 25, slewPpm);
    long version = shard.awaitSuccess(write);
    shard.changeLinksFrom(0, link -> link.cutCount--);

    assertThat(isReplaced(shard, version)).isTrue();
  }

  /** Bug 361. The echoes look as they do after a stop of 100 ms. */
  @Test
  void muchSlowerLinkInAPartialPartitionFailsAnUncontendedWrite() {
    ScriptedShard shard = startShard();
    CompletableFuture<Long> write =
        SilentVoterTest.startWriteInPartialPartition(shard, /* extraDelayMillis= */ 100);
    shard.runUntil(write::isDone);

    assertThat(write.exceptionNow()).hasMessageContaining("did not confirm the clock");
  }

  /** Bug 300. The lost packets leave a gap of under 35 ms. */
  @Test
  void successiveSuspendsOf20MillisLoseAnAcknowledgedWrite() {
    assertThat(
            SuccessiveSuspendsTest.losesAcknowledgedWrite(
                AckHold.OFF, /* roundTripMillis= */ 4, /* stopMillis= */ 20))
        .isTrue();
  }

  /** Bug 215, for the same reason. */
  @Test
  void successiveSuspendsOf20MillisAtFullQuorumLoseAWriteToAnUnknownOne() {
    assertThat(
            SuccessiveSuspendsTest.losesWriteAtFullQuorum(
                /* roundTripMillis= */ 4, /* stopMillis= */ 20))
        .isTrue();
  }

  /** Bug 301. The cut drops every packet whose echo would be prompt. */
  @Test
  void shortCutFailsWriteOfAContendedKey() {
    ScriptedShard shard = startShard();
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount++);
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(20);
    shard.writeKey(0, VALUE);
    shard.runFor(60);
    shard.changeLinksTo(FAR_NODE, link -> link.cutCount--);
    shard.runUntil(write::isDone);

    assertThat(write.exceptionNow()).hasMessageContaining("did not confirm the clock");
  }

  /** Bug 301, as in seed 9102879. */
  @Test
  void timeoutAtAPeerFailsWriteOverASlowerLinkAtFullQuorum() {
    ScriptedShard shard = VersionOrderTest.startShardOfTwo();
    shard.getLink(1, 0).extraDelayNanos = 5 * MILLISECOND;
    CompletableFuture<Long> write = shard.startWrite(1, 0, VALUE, new RequestOptions());
    shard.runFor(10);
    VersionOrderTest.runWriteUntilUnknown(shard);
    shard.runUntil(write::isDone);

    assertThat(write.exceptionNow()).hasMessageContaining("did not confirm the clock");
  }

  /** Bug 440. No packet is lost and no clock stops, but no packet follows the stamp promptly. */
  @Test
  void pausesOfAVoterFailWritesOfAContendedKey() {
    scenario.ackHold = AckHold.ALWAYS;
    ScriptedShard shard = startShard();
    AtomicInteger writeCount = new AtomicInteger();

    assertContendedWriteFails(
        shard,
        () -> {
          if (writeCount.incrementAndGet() % 100 == 0) {
            shard.pauseReplicaThread(FAR_NODE, /* durationMillis= */ 100);
          }
        });
  }

  /** Bug 440. The packets that follow the stamp arrive after a higher version's acknowledgement. */
  @Test
  void delayedPacketsFailWriteOfAContendedKey() {
    scenario.ackHold = AckHold.ALWAYS;
    ScriptedShard shard = startShard();
    shard.changeLinksFrom(FAR_NODE, link -> link.extraDelayNanos = 150 * MILLISECOND);
    CompletableFuture<Long> write = shard.startWrite(FAR_NODE, 0, VALUE, new RequestOptions());
    shard.runFor(20);
    shard.writeKey(0, VALUE);
    shard.runUntil(write::isDone);

    assertThat(write.exceptionNow()).hasMessageContaining("did not confirm the clock");
  }

  private static void assertContendedWriteFails(ScriptedShard shard) {
    assertContendedWriteFails(shard, () -> {});
  }

  private static void assertContendedWriteFails(ScriptedShard shard, Runnable beforeWrite) {
    assertThat(VersionOrderTest.runContendedWrites(shard, beforeWrite))
        .anyMatch(
            write ->
                write.isCompletedExceptionally()
                    && write.exceptionNow().toString().contains("did not confirm the clock"));
  }

  private static boolean isReplaced(ScriptedShard shard, long version) {
    shard.runFor(4000);
    Entry row = shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0);
    return row.getVersion() > version;
  }

  private ScriptedShard startShard() {
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(2000);
    return shard;
  }
}
