package dev.currant.simulation.node;

import static dev.currant.simulation.node.ScriptedCounter.SEQUENCER_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bursts of small updates whose rows or replies are large, in virtual time. */
class LargeUpdateTest {
  private static final int VALUE_BYTES = 300_000;
  private static final int BURST_COUNT = 600;
  private static final int FIRST_KEY_INDEX = 1;
  private static final Update RENEWAL = createGetex(new Expiry(Expiry.Kind.RELATIVE, 600_000));

  private final ScriptedCounter counter = ScriptedCounter.startShard(new Scenario(1, 3, 2));
  private final ScriptedShard shard = counter.shard();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<CompletableFuture<String>> outcomes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void excessOfUpdatesThatReturnOneValueGetsBusy(int nodeIndex, boolean changesRow) {
    writeLargeValue(FIRST_KEY_INDEX);

    for (int index = 0; index < BURST_COUNT; index++) {
      Update update = changesRow ? RENEWAL : createGetex(Expiry.KEEP);
      startUpdate(nodeIndex, FIRST_KEY_INDEX, update, new RequestOptions());
    }

    assertOnlyExcessFails(nodeIndex);
  }

  @Test
  void valueThatGrowsAfterTheAdmissionIsChargedToo() {
    Update growth =
        new Update.Replace(createValue(), Update.Condition.ABSENT, null, false, Expiry.NONE);
    startUpdate(SEQUENCER_INDEX, FIRST_KEY_INDEX, growth, new RequestOptions());
    Update deletion = new Update.Replace(null, Update.Condition.ABSENT, null, true, Expiry.NONE);

    for (int index = 0; index < BURST_COUNT; index++) {
      startUpdate(0, FIRST_KEY_INDEX, deletion, new RequestOptions());
    }

    assertOnlyExcessFails(0);
  }

  @Test
  void excessOfUpdatesOfManyLargeRowsGetsBusy() {
    int keyCount = 120;
    for (int index = 0; index < keyCount; index++) {
      writeLargeValue(FIRST_KEY_INDEX + index);
    }
    shard.runFor(5000);

    for (int index = 0; index < keyCount; index++) {
      startUpdate(2, FIRST_KEY_INDEX + index, RENEWAL, new RequestOptions());
    }

    assertOnlyExcessFails(2);
  }

  @Test
  void burstWithLongDeadlinesWaitsForRoom() {
    writeLargeValue(FIRST_KEY_INDEX);

    for (int index = 0; index < 60; index++) {
      startUpdate(2, FIRST_KEY_INDEX, RENEWAL, ScriptedCounter.createLongDeadlineOptions());
    }

    assertThat(countOutcomes()).containsOnlyKeys("OK");
  }

  /** An expected failure of bug 1540: the excess should get only {@code BUSY}. */
  @Test
  void knownIssueUpdatesOfALargeRowGetUnknownAtAStallingSequencer() {
    writeLargeValue(FIRST_KEY_INDEX);

    for (int stallCount = 0; stallCount < 8; stallCount++) {
      for (int index = 0; index < 50; index++) {
        startUpdate((SEQUENCER_INDEX + 1) % 3, FIRST_KEY_INDEX, RENEWAL, new RequestOptions());
      }
      shard.runFor(50);
      shard.pauseReplicaThread(SEQUENCER_INDEX, 150);
      shard.runFor(150);
    }

    assertThat(countOutcomes()).containsKeys("OK", "UNKNOWN");
  }

  /** Also checks that small updates succeed meanwhile, and a large one afterwards. */
  private void assertOnlyExcessFails(int nodeIndex) {
    List<CompletableFuture<UpdateReply>> increments = new ArrayList<>();
    for (int index = 0; index < 90; index++) {
      increments.add(counter.startIncrement(index % 3, 1, new RequestOptions()));
      shard.runFor(10);
    }

    Map<String, Long> counts = countOutcomes();
    assertThat(counts).containsOnlyKeys("OK", "BUSY");
    assertThat(counts.get("OK") * VALUE_BYTES).isGreaterThan(2_000_000L);
    increments.forEach(shard::awaitSuccess);

    outcomes.clear();
    startUpdate(nodeIndex, FIRST_KEY_INDEX, RENEWAL, new RequestOptions());
    assertThat(countOutcomes()).containsOnlyKeys("OK");
  }

  private Map<String, Long> countOutcomes() {
    shard.runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone));
    return outcomes.stream()
        .collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting()));
  }

  private void startUpdate(int nodeIndex, int keyIndex, Update update, RequestOptions options) {
    CompletableFuture<List<UpdateReply>> replies = new CompletableFuture<>();
    shard
        .getReplica(nodeIndex)
        .submitUpdates(
            shard.getKey(keyIndex),
            List.of(update),
            options,
            ScriptedShard.createCallback(replies));
    outcomes.add(
        replies.handle(
            (_, error) -> error == null ? "OK" : ("" + error.getMessage()).split(" ", 2)[0]));
  }

  private void writeLargeValue(int keyIndex) {
    shard.writeKey(keyIndex, createValue());
  }

  /** The streams cannot compress it. */
  private byte[] createValue() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return value;
  }

  private static Update createGetex(Expiry expiry) {
    return new Update.Expire(expiry, /* conditionMask= */ 0, /* returnsValue= */ true);
  }
}
