package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static dev.currant.simulation.node.ScriptedCounter.formatValue;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bug 1503: a write that only one voter has logged must not appear after a later update that
 * changed nothing. The key starts at 0, and the write sets it to 5.
 */
class UnchangedUpdateOrderTest {
  private static final long WRITTEN_VALUE = 5;

  enum Fault {
    STALLED_FLUSH,
    CRASH,
    CUT
  }

  /** Each changes nothing at 0, and something at 5. */
  enum LaterUpdate {
    DELETE_IF_EQUAL,
    DECREMENT
  }

  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();

  @ParameterizedTest
  @CsvSource({
    "STALLED_FLUSH, 0, DELETE_IF_EQUAL", "STALLED_FLUSH, 1, DECREMENT",
        "STALLED_FLUSH, 2, DECREMENT",
    "CRASH, 0, DECREMENT", "CRASH, 1, DELETE_IF_EQUAL", "CRASH, 2, DELETE_IF_EQUAL",
    "CUT, 0, DELETE_IF_EQUAL", "CUT, 1, DECREMENT", "CUT, 2, DELETE_IF_EQUAL"
  })
  void unconfirmedWriteNeverAppearsAfterTheUpdate(
      Fault fault, int coordinatorIndex, LaterUpdate laterUpdate) {
    shard.awaitSuccess(counter.startSet(0, 0));
    shard.runFor(20);
    CompletableFuture<Long> write =
        shard.startWrite(coordinatorIndex, 0, formatValue(WRITTEN_VALUE), new RequestOptions());
    // The write is logged after a round trip to the nearest voter.
    shard.runFor(coordinatorIndex == 2 ? 60 : 10);
    delayNextFlush(fault, coordinatorIndex);
    shard.runStepwiseUntil(() -> shard.getPendingCount(coordinatorIndex) > 0);

    injectFault(fault, coordinatorIndex, write);

    assertWriteIsSuperseded(coordinatorIndex, laterUpdate);
  }

  @ParameterizedTest
  @CsvSource({"STALLED_FLUSH", "CRASH", "CUT"})
  void unconfirmedResultNeverAppearsAfterTheUpdate(Fault fault) {
    shard.awaitSuccess(counter.startSet(0, 0));
    CompletableFuture<UpdateReply> increment =
        counter.startIncrement(SEQUENCER_INDEX, WRITTEN_VALUE, new RequestOptions());
    shard.runUntil(() -> counter.getStatusNumber(0, "key_reservations") > 0);
    delayNextFlush(fault, SEQUENCER_INDEX);
    shard.runStepwiseUntil(() -> counter.getStatusNumber(SEQUENCER_INDEX, "update_results") > 0);

    injectFault(fault, SEQUENCER_INDEX, increment);

    assertWriteIsSuperseded(SEQUENCER_INDEX, LaterUpdate.DELETE_IF_EQUAL);
  }

  /** The sender gives the write up at its {@code BEFORE}, during the check of one second. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void abandonedConditionalWriteNeverAppearsAfterTheUpdate(int coordinatorIndex) {
    RequestOptions options = ScriptedCounter.createLongDeadlineOptions();
    options.bulk = true;
    options.maxReplacedVersion = shard.awaitSuccess(counter.startSet(0, 0));
    options.beforeClock = shard.getReplica(coordinatorIndex).getShardClock() + SECOND / 4;
    CompletableFuture<Long> write =
        shard.startWrite(coordinatorIndex, 0, formatValue(WRITTEN_VALUE), options);
    shard.runFor(300);
    assertThat(write).isNotDone();

    assertWriteIsSuperseded(coordinatorIndex, LaterUpdate.DELETE_IF_EQUAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void healthyShardStoresNoResult(int nodeIndex) {
    long version = shard.awaitSuccess(counter.startSet(0, 0));
    shard.runFor(2000);

    for (LaterUpdate update : LaterUpdate.values()) {
      assertThat(runUpdate(nodeIndex, createUpdate(update)).version()).isEqualTo(version);
    }
    assertThat(counter.getStatusNumber(SEQUENCER_INDEX, "update_results")).isZero();
  }

  /** Otherwise the losers of a compare-and-set would fail each other's next attempts for ever. */
  @Test
  void outdatedVersionStoresNoResultWhileAVoterIsDown() {
    long version = shard.awaitSuccess(counter.startSet(0, 0));
    shard.killNode(2, /* downMillis= */ 10_000);
    shard.runFor(1000);

    assertThat(runUpdate(0, createCompareAndSet(version - 1)).status())
        .isEqualTo(UpdateReply.Status.VERSION_MISMATCH);
    assertThat(runUpdate(0, createCompareAndSet(version)).isApplied()).isTrue();
  }

  /** Bug 2402. */
  @Test
  void versionFromBeforeARewriteDoesNotMatch() {
    long version = shard.awaitSuccess(counter.startSet(0, 0));
    shard.killNode(2, /* downMillis= */ 10_000);
    shard.runFor(1000);
    var _ = runUpdate(0, createUpdate(LaterUpdate.DECREMENT));
    long rewriteVersion = counter.getRow(0).getVersion();
    assertThat(rewriteVersion).isGreaterThan(version);

    assertThat(runUpdate(0, createCompareAndSet(version)).isApplied()).isFalse();
    assertThat(runUpdate(0, createCompareAndSet(rewriteVersion)).isApplied()).isTrue();
  }

  /** Bug 1661. Each poll would otherwise raise the version. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, false",
    "0, 2, false",
    "1, 0, false",
    "1, 2, false",
    "2, 0, false",
    "2, 1, false",
    "0, 2, true",
    "2, 0, true"
  })
  void compareAndSetSucceedsBesidePollsWhileAVoterIsDown(
      int deadIndex, int clientIndex, boolean isMissing) {
    assertThat(tryCompareAndSetBesidePolls(deadIndex, clientIndex, isMissing, /* flushMillis= */ 0))
        .isTrue();
  }

  /** An expected failure: see journal/bug-1661-rewrites-starve-compare-and-set.md. */
  @Test
  void knownIssueSlowRewritesOutlastThePauseForACompareAndSet() {
    assertThat(tryCompareAndSetBesidePolls(1, 2, /* isMissing= */ false, /* flushMillis= */ 60))
        .isFalse();
  }

  /** An expected failure (bug 2381): see journal/bug-1661-rewrites-starve-compare-and-set.md. */
  @Test
  void knownIssuePollsBesideACompareAndSetGetUnknownAtLongRoundTrips() {
    assertThat(listPollErrors(/* sendsCompareAndSets= */ false)).isEmpty();
    assertThat(listPollErrors(/* sendsCompareAndSets= */ true))
        .anyMatch(error -> error.startsWith("UNKNOWN") && error.contains("client's IFVERSION"));
  }

  private static List<String> listPollErrors(boolean sendsCompareAndSets) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(100, 140, 120);
    ScriptedCounter stock = new ScriptedCounter(new ScriptedShard(scenario));
    stock.shard().runFor(3000);
    long version = stock.shard().awaitSuccess(stock.startSet(0, 0));
    stock.shard().killNode(1, /* downMillis= */ 60_000);
    stock.shard().runFor(2000);
    List<CompletableFuture<?>> polls = new ArrayList<>();

    for (int index = 0; index < 300; index++) {
      List<Update> poll = List.of(createUpdate(LaterUpdate.DELETE_IF_EQUAL));
      polls.add(stock.startUpdates(index % 2 * 2, poll, new RequestOptions()));
      if (sendsCompareAndSets && index % 50 == 49) {
        var _ = stock.startUpdates(0, List.of(createCompareAndSet(version)), new RequestOptions());
      }
      stock.shard().runFor(20);
    }

    stock.shard().runFor(2000);
    return polls.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(poll -> String.valueOf(poll.exceptionNow().getMessage()))
        .toList();
  }

  /** Returns whether an attempt succeeded that began within one second. */
  private boolean tryCompareAndSetBesidePolls(
      int deadIndex, int clientIndex, boolean isMissing, long flushMillis) {
    shard.writeKey(0, isMissing ? null : formatValue(0));
    shard.killNode(deadIndex, /* downMillis= */ 60_000);
    shard.runFor(1000);
    shard.getNode(clientIndex).getDiskConditions().throttleNanos = flushMillis * MILLISECOND;
    List<CompletableFuture<?>> polls = new ArrayList<>();
    Runnable poll =
        () -> {
          int nodeIndex = (deadIndex + 1 + polls.size() % 2) % 3;
          polls.add(
              counter.startUpdates(
                  nodeIndex,
                  List.of(createUpdate(LaterUpdate.DELETE_IF_EQUAL)),
                  new RequestOptions()));
          shard.runFor(5);
        };
    IntStream.range(0, 200).forEach(_ -> poll.run());

    CompletableFuture<List<UpdateReply>> update;
    do {
      if (polls.size() >= 400) {
        return false;
      }
      update =
          counter
              .startPlainRead(clientIndex)
              .thenCompose(
                  read ->
                      counter.startUpdates(
                          clientIndex,
                          List.of(createCompareAndSet(read.row.version)),
                          new RequestOptions()));
      while (!update.isDone()) {
        poll.run();
      }
    } while (!update.join().getFirst().isApplied());

    polls.forEach(shard::awaitSuccess);
    return true;
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 520, 3000})
  void versionFromBeforeAnExpiryDoesNotMatch(int waitMillis) {
    counter.setWithTtl(0, /* ttlMillis= */ 400);
    long version = counter.getRow(0).getVersion();
    shard.killNode(2, /* downMillis= */ 10_000);
    var _ = runUpdate(0, createUpdate(LaterUpdate.DECREMENT));
    shard.runFor(waitMillis);

    assertThat(runUpdate(0, createCompareAndSet(version)).isApplied()).isFalse();
  }

  /** Bug 1660. */
  @Test
  void pollingOvertakesNoWriteOfAFarVoter() {
    assertThat(pollBesideFarWrites(/* roundTripMillis= */ 400))
        .allSatisfy(request -> assertThat(request).isCompleted());
  }

  /** An expected failure: see journal/bug-1660-unchanged-updates-starve-far-writes.md. */
  @Test
  void knownIssuePollingWithAShortDeadlineOvertakesFarWrites() {
    assertThat(pollBesideFarWrites(/* roundTripMillis= */ 500))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .anySatisfy(
            request ->
                assertThat(request.exceptionNow()).hasMessageContaining("overtook the write"));
  }

  private static List<CompletableFuture<?>> pollBesideFarWrites(int roundTripMillis) {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, roundTripMillis, roundTripMillis);
    ScriptedCounter stock = new ScriptedCounter(new ScriptedShard(scenario));
    stock.shard().runFor(3000);
    stock.shard().awaitSuccess(stock.startSet(0, 0));
    List<CompletableFuture<?>> requests = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      // The far region's updates take two of its round trips, and then wait for a new row's hold.
      RequestOptions options =
          index % 3 == 2 ? ScriptedCounter.createLongDeadlineOptions() : new RequestOptions();
      requests.add(stock.startIncrement(index % 3, -1, options));
      if (index % 20 == 0) {
        requests.add(stock.startSet(2, 0));
      }
      stock.shard().runFor(20);
    }

    stock.shard().runFor(2000);
    return requests;
  }

  private void delayNextFlush(Fault fault, int nodeIndex) {
    if (fault == Fault.STALLED_FLUSH) {
      shard.getNode(nodeIndex).getDiskConditions().throttleNanos = 4 * SECOND;
    }
  }

  /** Keeps the entry that {@code nodeIndex} has just queued for its log from the other voters. */
  private void injectFault(Fault fault, int nodeIndex, CompletableFuture<?> write) {
    if (fault != Fault.STALLED_FLUSH) {
      shard.changeLinksFrom(nodeIndex, link -> link.cutCount++);
    }
    if (fault == Fault.CRASH) {
      shard.runFor(20);
      shard.killNode(nodeIndex, /* downMillis= */ 4000);
      shard.runFor(500);
    } else {
      shard.runUntil(write::isDone);
      assertThat(write.exceptionNow()).hasMessageStartingWith("UNKNOWN");
    }
  }

  private void assertWriteIsSuperseded(int faultyIndex, LaterUpdate laterUpdate) {
    int healthyIndex = (faultyIndex + 1) % 3;
    assertThat(runUpdate(healthyIndex, createUpdate(laterUpdate)).isApplied()).isFalse();

    shard.getNode(faultyIndex).getDiskConditions().throttleNanos = 0;
    shard.changeLinksFrom(faultyIndex, link -> link.cutCount = 0);
    shard.runFor(6000);
    shard.runUntilServing();
    assertThat(counter.readValue(faultyIndex)).isZero();
  }

  private UpdateReply runUpdate(int nodeIndex, Update update) {
    return shard
        .awaitSuccess(counter.startUpdates(nodeIndex, List.of(update), new RequestOptions()))
        .getFirst();
  }

  private static Update createUpdate(LaterUpdate update) {
    return switch (update) {
      case DELETE_IF_EQUAL ->
          new Update.Replace(
              null, Update.Condition.EQUAL, formatValue(WRITTEN_VALUE), false, Expiry.NONE);
      case DECREMENT -> ScriptedCounter.createIncrement(-1);
    };
  }

  private static Update createCompareAndSet(long version) {
    return new Update.Replace(
        formatValue(1),
        Update.Condition.ALWAYS,
        null,
        false,
        Expiry.NONE,
        version,
        KeyState.NO_SEQUENCE);
  }
}
