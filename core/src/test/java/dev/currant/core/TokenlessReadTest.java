package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.SplittableRandom;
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
  void writeThatLacksVotersDoesNotBlockTheKey() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    shard.isLinkCut = (sender, receiver) -> sender == 2 || receiver == 2;
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runSteps(100);

    startRead(shard.hosts.getFirst());
    shard.runUntil(() -> answerCount == 1);

    assertThat(highestVersion).isZero();
  }

  /** An expected failure of bug 35: {@code backwardCount} should be 0. */
  @Test
  void knownIssueCoordinatorThatIsCutOffReturnsAnOlderRow() {
    MemoryShard shard = startShard(3, AckHold.ALWAYS);
    shard.isLinkCut = (_, receiver) -> receiver == 0;
    shard.hosts.getFirst().startWrite(KEY, KEY, _ -> {});
    shard.runSteps(100);
    startRead(shard.hosts.get(1));
    shard.runUntil(() -> answerCount == 1);

    startRead(shard.hosts.getFirst());
    shard.runUntil(() -> answerCount == 2);

    assertThat(backwardCount).isOne();
  }

  private MemoryShard startShard(int writeQuorum, AckHold ackHold) {
    MemoryShard shard = new MemoryShard(writeQuorum, ackHold, 20, random);
    shard.runUntilServing();
    shard.runSteps(3000);
    return shard;
  }

  private void startRead(MemoryHost host) {
    RequestOptions options = new RequestOptions();
    options.confidence = 1;
    options.tokenless = true;
    long minimumVersion = highestVersion;
    RequestCallback<ReadResult> callback =
        new RequestCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            answerCount++;
            backwardCount += result.row.version < minimumVersion ? 1 : 0;
            highestVersion = Math.max(highestVersion, result.row.version);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            throw new AssertionError(code + " " + message);
          }
        };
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
