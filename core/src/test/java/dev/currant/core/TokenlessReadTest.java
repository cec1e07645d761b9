package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of one key at all replicas, by clients that pass no token. */
class TokenlessReadTest {
  private static final byte[] KEY = {1};
  private static final int READ_COUNT = 3000;

  private final SplittableRandom random = new SplittableRandom(1);
  private long highestVersion;
  private int answerCount;
  private int backwardCount;

  @ParameterizedTest
  @CsvSource({"2, ALWAYS", "2, ADAPTIVE", "2, OFF", "3, ALWAYS"})
  void noReadIsOlderThanOneThatEndedBeforeItsStart(int writeQuorum, AckHold ackHold) {
    MemoryShard shard = startShard(writeQuorum, ackHold);
    for (int step = 0; step < READ_COUNT; step++) {
      if (step % 100 == 0) {
        int linkIndex = step % 200 == 0 ? random.nextInt(9) : -1;
        shard.isLinkCut = (sender, receiver) -> 3 * sender + receiver == linkIndex;
      }
      if (random.nextInt(20) == 0) {
        shard.hosts.get(random.nextInt(3)).startWrite(KEY, KEY, _ -> {});
      }
      startRead(shard.hosts.get(random.nextInt(3)));
      shard.runStep();
    }
    shard.runUntil(() -> answerCount == READ_COUNT);

    assertThat(highestVersion).isPositive();
    assertThat(backwardCount).isZero();
  }

  /** Bug 279. The coordinator hears only the third voter, which has not received the write. */
  @Test
  void readThatAwaitsSettledEntriesIncludesARowThatAnotherCopyReturned() {
    MemoryShard shard = startShard(2, AckHold.ALWAYS);
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runSteps(12); // Time for the heartbeat that the third voter echoes.
    shard.isLinkCut = (sender, receiver) -> sender == 1 || receiver == 2;
    shard.runUntilPendingAt(0);
    shard.runSteps(100); // Past the due time.
    startRead(shard.hosts.get(1));
    shard.runUntil(() -> answerCount == 1);
    assertThat(highestVersion).isPositive();
    RequestOptions options = new RequestOptions();
    options.awaitsSettledEntries = true;

    startRead(shard.hosts.getFirst(), options);
    shard.isLinkCut = (_, _) -> false;
    shard.runUntil(() -> answerCount == 2);

    assertThat(backwardCount).isZero();
  }

  @Test
  void settledRowIsReturnedWithoutWaiting() {
    MemoryShard shard = startShard(2, AckHold.ALWAYS);
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runSteps(200);

    shard.hosts.forEach(this::startRead);

    assertThat(answerCount).isEqualTo(shard.hosts.size());
    assertThat(highestVersion).isPositive();
  }

  @Test
  void writeThatLacksVotersDoesNotBlockReadsWithAToken() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    startUnconfirmedWrite(shard);
    shard.isLinkCut = (sender, receiver) -> sender == 2 || receiver == 2;
    shard.runSteps(100);

    startRead(shard.hosts.getFirst(), new RequestOptions());
    shard.runUntil(() -> answerCount == 1);

    assertThat(highestVersion).isZero();
  }

  @Test
  void readsOfOneRowEndInOrder() {
    MemoryShard shard = startShard(2, AckHold.ALWAYS);
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runUntilPendingAt(0);
    shard.runSteps(50);
    List<Integer> endedIndexes = new ArrayList<>();

    IntStream.range(0, 10)
        .forEach(
            index ->
                shard
                    .hosts
                    .get(1)
                    .reader
                    .awaitSettledRows(
                        0,
                        Slots.SLOT_COUNT,
                        Times.SECOND,
                        () -> endedIndexes.add(index),
                        (_, _) -> {}));
    shard.runUntil(() -> endedIndexes.size() == 10);

    assertThat(endedIndexes).isSorted();
  }

  @Test
  void writeThatWaitsForAStalledDiskDoesNotBlockScans() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    shard.hosts.getLast().diskStalled = true;
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runUntilPendingAt(0);
    shard.runSteps(100);
    RequestOptions options = new RequestOptions();
    options.tokenless = true;
    options.timeoutNanos = 500 * Times.MILLISECOND;

    shard.hosts.getFirst().reader.beginPipeline();
    shard.hosts.getFirst().reader.awaitCurrentShard(options, countAnswer(_ -> {}));

    shard.runUntil(() -> answerCount == 1);
  }

  @Test
  void pausedCoordinatorWaitsForTheVotesInItsSocket() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    MemoryHost coordinator = shard.hosts.getFirst();
    coordinator.startWrite(KEY, KEY, _ -> {});
    shard.runUntilPendingAt(0);
    shard.runSteps(30);
    coordinator.threadStalled = true;
    shard.runSteps(800);
    startRead(shard.hosts.get(1));
    shard.runUntil(() -> answerCount == 1);

    startRead(coordinator);
    coordinator.threadStalled = false;
    shard.maxPacketsPerStep = 0;
    shard.runSteps(2);
    shard.maxPacketsPerStep = Integer.MAX_VALUE;
    shard.runUntil(() -> answerCount == 2);

    assertThat(highestVersion).isPositive();
    assertThat(backwardCount).isZero();
  }

  /** Bug 35. The peers have committed the write, and the coordinator cannot learn that. */
  @Test
  void coordinatorThatIsCutOffFailsAReadOfItsUnconfirmedWrite() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    startUnconfirmedWrite(shard);
    shard.isLinkCut = (_, receiver) -> receiver == 0;
    shard.runSteps(100);
    startRead(shard.hosts.get(1));
    shard.runUntil(() -> answerCount == 1);
    assertThat(highestVersion).isPositive();

    RequestOptions options = new RequestOptions();
    options.tokenless = true;
    List<Object> outcomes = new ArrayList<>();
    shard.hosts.getFirst().reader.beginPipeline();
    shard
        .hosts
        .getFirst()
        .reader
        .readAsync(KEY, Slots.computeSlot(KEY), options, collectOutcome(outcomes));
    shard.runUntil(() -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(ErrorCode.DEADLINE);
  }

  /** Returns once the first voter has stamped a write, which may then fail. */
  private static void startUnconfirmedWrite(MemoryShard shard) {
    shard
        .hosts
        .getFirst()
        .replica
        .submitWrite(KEY, KEY, new RequestOptions(), collectOutcome(new ArrayList<>()));
    shard.runUntilPendingAt(0);
  }

  private static <T> RequestCallback<T> collectOutcome(List<Object> outcomes) {
    return new RequestCallback<>() {
      @Override
      public void onSuccess(T result) {
        outcomes.add(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        outcomes.add(code);
      }
    };
  }

  private MemoryShard startShard(int writeQuorum, AckHold ackHold) {
    MemoryShard shard = new MemoryShard(writeQuorum, ackHold, 20, random);
    shard.runUntilServing();
    shard.runSteps(3000);
    return shard;
  }

  private <T> RequestCallback<T> countAnswer(Consumer<T> consumer) {
    return new RequestCallback<>() {
      @Override
      public void onSuccess(T result) {
        answerCount++;
        consumer.accept(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        throw new AssertionError(code + " " + message);
      }
    };
  }

  private void startRead(MemoryHost host) {
    RequestOptions options = new RequestOptions();
    options.tokenless = true;
    startRead(host, options);
  }

  private void startRead(MemoryHost host, RequestOptions options) {
    options.confidence = 1;
    long minimumVersion = highestVersion;
    RequestCallback<ReadResult> callback =
        countAnswer(
            result -> {
              backwardCount += result.row.version < minimumVersion ? 1 : 0;
              highestVersion = Math.max(highestVersion, result.row.version);
            });
    int slot = Slots.computeSlot(KEY);
    ReadResult result = new ReadResult();
    host.reader.beginPipeline();
    if (host.reader.tryRead(KEY, 0, KEY.length, slot, options, result)) {
      callback.onSuccess(result);
    } else {
      host.reader.readAsync(KEY, slot, options, callback);
    }
  }
}
