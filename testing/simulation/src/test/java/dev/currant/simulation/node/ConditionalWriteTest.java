package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorDetails;
import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write with {@code maxReplacedVersion} replaces no acknowledged write above that version. */
class ConditionalWriteTest {
  private static final byte[] VALUE = {1};

  enum VoterFault {
    NONE,
    RESTART,
    EMPTY_DISK
  }

  private static ScriptedShard startShard(int replicaCount, int writeQuorum) {
    ScriptedShard shard = new ScriptedShard(new Scenario(1, replicaCount, writeQuorum));
    shard.runFor(2000);
    return shard;
  }

  private static RequestOptions createLongDeadlineOptions() {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 10 * SECOND;
    return options;
  }

  /** Starts a write at voter 0 whose condition holds until key 0 is written again. */
  private static CompletableFuture<Long> startConditionalWrite(ScriptedShard shard, long version) {
    RequestOptions options = createLongDeadlineOptions();
    options.bulk = true;
    options.maxReplacedVersion = version;
    return shard.startWrite(0, 0, VALUE, options);
  }

  private static long getSettledVersion(ScriptedShard shard) {
    shard.runFor(2000);
    return shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0).getVersion();
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,2", "5,3"})
  void replacesNoConcurrentWrite(int replicaCount, int writeQuorum) {
    ScriptedShard shard = startShard(replicaCount, writeQuorum);
    for (int liveLeadMillis : new int[] {500, 20, 1, 0, -20, -900, -1050, -1100, -1200}) {
      long version = shard.writeKey(0, VALUE);
      CompletableFuture<Long> earlyAttempt =
          liveLeadMillis < 0 ? startConditionalWrite(shard, version) : null;
      shard.runFor(Math.max(0, -liveLeadMillis));
      CompletableFuture<Long> live =
          shard.startWrite(replicaCount - 1, 0, VALUE, new RequestOptions());
      shard.runFor(Math.max(0, liveLeadMillis));
      CompletableFuture<Long> attempt =
          earlyAttempt == null ? startConditionalWrite(shard, version) : earlyAttempt;
      shard.runUntil(attempt::isDone);

      assertThat(getSettledVersion(shard))
          .as("liveLeadMillis=%d", liveLeadMillis)
          .isEqualTo(shard.awaitSuccess(live));
    }
  }

  @Test
  void waitsForALowerVersionThatOnlyItsCoordinatorHolds() {
    ScriptedShard shard = startShard(3, 2);
    long version = shard.writeKey(0, VALUE);
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 700 * MILLISECOND);
    CompletableFuture<Long> live = shard.startPendingWrite(2, 0, null, createLongDeadlineOptions());
    shard.runFor(50);
    CompletableFuture<Long> attempt = startConditionalWrite(shard, version);
    shard.runUntil(attempt::isDone);
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 0);
    long liveVersion = shard.awaitSuccess(live);

    assertThat(getSettledVersion(shard)).as("version of the key").isEqualTo(liveVersion);
    assertThat(attempt.exceptionNow()).hasMessage("ERR " + ErrorDetails.MAX_VERSION_EXCEEDED);
  }

  /** Bug 12. The last voter's disk delays a lower write until the conditional one has committed. */
  @ParameterizedTest
  @CsvSource({"3, 2", "4, 3", "5, 3"})
  void lowerWriteThatTheCheckMissesIsNotAcknowledged(int replicaCount, int writeQuorum) {
    ScriptedShard shard = startShard(replicaCount, writeQuorum);
    int lastIndex = replicaCount - 1;
    shard.getNode(lastIndex).getDiskConditions().throttleNanos = 2 * SECOND;
    shard.changeLinksFrom(lastIndex, link -> link.extraDelayNanos = 100 * MILLISECOND);
    CompletableFuture<Long> live =
        shard.startPendingWrite(lastIndex, 0, null, createLongDeadlineOptions());

    shard.awaitSuccess(startConditionalWrite(shard, 0));

    assertIsUnknown(shard, live);
    assertThat(live.exceptionNow()).hasMessageContaining("overtook the write");
  }

  /** Only one voter of the check hears the lower write, so its reservation alone must hold. */
  @ParameterizedTest
  @CsvSource({"0, NONE", "1, NONE", "1, RESTART", "1, EMPTY_DISK"})
  void eachVoterOfTheCheckKeepsItsReservation(int voterIndex, VoterFault fault) {
    Scenario scenario = new Scenario(1, 3, 2);
    ScriptedShard shard = VersionOrderTest.startShard(scenario);
    CompletableFuture<Long> live = shard.startPendingWrite(2, 0, null, createLongDeadlineOptions());
    shard.changeLinksFrom(2, link -> link.cutCount++);
    shard.awaitSuccess(startConditionalWrite(shard, 0));

    switch (fault) {
      case NONE -> {}
      case RESTART -> shard.killNode(voterIndex, 1);
      case EMPTY_DISK -> shard.restartWithDisk(voterIndex, new Disk(scenario.keyCount));
    }
    shard.getLink(2, voterIndex).cutCount--;

    assertIsUnknown(shard, live);
  }

  @Test
  void newStreamRepeatsTheConflictOfAVote() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.streamBufferBytes = 64 << 10;
    ScriptedShard shard = VersionOrderTest.startShard(scenario);
    CompletableFuture<Long> live = shard.startPendingWrite(2, 0, null, createLongDeadlineOptions());
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 1500 * MILLISECOND);
    shard.awaitSuccess(startConditionalWrite(shard, 0));

    shard.changeLinksTo(2, link -> link.cutCount++);
    shard.runFor(600);
    shard.writeKey(1, RandomValues.createValue(2 * scenario.streamBufferBytes, 2));
    shard.changeLinksTo(2, link -> link.cutCount--);
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = 0);

    assertIsUnknown(shard, live);
  }

  @Test
  void reservationFailsNoDelayedWriteOfAnotherKey() {
    ScriptedShard shard = startShard(3, 2);
    CompletableFuture<Long> live = shard.startPendingWrite(2, 1, null, createLongDeadlineOptions());
    shard.changeLinksFrom(2, link -> link.cutCount++);
    shard.awaitSuccess(startConditionalWrite(shard, 0));
    shard.changeLinksFrom(2, link -> link.cutCount--);

    shard.awaitSuccess(live);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,2", "3,3", "5,3"})
  void atMostOneOfConcurrentConditionalWritesIsAcknowledged(int replicaCount, int writeQuorum) {
    ScriptedShard shard = startShard(replicaCount, writeQuorum);
    RequestOptions options = createLongDeadlineOptions();
    options.maxReplacedVersion = shard.writeKey(0, VALUE);

    List<CompletableFuture<Long>> attempts =
        IntStream.range(0, 6)
            .mapToObj(index -> shard.startWrite(index % replicaCount, 0, VALUE, options))
            .toList();
    shard.runUntil(() -> attempts.stream().allMatch(CompletableFuture::isDone));

    long version = getSettledVersion(shard);
    assertThat(version).isGreaterThan(options.maxReplacedVersion);
    assertThat(attempts)
        .allMatch(attempt -> attempt.isCompletedExceptionally() || attempt.join() == version);
  }

  private static void assertIsUnknown(ScriptedShard shard, CompletableFuture<Long> write) {
    shard.runUntil(write::isDone);
    assertThat(write).isCompletedExceptionally();
    assertThat(write.exceptionNow()).hasMessageStartingWith("UNKNOWN");
  }

  /** Bug 1070. The expiry's two rewrites fall before, into and after the check's delay. */
  @Test
  void rewriteDoesNotExceedTheMaximumVersion() {
    ScriptedShard shard = startShard(3, 2);
    for (int ttlMillis = 200; ttlMillis <= 2600; ttlMillis += 150) {
      RequestOptions options = new RequestOptions();
      options.ttlMillis = ttlMillis;
      long version = shard.awaitSuccess(shard.startWrite(0, 0, VALUE, options));
      shard.runFor(1000);
      CompletableFuture<Long> attempt = startConditionalWrite(shard, version);
      shard.runUntil(attempt::isDone);
      if (attempt.isCompletedExceptionally()) {
        assertThat(attempt.exceptionNow())
            .as("ttlMillis=%d", ttlMillis)
            .hasMessageMatching("(UNAVAILABLE|UNKNOWN) .*");
        shard.runFor(1000);
        attempt = startConditionalWrite(shard, version);
      }

      long newVersion = shard.awaitSuccess(attempt);
      assertThat(getSettledVersion(shard)).as("ttlMillis=%d", ttlMillis).isEqualTo(newVersion);
    }
  }

  @Test
  void commitsWhileAVoterIsDown() {
    ScriptedShard shard = startShard(3, 2);
    long version = shard.writeKey(0, VALUE);
    shard.killNode(2, 20_000);

    long newVersion = shard.awaitSuccess(startConditionalWrite(shard, version));
    assertThat(getSettledVersion(shard)).isEqualTo(newVersion);
  }

  @Test
  void keepsWriteDuringASuspendOfItsCoordinator() {
    ScriptedShard shard = startShard(3, 2);
    long version = shard.writeKey(0, VALUE);
    CompletableFuture<Long> attempt = startConditionalWrite(shard, version);
    shard.runFor(500);
    shard.suspendNode(0, 2000, true);
    long liveVersion = shard.awaitSuccess(shard.startWrite(1, 0, VALUE, new RequestOptions()));
    shard.runUntil(attempt::isDone);

    assertThat(getSettledVersion(shard)).isEqualTo(liveVersion);
  }
}
