package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorDetails;
import dev.currant.simulation.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write with {@code maxReplacedVersion} replaces no acknowledged write above that version. */
class ConditionalWriteTest {
  private static final byte[] VALUE = {1};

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
    assertDelayedWriteIsKept(shard, delayMillis -> setLinkDelays(shard, delayMillis), 700);
  }

  /** Known issue: see journal/bug-12-import-resends-committed-row.md. */
  @Test
  void expectedFailureReplacesALowerVersionThatIsDelayedPastTheCheck() {
    ScriptedShard shard = startShard(3, 2);
    LongConsumer flushDelaySetter =
        delayMillis ->
            shard.getNode(2).getDiskConditions().throttleNanos = delayMillis * MILLISECOND;
    assertThatThrownBy(() -> assertDelayedWriteIsKept(shard, flushDelaySetter, 2000))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("version of the key");
  }

  private static void setLinkDelays(ScriptedShard shard, long delayMillis) {
    shard.changeLinksFrom(2, link -> link.extraDelayNanos = delayMillis * MILLISECOND);
  }

  private static void assertDelayedWriteIsKept(
      ScriptedShard shard, LongConsumer delaySetter, long delayMillis) {
    long version = shard.writeKey(0, VALUE);
    delaySetter.accept(delayMillis);
    CompletableFuture<Long> live = shard.startPendingWrite(2, 0, null, createLongDeadlineOptions());
    shard.runFor(50);
    CompletableFuture<Long> attempt = startConditionalWrite(shard, version);
    shard.runUntil(attempt::isDone);
    delaySetter.accept(0);
    long liveVersion = shard.awaitSuccess(live);

    assertThat(getSettledVersion(shard)).as("version of the key").isEqualTo(liveVersion);
    assertThat(attempt.exceptionNow()).hasMessage("ERR " + ErrorDetails.MAX_VERSION_EXCEEDED);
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
